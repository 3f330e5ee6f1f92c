package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Store;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.reuse.Reads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The leader's look for the commits that could lend to a submission. It runs outside the log, since
 * it reads jars. What it leaves out costs a run, and {@link ReuseRule} checks what it offers.
 */
final class LenderSearch {
  private static final int COMPARED = 32;
  private static final int OFFERED = 5;

  private final Store rows;
  private final CommitReader commits;
  private final Submission submission;
  private final Resemblance resemblance;

  LenderSearch(
      Store rows,
      CommitReader commits,
      Submission submission,
      String hosts,
      Likeness.Comparison comparison) {
    this.rows = rows;
    this.commits = commits;
    this.submission = submission;
    resemblance = Resemblance.of(rows, comparison, submission, hosts);
  }

  /** Commits that have failed have their own share of the limits, so no pass crowds them out. */
  List<Likeness> offers() {
    Set<String> recent =
        RecentCommits.below(rows, Long.MAX_VALUE, submission.pipeline(), submission.harness())
            .ids();
    // A commit with no verdict yet will most likely read what the last one with any did.
    Questions usual =
        recent.stream()
            .flatMap(commit -> readsOf(commit).stream())
            .findFirst()
            .map(Reads::asked)
            .orElse(Questions.NONE);
    Map<Boolean, List<String>> bySpoilt =
        recent.stream()
            .filter(this::hasAnyToLend)
            .collect(Collectors.partitioningBy(this::isSpoilt));
    List<Likeness> offers = new ArrayList<>();
    bySpoilt.forEach((spoilt, ids) -> offers.addAll(offersAmong(ids, spoilt, usual)));
    return offers;
  }

  private List<Likeness> offersAmong(List<String> ids, boolean spoilt, Questions usual) {
    List<Likeness> offers = new ArrayList<>();
    int compared = 0;
    for (String id : ids) {
      CommitReader.Stored stored = commits.read(id);
      if (stored != null && (spoilt || resemblance.hasTheSpecOf(stored.commit()))) {
        resemblance
            .asACommit(stored.commit())
            .filter(likeness -> isOfUse(likeness, usual))
            .or(
                () ->
                    spoilt
                        ? resemblance.asABuild(stored.commit(), this::hasFailed)
                        : Optional.empty())
            .ifPresent(offers::add);
        if (++compared == COMPARED || offers.size() == OFFERED) {
          break;
        }
      }
    }
    return offers;
  }

  private boolean hasFailed(Likeness likeness) {
    return likeness.spoiltRuns(rows).findAny().isPresent();
  }

  private boolean isSpoilt(String commit) {
    return Sharing.runsOf(rows, commit).anyMatch(run -> run.countsItsCommit() && run.isSpoilt());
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
    return hasFailed(likeness)
        || (likeness.holds(rows)
            && (readsOf(likeness.lender()).isPresent() || !likeness.changed().meet(usual)));
  }
}
