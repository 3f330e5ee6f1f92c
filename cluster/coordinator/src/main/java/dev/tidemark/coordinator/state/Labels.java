package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A label is bound to one commit so that it never has two verdicts for a seed. A commit that the
 * workers only ever refused has none, so it gives its label up to the mended content. It keeps its
 * runs, and from then on takes no verdict.
 */
final class Labels {
  private Labels() {}

  /** The id of the commit that holds the label. */
  static @Nullable String holder(Rows rows, String pipeline, String label) {
    byte[] bound = rows.get(Key.label(pipeline, label));
    return bound == null ? null : new String(bound, UTF_8);
  }

  /** The revision itself, bound or not, and then the label of each of its sizes. */
  static List<String> ofRevision(Rows rows, String pipeline, String revision) {
    List<String> labels = beginningWith(rows, pipeline, revision);
    if (haveRevisions(rows)) {
      labels
          .subList(1, labels.size())
          .removeIf(label -> !revisionOf(rows, pipeline, label).equals(revision));
    }
    return labels;
  }

  /** The revision itself, and then each label that adds an "@" and more to it. */
  static List<String> beginningWith(Rows rows, String pipeline, String revision) {
    List<String> labels = new ArrayList<>(List.of(revision));
    byte[] sizes = Key.label(pipeline, revision + Commit.BEFORE_SIZE);
    rows.scan(
        sizes,
        sizes,
        (key, commit) -> labels.add(Key.textOf(key).substring(pipeline.length() + 1)));
    return labels;
  }

  /**
   * The labels of all sizes of a run's commit. If those are digests, only their build joins them.
   */
  static List<String> ofSizes(Rows rows, Plan run) {
    List<String> digests =
        Stream.concat(Stream.of(run.commit()), Kin.of(rows, run.commit()).stream())
            .map(commit -> rows.get(Key.book(commit), Book.class))
            .filter(Objects::nonNull)
            .map(book -> CommitName.digestOf(book.content(), book.harness()))
            .distinct()
            .toList();
    return digests.contains(run.label())
        ? digests
        : ofRevision(rows, run.pipeline(), revisionOf(rows, run.pipeline(), run.label())).stream()
            .filter(label -> label.equals(run.label()) || mayBeOneCommit(rows, run, label))
            .toList();
  }

  /**
   * A guess at a size must fit the jars. A rebuild's stamps change their digests, but seldom their
   * lengths.
   */
  private static boolean mayBeOneCommit(Rows rows, Plan run, String label) {
    if (!isGuessed(rows, run.pipeline(), run.label()) && !isGuessed(rows, run.pipeline(), label)) {
      return true;
    }
    return haveEquallyLongJars(
        Stream.concat(
                Stream.of(run.commit()), Stream.ofNullable(holder(rows, run.pipeline(), label)))
            .map(id -> rows.get(Key.commit(id), Commit.class))
            .filter(Objects::nonNull));
  }

  static boolean haveEquallyLongJars(Stream<Commit> commits) {
    // Later jars may be the previous release's.
    return commits
            .map(commit -> commit.jars().stream().findFirst().map(Jar::unpackedBytes))
            .distinct()
            .count()
        < 2;
  }

  /** Whether it is taken to have a size, though its submitter did not say so. */
  static boolean isGuessed(Rows rows, String pipeline, String label) {
    return !Commit.revisionOf(label).equals(label)
        && statedRevision(rows, pipeline, label).isEmpty();
  }

  /** What the labels of one commit's sizes have in common. */
  static String revisionOf(Rows rows, String pipeline, String label) {
    return statedRevision(rows, pipeline, label).orElseGet(() -> Commit.revisionOf(label));
  }

  static Optional<String> statedRevision(Rows rows, String pipeline, String label) {
    return Optional.ofNullable(rows.get(Key.revision(pipeline, label)))
        .map(text -> new String(text, UTF_8));
  }

  static void noteRevision(Change change, Submission submission) {
    String label = submission.label();
    Submission.Build build = submission.build();
    if (label == null || build == null || !label.contains(Commit.BEFORE_SIZE)) {
      return;
    }
    String revision = Objects.requireNonNullElse(build.revision(), Commit.revisionOf(label));
    if (label.equals(revision) || label.startsWith(revision + Commit.BEFORE_SIZE)) {
      change.put(Key.revision(submission.pipeline(), label), revision.getBytes(UTF_8));
    }
  }

  /** That of the commit which holds the label, unless it has expired. */
  static Optional<Book> book(Rows rows, String pipeline, String label) {
    return Optional.ofNullable(holder(rows, pipeline, label))
        .map(commit -> rows.get(Key.book(commit), Book.class));
  }

  /** A request's id is kept with the commit that answered it, so a label remembers each. */
  static void bind(Change change, String pipeline, String label, String commit) {
    String was = holder(change, pipeline, label);
    if (was != null && !was.equals(commit) && haveRevisions(change)) {
      Set<String> former = new TreeSet<>(formerHolders(change, pipeline, label));
      former.add(was);
      change.putJson(Key.formerHolders(pipeline, label), former);
    }
    change.put(Key.label(pipeline, label), commit.getBytes(UTF_8));
  }

  /** Those of all the commits that have held the label and are still kept. */
  static Stream<Book> booksEver(Rows rows, String pipeline, String label) {
    return Stream.concat(
            formerHolders(rows, pipeline, label).stream(),
            Stream.ofNullable(holder(rows, pipeline, label)))
        .map(commit -> rows.get(Key.book(commit), Book.class))
        .filter(Objects::nonNull);
  }

  static List<String> formerHolders(Rows rows, String pipeline, String label) {
    String[] former = rows.get(Key.formerHolders(pipeline, label), String[].class);
    return former == null ? List.of() : List.of(former);
  }

  /** Older entries of the log are applied with each label alone, and judged by its commit. */
  static boolean haveRevisions(Rows rows) {
    return Versions.load(rows).isAtLeast(new ClusterVersion(0, 8));
  }

  /** The label itself, or if only sizes of it have run, the first of those that is still kept. */
  static String atAnySize(Rows rows, String pipeline, String label) {
    List<String> sizes = ofRevision(rows, pipeline, label);
    sizes.addAll(PossibleSizes.ofRevision(rows, pipeline, label));
    for (String each : sizes) {
      String commit = holder(rows, pipeline, each);
      if (commit != null
          && rows.get(Key.book(commit)) != null
          && !wasOnlyRefused(rows, commit, each)) {
        return each;
      }
    }
    return label;
  }

  /** Under all its labels. */
  static boolean wasOnlyRefused(Rows rows, String commit) {
    return rows.get(Key.book(commit)) != null
        && Sharing.runsOf(rows, commit).allMatch(Labels::gotNothing);
  }

  static boolean wasOnlyRefused(Rows rows, String commit, String label) {
    if (!haveRevisions(rows)) {
      return wasOnlyRefused(rows, commit);
    }
    Book book = rows.get(Key.book(commit), Book.class);
    return book != null && Sharing.runsOf(rows, book, label).stream().allMatch(Labels::gotNothing);
  }

  private static boolean gotNothing(Run run) {
    return run.state == RunStatus.State.REFUSED && run.saved() == 0;
  }

  static boolean wasGivenUp(Rows rows, Run run) {
    return run.state == RunStatus.State.REFUSED
        && !run.plan.commit().equals(holder(rows, run.plan.pipeline(), run.plan.label()));
  }
}
