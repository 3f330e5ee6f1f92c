package dev.tidemark.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * Where an unfinished run stands in the leader's queue. None of it is saved.
 *
 * @param place among its team's runs, from 1. Background runs have a line of their own
 * @param cores how many of its trials are running
 * @param waitsFor why none is, or what holds the run up
 * @param blocked whether that is something for a person to mend
 * @param endsInMillis an estimate; null while there is nothing to go by
 */
public record Standing(
    int place,
    boolean background,
    int cores,
    @Nullable String waitsFor,
    boolean blocked,
    @Nullable Long endsInMillis) {
  public Standing unforeseeable() {
    return new Standing(place, background, cores, waitsFor, blocked, null);
  }

  public Standing blockedBy(String obstacle) {
    return new Standing(place, background, cores, obstacle, true, null);
  }
}
