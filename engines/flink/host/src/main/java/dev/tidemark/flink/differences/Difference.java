package dev.tidemark.flink.differences;

import java.util.List;
import java.util.function.Predicate;

/**
 * The bugs of Flink's that change a job's rows, each with the feature that a job needs to meet it.
 * The releases are those whose tags first have the fix, one for each line. The manual's table in
 * docs/flink-releases.md has a row for each.
 */
@SuppressWarnings("ImmutableEnumChecker")
enum Difference {
  FLINK_30687(
      "ignores a FILTER whose condition is an aggregate's first input column",
      Features::filtersByFirstColumn,
      "1.20.2 2.0.1 2.1.0"),
  FLINK_32380("serializes a Java record with Kryo", Features::passesRecords, "1.19.0"),
  FLINK_32828(
      "lets the watermark pass a partition that has sent nothing since a restore",
      Features::makesWatermarksInASource,
      "1.19.1 1.20.0"),
  FLINK_35661(
      "drops the rest of a mini-batch after a key that has only retractions",
      Features::aggregatesRetractionsInBatches,
      "1.20.6 2.1.3 2.2.2 2.3.0"),
  FLINK_35886(
      "calls a paused or backpressured partition idle, so that its records come late",
      Features::goesIdle,
      "1.19.2 1.20.1 2.0.0"),
  FLINK_36549(
      "drops a changelog's record under ignore-parse-errors if a later operator throws",
      Features::skipsUnreadableChanges,
      "1.19.3 1.20.2 2.1.0"),
  FLINK_37605(
      "can lose a sink's last transaction when the input ends",
      Features::commitsAtTheEnd,
      "1.19.3 1.20.2 2.0.1 2.1.0"),
  FLINK_37670(
      "can leave aligned sources paused for ever",
      Features::alignsWatermarks,
      "1.20.2 2.0.1 2.1.0"),
  FLINK_37747(
      "can stop a sink's global commits after a rescale",
      Features::commitsGlobally,
      "1.20.3 2.0.1 2.1.0"),
  FLINK_38400(
      "loses the FILTER of a variance or a standard deviation",
      Features::filtersAVariance,
      "1.20.4 2.1.1 2.2.0"),
  FLINK_39966(
      "plans an aggregate over a top-1 rank as if no row were ever replaced",
      Features::aggregatesATopRow,
      // The bug came with 2.0.0, so every release of Flink 1 is free of it.
      "1 2.2.2 2.3.1 2.4.0"),
  FLINK_40456(
      "drops a lookup's result if its time-out races a retry", Features::retriesLookups, "2.4.0"),
  FLINK_40809(
      "counts an updated row as a second match in an outer, semi or anti join",
      Features::countsMatchesOfUpserts,
      "2.2.2 2.3.1 2.4.0"),
  FLINK_40841(
      "keeps the matches of a replaced row in a join whose condition is more than equalities",
      Features::joinsUpsertsByMoreThanKeys,
      "2.2.2 2.3.1 2.4.0"),
  FLINK_41553(
      "can match a pattern with the wrong events after a restore",
      Features::matchesPatterns,
      "2.4.0");

  private final String bug;
  private final Predicate<Features> needs;
  private final List<String> mendedIn;

  Difference(String bug, Predicate<Features> needs, String mendedIn) {
    this.bug = bug;
    this.needs = needs;
    this.mendedIn = List.of(mendedIn.split(" "));
  }

  /** What a release with the bug does, as the predicate of a sentence. */
  String bug() {
    return bug;
  }

  boolean bearsOn(Features job) {
    return needs.test(job);
  }

  boolean isMendedIn(Patch release) {
    return mendedIn.stream()
        .anyMatch(
            fix ->
                fix.contains(".")
                    ? release.hasFixOf(Patch.first(fix))
                    : release.major() == Patch.first(fix).major());
  }

  /** Its key in Flink's issue tracker. */
  @Override
  public String toString() {
    return name().replace('_', '-');
  }
}
