package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Submission;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Works out one commit's {@link Likeness} to others. It reads jars, so it runs outside the log. */
final class Resemblance {
  private final Rows rows;
  private final Likeness.Comparison comparison;
  private final String harness;
  private final String spec;
  private final List<Jar> jars;
  private final List<Builds.Own> builds;
  private final String hosts;

  private Resemblance(
      Rows rows,
      Likeness.Comparison comparison,
      String harness,
      String spec,
      List<Jar> jars,
      List<Builds.Own> builds,
      String hosts) {
    this.rows = rows;
    this.comparison = comparison;
    this.harness = harness;
    this.spec = spec;
    this.jars = jars;
    this.builds = builds;
    this.hosts = hosts;
  }

  static Resemblance of(Rows rows, Likeness.Comparison comparison, Submission asked, String hosts) {
    List<Builds.Own> builds =
        Stream.ofNullable(asked.build())
            .map(build -> new Builds.Own(build.specSha256(), build.jars()))
            .toList();
    return new Resemblance(
        rows, comparison, asked.harness(), asked.spec(), asked.jars(), builds, hosts);
  }

  static Resemblance of(Rows rows, Likeness.Comparison comparison, Commit stored, String hosts) {
    List<Builds.Own> builds = Builds.ownOf(rows, stored);
    return new Resemblance(
        rows, comparison, stored.harness(), stored.spec(), stored.jars(), builds, hosts);
  }

  boolean hasTheSpecOf(Commit other) {
    return other.harness().equals(harness) && other.spec().equals(spec);
  }

  Optional<Likeness> asACommit(Commit other) {
    return Optional.of(other)
        .filter(this::hasTheSpecOf)
        .flatMap(any -> comparison.between(other.jars(), jars))
        .map(changed -> new Likeness(other.id(), hosts, changed, false, List.of()));
  }

  /** A failure belongs to a build, at any size and after any release. */
  Optional<Likeness> asABuild(Commit other, Predicate<Likeness> isOfUse) {
    return builds.stream()
        .filter(own -> Builds.hasTested(rows, other, harness, own))
        .flatMap(own -> comparison.between(own.among(other.jars()), own.among(jars)).stream())
        .map(changed -> new Likeness(other.id(), hosts, changed, true, List.of()))
        .filter(isOfUse)
        .findFirst();
  }
}
