package dev.tidemark.spec;

import dev.tidemark.verdict.Names;

/** An edge case of the input. Each seed draws its own mix of them. */
public enum Edge {
  NEGATIVE_TIME(
      30, "Event time starts below zero, and in two such trials of three it crosses zero."),
  BOUNDARY_TIMES(
      80, "Events stamped on each window's and join's boundaries, and 1 ms either side."),
  BOUNDARY_PROBES(
      80,
      "Every partition's watermark is held on a window's firing or purge boundary, or 1 ms off it,"
          + " and then events of that window arrive."),
  ZERO_AMOUNTS(70, "Events whose numbers are 0, where their ranges allow it."),
  CANCELLING_AMOUNTS(60, "Neighbours with one key and time, and opposite numbers."),
  TWINS(70, "Neighbours that look equal; half of them have zero amounts."),
  TIES(70, "Neighbours with one key and time, and different values."),
  FAR_AHEAD(5, "One event near the end, stamped more than a day ahead."),
  SHIFTING_HOT_KEYS(25, "The hot keys change during the trial."),
  BURSTS(30, "A few stretches with several times the usual traffic."),
  CHANGING_VERSIONS(60, "Producers move from older versions to newer ones during the trial."),
  UNEVEN_PARTITIONS(30, "Some partitions get up to four times the events of others."),
  EMPTY_PARTITION(8, "One partition never gets an event."),
  IDLE_PARTITION(
      35, "One partition is silent past the idleness timeout, and returns with its backlog."),
  LATE_PARTITION(12, "One partition gets its first event well after the others."),
  EARLY_END(12, "One partition ends well before the others."),
  CALENDAR_TURNS(
      25, "The trial crosses a new year, the end of a leap day, or a change of summer time."),
  BOUNDARY_VALUES(
      100,
      "A few events make the sides of each comparison in the contract equal, or as near as they"
          + " can be, and give each rounding a tie."),
  CROSSED_PAIRS(
      100,
      "Under a query or a model, where nothing is late: neighbours with one key, of which the newer comes first."),
  CROSSED_PARTNERS(50, "The same under `window` and `stages`."),
  UNORDERED_IDS(70, "Ids do not rise."),
  ODD_TEXTS(
      70,
      "Outside the key, some strings with no pattern are empty, or hold separators or an emoji."),
  GLUED_KEYS(70, "Hot composite keys read alike when joined, as 1, 23 and 12, 3 do."),
  BAD_TIMES(70, "Some unreadable records are sound JSON with a word for their event time."),
  MET_CONDITIONS(
      100,
      "Joined fields share their values, pairs lie at a join's bounds, and texts and keys pass a query's tests."),
  UNMATCHED_KEYS(50, "Each input of a join lacks a key that the others have."),
  SKIPPED_HOUR(
      10,
      "If the pipeline names a time zone with summer time: the events' times, read in UTC, cross the hour that its clocks skip.");

  private final int defaultPercent;
  private final String doc;

  Edge(int defaultPercent, String doc) {
    this.defaultPercent = defaultPercent;
    this.doc = doc;
  }

  int defaultPercent() {
    return defaultPercent;
  }

  String doc() {
    return doc;
  }

  /** Whether it can make an event late, and so is left out of a workload with nothing late. */
  boolean makesLate() {
    return this == BOUNDARY_PROBES
        || this == FAR_AHEAD
        || this == IDLE_PARTITION
        || this == LATE_PARTITION;
  }

  @Override
  public String toString() {
    return Names.of(this);
  }
}
