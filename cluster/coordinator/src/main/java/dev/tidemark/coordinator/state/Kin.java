package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits that tested one {@link Submission.Build}. Their trials differ, so they share no
 * verdict. But a job that has failed is not mended by a smaller size, or by being deployed.
 */
final class Kin {
  private record Commits(Set<String> ids) {}

  /**
   * What one commit tested.
   *
   * @param builds several for rebuilds, or if specs that differ give one content at some size
   * @param previous the digest of the release that it follows, if any
   */
  private record Tested(Set<String> builds, @Nullable String previous) {}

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
    List<List<String>> builds =
        new ArrayList<>(Objects.requireNonNullElse(build.rebuilds(), List.of()));
    builds.add(jars.stream().limit(build.jars()).toList());
    for (List<String> own : builds) {
      join(
          change,
          commit,
          digest(own.stream(), submission.pipeline(), submission.harness(), build.specSha256()),
          previous);
    }
  }

  private static void join(Change change, String commit, String own, @Nullable String previous) {
    Set<String> commits = commitsOf(change, own);
    if (commits.add(commit)) {
      Set<String> builds = new TreeSet<>(tested(change, commit).builds);
      builds.add(own);
      change.putJson(Key.build(own), new Commits(commits));
      change.putJson(Key.buildsOf(commit), new Tested(builds, previous));
    }
  }

  /** For a commit that expires. */
  static void leave(Change change, String commit) {
    for (String build : tested(change, commit).builds) {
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
    return tested(rows, commit).builds.stream()
        .flatMap(build -> commitsOf(rows, build).stream())
        .filter(other -> !other.equals(commit))
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether the other commit tested an upgrade that this one does not. */
  static boolean isAfterAnotherRelease(Rows rows, String other, String commit) {
    String previous = tested(rows, other).previous;
    return previous != null && !previous.equals(tested(rows, commit).previous);
  }

  private static Tested tested(Rows rows, String commit) {
    return Objects.requireNonNullElse(
        rows.get(Key.buildsOf(commit), Tested.class), new Tested(Set.of(), null));
  }

  private static Set<String> commitsOf(Rows rows, String build) {
    Commits found = rows.get(Key.build(build), Commits.class);
    return new TreeSet<>(found == null ? Set.of() : found.ids);
  }

  private static String digest(Stream<String> jars, String... others) {
    return Digests.of(Stream.concat(Stream.of(others), jars).toList());
  }
}
