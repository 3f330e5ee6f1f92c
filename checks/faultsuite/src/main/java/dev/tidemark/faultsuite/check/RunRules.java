package dev.tidemark.faultsuite.check;

import static dev.tidemark.faultsuite.history.Promise.NO_FALSE_PASS;
import static dev.tidemark.faultsuite.history.Promise.ONE_VERDICT;
import static dev.tidemark.faultsuite.history.Promise.PROGRESS_RISES;
import static dev.tidemark.faultsuite.history.Promise.SAVED_IS_SAFE;

import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.faultsuite.history.Event.Observed;
import dev.tidemark.faultsuite.history.Execution;
import dev.tidemark.faultsuite.history.Progress;
import dev.tidemark.faultsuite.history.Promise;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.verdict.Outcome;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Holds every read of one run against what workers had sent and been told by then.
 *
 * @param trials those of the run's seeds that anyone sent or saw
 * @param commitFails whether an execution of any seed of the commit is kept as a failure
 * @param recheck the share of passes that the submission asked to have rechecked
 * @param sendsKnown whether the history has what workers sent
 */
record RunRules(
    List<Observed> reads,
    List<Event.Listed> listings,
    List<Trial> trials,
    boolean commitFails,
    double recheck,
    boolean sendsKnown,
    Violations violations) {

  void check() {
    checkOrder();
    checkCounts();
    checkPasses();
    checkWanted();
    listings.forEach(this::checkListing);
    List<Observed> settled = reads.stream().filter(Observed::settled).toList();
    require(
        !settled.isEmpty() && listings.stream().anyMatch(Event.Listed::settled),
        SAVED_IS_SAFE,
        "an accepted run is there at the end",
        reads.get(0));
    settled.forEach(this::checkSettled);
  }

  /** Reads are swept in order of start, against the highest of those that had ended by then. */
  private void checkOrder() {
    List<Observed> byEnd =
        reads.stream().sorted(Comparator.comparingLong(read -> read.span().endMicros())).toList();
    int ended = 0;
    Observed highest = null;
    for (Observed read :
        reads.stream().sorted(Comparator.comparingLong(r -> r.span().startMicros())).toList()) {
      for (; ended < byEnd.size() && byEnd.get(ended).span().precedes(read.span()); ended++) {
        Observed candidate = byEnd.get(ended);
        if (highest == null || candidate.progress().revision() > highest.progress().revision()) {
          highest = candidate;
        }
      }
      if (highest != null) {
        require(
            follows(highest.progress(), read.progress()),
            PROGRESS_RISES,
            "a later read shows no less",
            List.of(highest, read));
      }
    }
    // That the highest speaks for the rest holds only if the revisions form one chain.
    List<Observed> chain =
        reads.stream()
            .sorted(Comparator.comparingLong(read -> read.progress().revision()))
            .toList();
    for (int i = 1; i < chain.size(); i++) {
      Progress lower = chain.get(i - 1).progress();
      Progress higher = chain.get(i).progress();
      require(
          lower.revision() == higher.revision() ? lower.equals(higher) : follows(lower, higher),
          PROGRESS_RISES,
          "all reads lie on one line of revisions",
          chain.subList(i - 1, i + 1));
    }
  }

  private static boolean follows(Progress before, Progress after) {
    return after.commit().equals(before.commit())
        && after.firstSeed() == before.firstSeed()
        && after.trials() == before.trials()
        && after.revision() >= before.revision()
        && after.passed() >= before.passed()
        && after.failed() >= before.failed()
        && after.inconclusive() >= before.inconclusive()
        && after.alarms() >= before.alarms()
        && after.rechecksDone() >= before.rechecksDone()
        && (!before.ended() || after.state() == before.state());
  }

  private void checkCounts() {
    long[] known = trials.stream().mapToLong(Trial::knownSavedMicros).toArray();
    long[] sent = trials.stream().mapToLong(Trial::firstSentMicros).toArray();
    for (Observed read : reads) {
      long least = LongStream.of(known).filter(at -> at < read.span().startMicros()).count();
      long most = LongStream.of(sent).filter(at -> at <= read.span().endMicros()).count();
      int saved = read.progress().saved();
      require(
          saved >= least,
          PROGRESS_RISES,
          "a read counts all that was acknowledged before it",
          List.of(least, read));
      require(
          !sendsKnown || saved <= most,
          ONE_VERDICT,
          "a read counts no more seeds than were reported",
          List.of(most, read));
    }
  }

  private void checkPasses() {
    List<Observed> passes =
        reads.stream().filter(read -> read.progress().outcome() == Result.PASS).toList();
    if (passes.isEmpty()) {
      return;
    }
    long spoiltMicros =
        trials.stream().mapToLong(Trial::knownSpoiltMicros).min().orElse(Long.MAX_VALUE);
    long savedPasses = rows().filter(row -> row.saved().outcome() == Outcome.PASS).count();
    for (Observed read : passes) {
      Progress shown = read.progress();
      require(
          savedPasses == shown.trials()
              && shown.passed() == shown.trials()
              && shown.alarms() == 0
              && shown.rechecksDone() == shown.rechecksDue(),
          NO_FALSE_PASS,
          "a run passes only with a saved pass for every seed",
          read);
      require(
          read.span().startMicros() <= spoiltMicros,
          NO_FALSE_PASS,
          "no run passes after a disagreement was acknowledged",
          read);
    }
    Observed first =
        passes.stream()
            .min(Comparator.comparingLong(read -> read.span().endMicros()))
            .orElseThrow();
    long rechecked =
        trials.stream().filter(trial -> trial.ranTwiceBy(first.span().endMicros())).count();
    require(
        rechecked >= Math.floor(recheck * first.progress().trials()),
        NO_FALSE_PASS,
        "a run passes only after its rechecks",
        List.of(rechecked, first));
  }

  private void checkWanted() {
    long acceptedMicros =
        reads.stream().mapToLong(read -> read.span().endMicros()).min().orElseThrow();
    for (Trial trial : trials) {
      require(
          trial.attempts.stream()
              .noneMatch(
                  attempt ->
                      attempt.met(Receipt.Fate.UNWANTED)
                          && attempt.span().startMicros() > acceptedMicros),
          SAVED_IS_SAFE,
          "a result for an accepted run is never turned away",
          trial);
    }
  }

  private void checkListing(Event.Listed listing) {
    Set<Long> seeds = new HashSet<>();
    Progress run = reads.get(0).progress();
    for (Event.Row row : listing.rows()) {
      long seed = row.saved().seed();
      require(
          run.has(seed) && seeds.add(seed),
          ONE_VERDICT,
          "a run lists its own seeds, each once",
          List.of(run, row));
    }
    for (Trial trial : trials) {
      require(
          seeds.contains(trial.seed) || trial.knownSavedMicros() >= listing.span().startMicros(),
          SAVED_IS_SAFE,
          "a listing has all that was acknowledged before it",
          List.of(listing.run(), listing.span(), trial));
    }
  }

  /** With the workers gone, the status must be just what the verdicts add up to. */
  private void checkSettled(Observed read) {
    Progress shown = read.progress();
    long alarms =
        rows()
            .filter(row -> !row.beside().isEmpty())
            .filter(
                row ->
                    all(row).filter(Execution::conclusive).map(Execution::result).distinct().count()
                        > 1)
            .count();
    List<Long> counted =
        List.of(count(Outcome.PASS), count(Outcome.FAIL), count(Outcome.INCONCLUSIVE), alarms);
    List<Long> told =
        LongStream.of(shown.passed(), shown.failed(), shown.inconclusive(), shown.alarms())
            .boxed()
            .toList();
    require(
        counted.equals(told),
        ONE_VERDICT,
        "the counts are those of the saved verdicts",
        List.of(counted, read));
    boolean fails = hasFailure(trials) || (commitFails && shown.state() != RunStatus.State.REFUSED);
    require(
        !shown.ended() || fails == (shown.outcome() == Result.FAIL),
        NO_FALSE_PASS,
        "a run fails if and only if an execution did",
        read);
  }

  static boolean hasFailure(Collection<Trial> trials) {
    return trials.stream()
        .map(Trial::settledRow)
        .filter(Objects::nonNull)
        .flatMap(RunRules::all)
        .anyMatch(execution -> execution.outcome() == Outcome.FAIL);
  }

  private long count(Outcome outcome) {
    return rows().filter(row -> row.saved().outcome() == outcome).count();
  }

  private Stream<Event.Row> rows() {
    return trials.stream().map(Trial::settledRow).filter(Objects::nonNull);
  }

  private static Stream<Execution> all(Event.Row row) {
    return Stream.concat(Stream.of(row.saved()), row.beside().stream());
  }

  private void require(boolean holds, Promise promise, String rule, Object evidence) {
    violations.require(holds, promise, rule, () -> evidence);
  }
}
