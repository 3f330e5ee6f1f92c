package dev.tidemark.sim.spi;

/**
 * What the functions did that an engine took to {@linkplain Instructions#addedUp add records up}.
 *
 * @param reachedWindow whether a sum went into a window whose lineage is followed
 * @param leftOut whether a record was neither added to state nor passed on
 * @param laterAssigner whether watermarks are made after a shuffle, and so perhaps of sums
 */
public record SumsSeen(boolean reachedWindow, boolean leftOut, boolean laterAssigner) {}
