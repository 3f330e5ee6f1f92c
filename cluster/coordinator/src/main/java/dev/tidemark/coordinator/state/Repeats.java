package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Provenance;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Tells an old commit that runs under a new label from a revert. Both have a build that has run
 * before, so only their {@link Provenance} can differ.
 */
record Repeats(Rows rows, String pipeline) {
  private static final Provenance UNKNOWN = new Provenance(null, false, null, null);

  boolean includes(Plan run) {
    Provenance own = provenanceOf(run.number());
    return Stream.concat(Stream.of(run.commit()), Builds.othersOf(rows, run.commit()).stream())
        .flatMap(commit -> Sharing.numbersOfAllRuns(rows, commit).stream())
        .filter(earlier -> earlier < run.number())
        .anyMatch(earlier -> repeats(own, run.number(), earlier));
  }

  /**
   * A revert comes through the gate that named its build's branch, and has a page of its own. A
   * link that no commit in between has changed says nothing.
   */
  private boolean repeats(Provenance own, long run, long earlier) {
    Provenance then = provenanceOf(earlier);
    String link = own.link();
    return !then.aside()
        && ((own.branch() == null && then.branch() != null)
            || (link != null && link.equals(then.link()) && hasAnotherLink(earlier, run, link)));
  }

  private boolean hasAnotherLink(long after, long before, String link) {
    List<Long> found = new ArrayList<>();
    rows.scan(
        Key.runsOf(pipeline),
        Key.then(Key.runsOf(pipeline), after + 1),
        (key, value) -> {
          long run = Key.lastNumber(key);
          Provenance whose = provenanceOf(run);
          if (run < before
              && !whose.aside()
              && whose.link() != null
              && !link.equals(whose.link())) {
            found.add(run);
          }
          return run < before && found.isEmpty();
        });
    return !found.isEmpty();
  }

  private Provenance provenanceOf(long run) {
    return Objects.requireNonNullElse(Provenances.of(rows, pipeline, run), UNKNOWN);
  }
}
