package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.reuse.Reads;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How a commit differs from an earlier one with the same pipeline, harness and spec, its
 * <i>lender</i>. A trial of the lender that asked none of these questions is a trial of both.
 *
 * @param hosts as {@link Reads#hosts}, of the later commit
 * @param failuresOnly the lender is of another size or follows another release. Only the two
 *     builds' own jars were compared, and it lends no verdict
 * @param disregarded the runs whose failures only distrusted machines had saved
 */
public record Likeness(
    String lender, String hosts, Questions changed, boolean failuresOnly, List<Long> disregarded) {
  /** Tells how two commits' jars differ, if it can. */
  public interface Comparison {
    Optional<Questions> between(List<Jar> earlier, List<Jar> later);
  }

  boolean covers(Reads reads) {
    return reads.hosts().equals(hosts) && !changed.meet(reads.asked());
  }

  /** Whether every verdict that the lender has saved so far is this commit's too. */
  boolean holds(Rows rows) {
    Book book = Book.find(rows, lender);
    return book != null
        && !failuresOnly
        && Readings.of(rows, book.number())
            .map(this::covers)
            .orElseGet(() -> !Readings.haveBegun(rows, book.number()));
  }

  /** Those that have verdicts of their own, or are getting them. */
  Stream<Run> runs(Rows rows) {
    return Sharing.runsOf(rows, lender).filter(Run::countsItsCommit);
  }

  /**
   * Those of the lender and of the other commits of its {@link Builds}, which have its own jars.
   */
  Stream<Run> runsOfItsBuilds(Rows rows) {
    return Stream.concat(Stream.of(lender), Builds.othersOf(rows, lender).stream())
        .flatMap(commit -> Sharing.runsOf(rows, commit))
        .filter(Run::countsItsCommit);
  }

  /** Whether the run's trials are this commit's, and not only those of its build. */
  boolean isOfTheSameSpec(Run run) {
    return !failuresOnly && run.plan.commit().equals(lender);
  }

  /** Of those, the ones whose failures and alarms this commit's build would have too. */
  Stream<Run> spoiltRuns(Rows rows) {
    return runsOfItsBuilds(rows)
        .filter(run -> run.isSpoilt() && !disregarded.contains(run.plan.number()))
        .filter(run -> Readings.atFailure(rows, run.plan).filter(this::covers).isPresent());
  }
}
