package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Store;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.reuse.Reads;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The leader's look for the commits that could lend to a submission. It runs outside the log, since
 * it reads jars. What it leaves out costs a run, and {@link ReuseRule} checks what it offers.
 */
final class LenderSearch {
  private static final int RUNS = 100;
  private static final int COMPARED = 24;
  private static final int OFFERED = 8;

  private final Store rows;
  private final CommitReader commits;
  private final Submission submission;

  LenderSearch(Store rows, CommitReader commits, Submission submission) {
    this.rows = rows;
    this.commits = commits;
    this.submission = submission;
  }

  /**
   * @param changes tells how a commit's jars differ from the submission's, if it can
   */
  List<Likeness> offers(String hosts, Function<Commit, Optional<Questions>> changes) {
    Set<String> recent = recentCommits();
    // A commit with no verdict yet will most likely read what the last one with any did.
    Questions usual =
        recent.stream()
            .flatMap(commit -> readsOf(commit).stream())
            .findFirst()
            .map(Reads::asked)
            .orElse(Questions.NONE);
    List<Likeness> offers = new ArrayList<>();
    int compared = 0;
    for (String id : recent) {
      CommitReader.Stored stored = hasAnyToLend(id) ? commits.read(id) : null;
      if (stored != null && stored.commit().spec().equals(submission.spec())) {
        changes
            .apply(stored.commit())
            .map(changed -> new Likeness(id, hosts, changed))
            .filter(likeness -> isOfUse(likeness, usual))
            .ifPresent(offers::add);
        if (++compared == COMPARED || offers.size() == OFFERED) {
          break;
        }
      }
    }
    return offers;
  }

  /** Newest first. A lender stays in view for as long as commits keep borrowing from it. */
  private Set<String> recentCommits() {
    Set<String> recent = new LinkedHashSet<>();
    byte[] table = Key.runsOf(submission.pipeline());
    int[] seen = {0};
    rows.scanBack(
        table,
        Key.then(table, Long.MAX_VALUE - 1),
        (key, nothing) -> {
          Run run = Run.load(rows, Key.lastNumber(key));
          if (run != null && run.plan.harness().equals(submission.harness())) {
            recent.add(run.plan.commit());
            Lenders.of(rows, run.plan.commitNumber()).forEach(each -> recent.add(each.lender()));
          }
          return ++seen[0] < RUNS;
        });
    return recent;
  }

  private Optional<Reads> readsOf(String commit) {
    return Optional.ofNullable(Book.find(rows, commit))
        .flatMap(book -> Readings.of(rows, book.number()));
  }

  private boolean hasAnyToLend(String commit) {
    return Sharing.runsOf(rows, commit)
        .anyMatch(run -> run.countsItsCommit() && (run.running() || run.saved() > 0));
  }

  private boolean isOfUse(Likeness likeness, Questions usual) {
    return likeness.spoiltRuns(rows).findAny().isPresent()
        || (likeness.holds(rows)
            && (readsOf(likeness.lender()).isPresent() || !likeness.changed().meet(usual)));
  }
}
