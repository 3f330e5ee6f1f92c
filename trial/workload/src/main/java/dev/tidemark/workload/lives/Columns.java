package dev.tidemark.workload.lives;

/**
 * A view of some events that follow each other in one partition.
 *
 * @param values by field, and then by event
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Columns(
    long firstId,
    int size,
    long[] keys,
    long[] times,
    byte[] versions,
    byte[] flaws,
    long[][] values) {}
