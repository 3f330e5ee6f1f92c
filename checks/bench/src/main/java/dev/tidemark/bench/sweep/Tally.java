package dev.tidemark.bench.sweep;

import dev.tidemark.verdict.Outcome;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;

/** Hands out one job's seeds, each once and in order, and counts their outcomes. */
final class Tally {
  private final long firstSeed;
  private final long mostTrials;
  private final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
  private long begun;

  Tally(long firstSeed, long mostTrials) {
    this.firstSeed = firstSeed;
    this.mostTrials = mostTrials;
  }

  synchronized boolean hasSeeds() {
    return begun < mostTrials;
  }

  synchronized OptionalLong nextSeed() {
    return hasSeeds() ? OptionalLong.of(firstSeed + begun++) : OptionalLong.empty();
  }

  synchronized void add(Outcome outcome) {
    outcomes.merge(outcome, 1L, Long::sum);
  }

  synchronized long count(Outcome outcome) {
    return outcomes.getOrDefault(outcome, 0L);
  }

  /** A job that got no trial has shown nothing, so it has not passed. */
  synchronized boolean allPassed() {
    return begun > 0 && count(Outcome.PASS) == begun;
  }
}
