package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Store;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.reuse.Reads;
import java.util.ArrayList;
import java.util.LinkedHashSet;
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
  private static final int RUNS = 100;
  private static final int COMPARED = 32;
  private static final int OFFERED = 5;

  private final Store rows;
  private final CommitReader commits;
  private final Submission submission;
  private final String hosts;
  private final Likeness.Comparison comparison;

  LenderSearch(
      Store rows,
      CommitReader commits,
      Submission submission,
      String hosts,
      Likeness.Comparison comparison) {
    this.rows = rows;
    this.commits = commits;
    this.submission = submission;
    this.hosts = hosts;
    this.comparison = comparison;
  }

  /** Commits that have failed have their own share of the limits, so no pass crowds them out. */
  List<Likeness> offers() {
    Set<String> recent = recentCommits();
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
      if (stored != null && (spoilt || hasTheSameSpec(stored.commit()))) {
        asACommit(stored.commit())
            .filter(likeness -> isOfUse(likeness, usual))
            .or(() -> spoilt ? asABuild(stored.commit()) : Optional.empty())
            .ifPresent(offers::add);
        if (++compared == COMPARED || offers.size() == OFFERED) {
          break;
        }
      }
    }
    return offers;
  }

  private boolean hasTheSameSpec(Commit earlier) {
    return earlier.spec().equals(submission.spec());
  }

  private Optional<Likeness> asACommit(Commit earlier) {
    return Optional.of(earlier)
        .filter(this::hasTheSameSpec)
        .flatMap(any -> comparison.between(earlier.jars(), submission.jars()))
        .map(changed -> new Likeness(earlier.id(), hosts, changed, false, List.of()));
  }

  /** A failure belongs to a build, at any size and after any release. */
  private Optional<Likeness> asABuild(Commit earlier) {
    Submission.Build build = submission.build();
    if (build == null) {
      return Optional.empty();
    }
    List<Jar> its = earlier.jars().stream().limit(build.jars()).toList();
    return Optional.of(submission.jars().stream().limit(build.jars()).toList())
        .filter(any -> Builds.differOnlyIn(rows, earlier.id(), its, submission, build))
        .flatMap(own -> comparison.between(its, own))
        .map(changed -> new Likeness(earlier.id(), hosts, changed, true, List.of()))
        .filter(likeness -> likeness.spoiltRuns(rows).findAny().isPresent());
  }

  private boolean isSpoilt(String commit) {
    return Sharing.runsOf(rows, commit).anyMatch(run -> run.countsItsCommit() && run.isSpoilt());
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
