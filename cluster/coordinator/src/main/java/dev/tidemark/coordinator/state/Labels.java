package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.RunStatus;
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

  /** Whether it is bound to a commit that is still kept, and that has done more than be refused. */
  static boolean hasRun(Rows rows, String pipeline, String label) {
    String commit = holder(rows, pipeline, label);
    return commit != null
        && rows.get(Key.book(commit)) != null
        && !wasOnlyRefused(rows, commit, label);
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
