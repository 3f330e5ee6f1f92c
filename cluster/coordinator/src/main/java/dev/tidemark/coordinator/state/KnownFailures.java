package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ClusterVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds a failure that any run of a commit's content has counted. Other seeds cannot make such a
 * commit right, so none of its runs passes. An instance serves one answer, and reads each commit's
 * runs once.
 */
final class KnownFailures {
  /** A failed seed, and a run that has it. */
  record Failure(String run, long seed) {}

  /**
   * While a coordinator of this version can still lead, it would show such a run as passed again.
   */
  private static final ClusterVersion UNAWARE = new ClusterVersion(0, 6);

  private final Rows rows;
  private final Map<Long, Optional<Failure>> byCommit = new HashMap<>();

  KnownFailures(Rows rows) {
    this.rows = rows;
  }

  Optional<Failure> of(Book book) {
    if (Versions.load(rows).equals(UNAWARE)) {
      return Optional.empty();
    }
    return byCommit.computeIfAbsent(
        book.number(),
        any ->
            runsOfContent(book)
                .flatMap(
                    run -> run.failedSeed().map(seed -> new Failure(run.plan.id(), seed)).stream())
                .findFirst());
  }

  /**
   * The commit's own runs, and then those of the commits that tried its content before or since.
   */
  private Stream<Run> runsOfContent(Book book) {
    List<Run> own =
        book.runs().stream()
            .map(number -> Run.load(rows, number))
            .filter(Objects::nonNull)
            .toList();
    if (own.isEmpty()) {
      return Stream.empty();
    }
    Plan plan = own.get(0).plan;
    return Stream.concat(
        own.stream(),
        Sharing.commitsOf(rows, plan.pipeline(), book.harness(), book.content()).stream()
            .filter(commit -> !commit.equals(plan.commit()))
            .flatMap(commit -> Sharing.runsOf(rows, commit)));
  }
}
