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
 *
 * @param labelled if not, each size has a digest for its label, and only its build tells its like
 */
record Superseding(Change change, Plan newer, String branch, boolean labelled) {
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
    String revision = Labels.revisionOf(change, newer.pipeline(), newer.label());
    long own = placeOf(revision).orElse(Counters.load(change).runs());
    change.putJson(Key.push(newer.commitNumber(), revision, branch), own);
    List<String> sizes = labelled ? List.of() : Kin.of(change, newer.commit());
    return other -> {
      String its = Labels.revisionOf(change, other.pipeline(), other.label());
      return !its.equals(revision)
          && !sizes.contains(other.commit())
          && placeOf(its).orElse(0L) <= own;
    };
  }

  private Optional<Long> placeOf(String revision) {
    return Labels.ofRevision(change, newer.pipeline(), revision).stream()
        .flatMap(label -> Labels.booksEver(change, newer.pipeline(), label))
        .map(book -> change.get(Key.push(book.number(), revision, branch), Long.class))
        .filter(Objects::nonNull)
        .findFirst()
        .or(() -> firstRunOf(revision));
  }

  /** Releases before 0.8.0 noted no places. */
  private Optional<Long> firstRunOf(String revision) {
    return Labels.ofRevision(change, newer.pipeline(), revision).stream()
        .flatMap(
            label ->
                Labels.booksEver(change, newer.pipeline(), label)
                    .flatMap(book -> Sharing.runsOf(change, book, label).stream()))
        .filter(run -> branch.equals(run.plan.options().supersedes()))
        .map(run -> run.plan.number())
        .min(Long::compare);
  }
}
