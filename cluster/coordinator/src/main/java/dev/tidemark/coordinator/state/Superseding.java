package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.protocol.message.RunStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Cancels the unfinished runs of a branch's earlier commits. The sizes of a revision are one
 * commit, and its place on the branch is that of its first submit, so a retry cancels no later one.
 */
record Superseding(Change change, Plan newer, String branch) {
  /** Returns the runs that it has cancelled. */
  List<Run> cancelOlder(long nowMillis) {
    Predicate<Plan> isOlder = Labels.haveRevisions(change) ? takePlace() : this::hasAnotherLabel;
    List<Run> cancelled = new ArrayList<>();
    change.scan(
        Key.activeRuns(),
        Key.activeRuns(),
        (key, nothing) -> {
          Run run = requireNonNull(Run.load(change, Key.lastNumber(key)));
          if (run.plan.pipeline().equals(newer.pipeline())
              && branch.equals(run.plan.options().supersedes())
              && isOlder.test(run.plan)) {
            run.end(
                RunStatus.State.CANCELLED,
                "Superseded by commit '" + newer.label() + "', run " + newer.id(),
                nowMillis);
            run.store(change, nowMillis);
            cancelled.add(run);
          }
          return true;
        });
    return cancelled;
  }

  private boolean hasAnotherLabel(Plan other) {
    return other.commitNumber() != newer.commitNumber() || !other.label().equals(newer.label());
  }

  /** Returns the test of whether a run is of a commit before it. */
  private Predicate<Plan> takePlace() {
    List<String> sizes = revisions().sizesOf(newer);
    // A submit that begins no run ties with the commit before it, so a retry spares its equals.
    boolean retry = notedPlaceOf(sizes).isPresent();
    long own = placeOf(sizes).orElse(Counters.load(change).runs());
    change.putJson(placeKey(newer.commitNumber(), newer.label()), own);
    return other ->
        !sizes.contains(other.label())
            && placeOf(revisions().sizesOf(other)).orElse(0L) <= (retry ? own - 1 : own);
  }

  private Revisions revisions() {
    return Revisions.of(change, newer.pipeline());
  }

  private byte[] placeKey(long commitNumber, String label) {
    return Key.push(commitNumber, revisions().revisionOf(label), branch);
  }

  private Optional<Long> placeOf(List<String> sizes) {
    return notedPlaceOf(sizes).or(() -> firstRunOf(sizes));
  }

  private Optional<Long> notedPlaceOf(List<String> sizes) {
    return sizes.stream()
        .flatMap(
            label ->
                Labels.booksEver(change, newer.pipeline(), label)
                    .map(book -> change.get(placeKey(book.number(), label), Long.class)))
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Releases before 0.8.0 noted no places. */
  private Optional<Long> firstRunOf(List<String> sizes) {
    return sizes.stream()
        .flatMap(
            label ->
                Labels.booksEver(change, newer.pipeline(), label)
                    .flatMap(book -> Sharing.runsOf(change, book, label).stream()))
        .filter(run -> branch.equals(run.plan.options().supersedes()))
        .map(run -> run.plan.number())
        .min(Long::compare);
  }
}
