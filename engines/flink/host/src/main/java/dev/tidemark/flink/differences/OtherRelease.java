package dev.tidemark.flink.differences;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assume;
import dev.tidemark.spec.Assumption;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Subject;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a verdict rests on if the job is deployed on another Flink than the one that runs it.
 *
 * <p>A bug that only the deployed release has bars a pass. A bug that only the host has bars a
 * failure. A spec that names no patch, such as "1.20", differs from the host only where all its
 * patches do, and the rest is listed as assumed.
 */
public final class OtherRelease {
  private final @Nullable String deployed;
  private final String host;
  private final boolean hasSql;
  private final List<Difference> differences;

  private final boolean differsOnRecords;

  /** The host's bugs that the job can meet, and that production may have too. */
  private final List<Difference> shared;

  /** The bugs that the job can meet on some patches of an unpatched name, and not on the host. */
  private final List<Difference> ofSomePatches;

  /**
   * @param deployed as the spec names it
   * @param hasSql whether a planner made some of the job's operators
   */
  public OtherRelease(@Nullable String deployed, String host, boolean hasSql, Features job) {
    this.deployed = deployed;
    this.host = host;
    this.hasSql = hasSql;
    List<Difference> apart = deployed == null ? List.of() : between(deployed, host);
    Patch running = Patch.first(host);
    differences = apart.stream().filter(each -> each.bearsOn(job)).toList();
    differsOnRecords = apart.contains(Difference.FLINK_32380);
    ofSomePatches =
        deployed == null
            ? List.of()
            : inSomePatches(deployed, host).stream().filter(each -> each.bearsOn(job)).toList();
    // A script's author did not write the operators, and would not think of blaming them.
    shared =
        Stream.of(Difference.values())
            .filter(each -> hasSql && !each.isMendedIn(running) && !apart.contains(each))
            .filter(each -> each.bearsOn(job))
            .toList();
  }

  static List<Difference> between(String deployed, String host) {
    if (!deployed.contains(".")) {
      return List.of();
    }
    return Stream.of(Difference.values())
        .filter(
            each ->
                Stream.of(Patch.first(deployed), Patch.last(deployed))
                    .noneMatch(end -> each.isMendedIn(end) == each.isMendedIn(Patch.first(host))))
        .toList();
  }

  static List<Difference> inSomePatches(String deployed, String host) {
    if (!deployed.contains(".")) {
      return List.of();
    }
    return Stream.of(Difference.values())
        .filter(each -> each.isMendedIn(Patch.first(host)))
        .filter(
            each ->
                !each.isMendedIn(Patch.first(deployed)) && each.isMendedIn(Patch.last(deployed)))
        .toList();
  }

  /** The previous release runs on the host too, whatever it is deployed on. Its bugs are past. */
  public void reportAsPrevious(String then, Hazards hazards) {
    if (!host.equals(then)) {
      hazards.trusted(
          "Flink %s saves and restores state as %s".formatted(then, host),
          "the previous release ran on Flink " + host);
    }
    if (hasSql && isAnotherMinor(then)) {
      hazards.notModelled(
          Assumption.SAME_PLAN,
          "The previous release is deployed on Flink %s, and Flink %s planned its SQL."
              .formatted(then, host));
    }
  }

  /** Whether it matters that state holds a Java record, which only a running job shows. */
  public boolean differsOnRecords() {
    return differsOnRecords;
  }

  public void report(Assume assume, boolean recordsInState, Hazards hazards) {
    if (!host.equals(deployed)) {
      hazards.trusted(
          "%s acts as %s".formatted(deployed == null ? "your Flink" : "Flink " + deployed, host),
          "trials ran on Flink " + host);
    }
    for (Difference each : ofSomePatches) {
      hazards.trusted(
          "your patch of Flink %s has mended %s".formatted(deployed, each),
          "an early one %s. Name the patch in pipeline.flink-version".formatted(each.bug()));
    }
    for (Difference each : shared) {
      hazards.untested(
          GapKind.FLINKS_OWN_BUG.of(
              new Subject(Subject.Kind.FLINKS_BUG, each.toString()),
              "Flink %s %s".formatted(host, each.bug())));
    }
    if (deployed != null && hasSql && isAnotherMinor(deployed)) {
      hazards.notModelled(
          Assumption.SAME_PLAN,
          "The job is deployed on Flink %s, and Flink %s planned its SQL."
              .formatted(deployed, host));
    }
    Set<Difference> met = new TreeSet<>(differences);
    if (differsOnRecords && recordsInState) {
      met.add(Difference.FLINK_32380);
    }
    for (Difference each : met) {
      String key = each.toString();
      if (each.isMendedIn(Patch.first(host))) {
        hazards.notModelled(
            Assumption.HARMLESS_FLINK_BUGS,
            key,
            "Flink %s %s (%s). Trials ran on %s, which does not."
                .formatted(deployed, each.bug(), key, host));
      } else if (!assume.has(Assumption.HARMLESS_FLINK_BUGS, key)) {
        hazards.untested(
            GapKind.HOSTS_OWN_BUG.of(
                new Subject(Subject.Kind.HOSTS_BUG, key),
                "trials ran on Flink %s, which %s, and %s does not"
                    .formatted(host, each.bug(), deployed)));
      }
    }
  }

  /** Each minor release may give the same SQL another plan, with other state. */
  private boolean isAnotherMinor(String named) {
    return named.contains(".") && !Patch.first(named).sharesMinorWith(Patch.first(host));
  }
}
