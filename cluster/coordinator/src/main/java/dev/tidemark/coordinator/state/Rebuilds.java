package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Submission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What the logs and the commits of 0.8 still need. That release left stamps in the jars, and tested
 * a rebuild on its label's first jars. Those spoke for it only while no trial read an entry in
 * which the two differed. No later leader notes a rebuild, and nothing here may change.
 */
final class Rebuilds {
  /** Begins the coverage cell that named an entry with stamps which a trial had opened. */
  private static final String READ = "stamps-read/";

  private Rebuilds() {}

  /** A build's digest covers its harness, so no link leads to or from a later release's commit. */
  static boolean mayConcern(Rows rows, String commit) {
    Book book = rows.get(Key.book(commit), Book.class);
    return book != null && !ClusterVersion.of(book.harness()).isAtLeast(ClusterVersion.V0_9);
  }

  /** The builds for which a submission's jars stood, and then their own. */
  static List<Submission.Rebuild> andOwn(Submission.Build build, List<String> jars) {
    List<Submission.Rebuild> all =
        new ArrayList<>(Objects.requireNonNullElse(build.rebuilds(), List.of()));
    all.add(new Submission.Rebuild(jars.stream().limit(build.jars()).toList(), List.of()));
    return all;
  }

  /**
   * The commits of its builds, of their rebuilds and so on, as far as these entries stay the same.
   * Two specs that meet in one commit may differ at other sizes, so no chain leads across them.
   */
  static Set<String> linkedTo(Rows rows, String commit, List<String> entries) {
    Set<String> commits = new TreeSet<>();
    Set<String> seen = new HashSet<>(buildsAlikeIn(rows, commit, entries).keySet());
    Deque<String> ahead = new ArrayDeque<>(seen);
    while (!ahead.isEmpty()) {
      String build = ahead.remove();
      for (String other : Builds.commitsOf(rows, build)) {
        Map<String, Builds.Joined> theirs = buildsAlikeIn(rows, other, entries);
        Builds.Joined shared = theirs.get(build);
        if (shared != null) {
          commits.add(other);
          theirs.forEach(
              (name, next) -> {
                if (next.spec().equals(shared.spec()) && seen.add(name)) {
                  ahead.add(name);
                }
              });
        }
      }
    }
    return commits;
  }

  private static Map<String, Builds.Joined> buildsAlikeIn(
      Rows rows, String commit, List<String> entries) {
    Map<String, Builds.Joined> alike = new TreeMap<>(Builds.testedBy(rows, commit).builds());
    alike.values().removeIf(build -> !Collections.disjoint(entries, build.restamped()));
    return alike;
  }

  /** Whether the other commit's trials read a stamp that may differ in this one's jars. */
  static boolean partedByAStamp(Rows rows, String other, String commit) {
    return mayConcern(rows, commit)
        && !linkedTo(rows, commit, stampsReadBy(rows, other)).contains(other);
  }

  private static List<String> stampsReadBy(Rows rows, String commit) {
    Book book = rows.get(Key.book(commit), Book.class);
    return book == null ? List.of() : readIn(book.cells());
  }

  private static List<String> readIn(Collection<String> cells) {
    return cells.stream()
        .filter(cell -> cell.startsWith(READ))
        .map(cell -> cell.substring(READ.length()))
        .toList();
  }

  /**
   * Refuses a rebuild that comes after such a trial. That may be a trial of another size or label,
   * if it has a failure or an alarm which the first jars would hide.
   */
  static void requireUnread(Rows rows, Submission submission, String label, String commit) {
    Map<String, String> changed = submission.restamped();
    if (changed == null) {
      return;
    }
    List<String> read =
        Stream.concat(Stream.of(commit), Builds.spoilt(rows, commit))
            .flatMap(each -> stampsReadBy(rows, each).stream())
            .toList();
    for (String entry : read) {
      if (changed.containsKey(entry)) {
        throw new ApiException(
            ApiError.Code.CONFLICT,
            "Commit '%s' was first submitted with another build: %s in %s differs, and its trials read that file."
                .formatted(label, changed.get(entry), entry));
      }
    }
  }

  /** Has the run remember a rebuild that comes before. Returns whether the run has changed. */
  static boolean note(Submission submission, Run run) {
    Set<String> entries = new TreeSet<>(Objects.requireNonNullElse(run.restamped, List.of()));
    if (submission.restamped() == null || !entries.addAll(submission.restamped().keySet())) {
      return false;
    }
    run.restamped = List.copyOf(entries);
    return true;
  }

  /** An entry that differs in one of the run's rebuilds, and that these cells say was read. */
  static Optional<String> readAndChanged(Run run, Collection<String> cells) {
    return readIn(cells).stream()
        .filter(entry -> run.restamped != null && run.restamped.contains(entry))
        .findFirst();
  }
}
