package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Rows;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds a failure that any run of a commit has counted. Other seeds cannot make such a commit
 * right, so none of its runs passes. An instance serves one answer, and reads each commit's runs
 * once.
 */
final class KnownFailures {
  /** A failed seed, and a run that has it. */
  record Failure(String run, long seed) {}

  private final Rows rows;
  private final Map<Long, Optional<Failure>> byCommit = new HashMap<>();

  KnownFailures(Rows rows) {
    this.rows = rows;
  }

  Optional<Failure> of(Book book) {
    return byCommit.computeIfAbsent(
        book.number(),
        any ->
            book.runs().stream()
                .map(number -> Run.load(rows, number))
                .filter(Objects::nonNull)
                .flatMap(
                    run -> run.failedSeed().map(seed -> new Failure(run.plan.id(), seed)).stream())
                .findFirst());
  }
}
