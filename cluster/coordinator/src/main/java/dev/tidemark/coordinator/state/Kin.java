package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Submission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits that tested one {@link Submission.Build}. Their trials differ, so they share no
 * verdict. But a job that has failed is not mended by a smaller size, or by being deployed.
 */
final class Kin {
  private record Commits(Set<String> ids) {}

  /** A build's spec, and the entries whose stamps differ from those in the commit's jars. */
  private record Joined(String spec, List<String> restamped) {}

  /**
   * What one commit tested.
   *
   * @param builds several for rebuilds, or if specs that differ give one content at some size
   * @param previous the digest of the release that it follows, if any
   */
  private record Tested(Map<String, Joined> builds, @Nullable String previous) {
    Map<String, Joined> buildsAlikeIn(List<String> entries) {
      Map<String, Joined> alike = new TreeMap<>(builds);
      alike.values().removeIf(build -> !Collections.disjoint(entries, build.restamped));
      return alike;
    }
  }

  private Kin() {}

  static void join(Change change, String commit, Submission submission) {
    Submission.Build build = submission.build();
    if (build == null) {
      return;
    }
    List<String> jars = submission.jars().stream().map(Jar::contentSha256).toList();

    String previous =
        build.previousSha256() == null
            ? null
            : digest(jars.stream().skip(build.jars()), build.previousSha256());
    List<Submission.Rebuild> builds =
        new ArrayList<>(Objects.requireNonNullElse(build.rebuilds(), List.of()));
    builds.add(new Submission.Rebuild(jars.stream().limit(build.jars()).toList(), List.of()));
    for (Submission.Rebuild each : builds) {
      String name =
          digest(
              each.jars().stream(),
              submission.pipeline(),
              submission.harness(),
              build.specSha256());
      Set<String> commits = commitsOf(change, name);
      if (commits.add(commit)) {
        Map<String, Joined> joined = new TreeMap<>(tested(change, commit).builds);
        joined.put(name, new Joined(build.specSha256(), each.restamped()));
        change.putJson(Key.build(name), new Commits(commits));
        change.putJson(Key.buildsOf(commit), new Tested(joined, previous));
      }
    }
  }

  /** For a commit that expires. */
  static void leave(Change change, String commit) {
    for (String build : tested(change, commit).builds.keySet()) {
      Set<String> others = commitsOf(change, build);
      others.remove(commit);
      if (others.isEmpty()) {
        change.delete(Key.build(build));
      } else {
        change.putJson(Key.build(build), new Commits(others));
      }
    }
    change.delete(Key.buildsOf(commit));
  }

  /** Without the commit itself. */
  static List<String> of(Rows rows, String commit) {
    return reached(rows, commit, List.of()).stream()
        .filter(other -> !other.equals(commit))
        .toList();
  }

  /**
   * Whether the other commit's trials read no stamp that may differ in this one's jars. That shows
   * only once they have run, which may be long after the two were joined.
   */
  static boolean speaksFor(Rows rows, String other, String commit) {
    return reached(rows, commit, Rebuilds.stampsReadBy(rows, other)).contains(other);
  }

  /**
   * The commits of its builds, of their rebuilds and so on, as far as these entries stay the same.
   * Two specs that meet in one commit may differ at other sizes, so no chain leads across them.
   */
  private static Set<String> reached(Rows rows, String commit, List<String> entries) {
    Set<String> commits = new TreeSet<>();
    Set<String> seen = new HashSet<>(tested(rows, commit).buildsAlikeIn(entries).keySet());
    Deque<String> ahead = new ArrayDeque<>(seen);
    while (!ahead.isEmpty()) {
      String build = ahead.remove();
      for (String other : commitsOf(rows, build)) {
        Map<String, Joined> theirs = tested(rows, other).buildsAlikeIn(entries);
        Joined shared = theirs.get(build);
        if (shared != null) {
          commits.add(other);
          theirs.forEach(
              (name, next) -> {
                if (next.spec.equals(shared.spec) && seen.add(name)) {
                  ahead.add(name);
                }
              });
        }
      }
    }
    return commits;
  }

  /** Those of {@link #of} with a failed trial or an alarm. */
  static Stream<String> spoilt(Rows rows, String commit) {
    return of(rows, commit).stream()
        .filter(
            other ->
                Sharing.runsOf(rows, other)
                    .anyMatch(run -> run.hasFailure() || run.tally.alarms.trials > 0));
  }

  /** Whether the other commit tested an upgrade that this one does not. */
  static boolean isAfterAnotherRelease(Rows rows, String other, String commit) {
    String previous = tested(rows, other).previous;
    return previous != null && !previous.equals(tested(rows, commit).previous);
  }

  private static Tested tested(Rows rows, String commit) {
    return Objects.requireNonNullElse(
        rows.get(Key.buildsOf(commit), Tested.class), new Tested(Map.of(), null));
  }

  private static Set<String> commitsOf(Rows rows, String build) {
    Commits found = rows.get(Key.build(build), Commits.class);
    return new TreeSet<>(found == null ? Set.of() : found.ids);
  }

  private static String digest(Stream<String> jars, String... others) {
    return Digests.of(Stream.concat(Stream.of(others), jars).toList());
  }
}
