package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.reuse.Reads;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a commit differs from an earlier one with the same pipeline, harness and spec, its
 * <i>lender</i>. A trial of the lender that asked none of these questions is a trial of both.
 *
 * @param hosts as {@link Reads#hosts}, of the later commit
 * @param disregarded the lender's runs whose failures only distrusted machines had saved
 */
public record Likeness(String lender, String hosts, Questions changed, List<Long> disregarded) {
  public Likeness(String lender, String hosts, Questions changed) {
    this(lender, hosts, changed, List.of());
  }

  boolean covers(Reads reads) {
    return reads.hosts().equals(hosts) && !changed.meet(reads.asked());
  }

  /** Whether every verdict that the lender has saved so far is this commit's too. */
  boolean holds(Rows rows) {
    Book book = Book.find(rows, lender);
    return book != null
        && Readings.of(rows, book.number())
            .map(this::covers)
            .orElseGet(() -> !Readings.haveBegun(rows, book.number()));
  }

  /** Those that have verdicts of their own, or are getting them. */
  Stream<Run> runs(Rows rows) {
    return Sharing.runsOf(rows, lender).filter(Run::countsItsCommit);
  }

  /** The lender's runs whose failures and alarms count against this commit. */
  Stream<Run> spoiltRuns(Rows rows) {
    return runs(rows)
        .filter(run -> run.isSpoilt() && !disregarded.contains(run.plan.number()))
        .filter(run -> Readings.atFailure(rows, run.plan).filter(this::covers).isPresent());
  }
}
