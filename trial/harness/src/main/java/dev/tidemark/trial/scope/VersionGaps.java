package dev.tidemark.trial.scope;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.spec.WorkloadSpec.Feed;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Scope.Gap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The producer versions of which a trial had no event. */
public final class VersionGaps {
  private static final String LOGGED_CURE =
      " (record some, describe the fields so that the job runs on generated events, or give it a share of 0 in the workload's versions)";

  private VersionGaps() {}

  /**
   * What a trial with this coverage would owe of its recorded or chained inputs, if they were
   * generated. A trial on generated events owes it in their place.
   */
  public static List<Gap> ofLogs(Spec written, Collection<String> coverage) {
    List<Gap> gaps = new ArrayList<>();
    for (String name : written.contract().inputs().keySet()) {
      if (written.logsOrNone().has(name)) {
        gaps.addAll(of(written.withLogs(null), name, coverage, LOGGED_CURE));
      }
    }
    return gaps.stream().filter(Gap::required).toList();
  }

  /** The workload, in which logged inputs have only the versions that this coverage has. */
  public static WorkloadSpec onlyThoseRead(
      Spec written, WorkloadSpec workload, Collection<String> coverage) {
    Map<String, Feed> feeds = new LinkedHashMap<>(workload.inputs());
    written
        .contract()
        .inputs()
        .forEach(
            (name, input) -> {
              List<Contract.Version> read =
                  input.versions().stream().filter(each -> wasRead(name, each, coverage)).toList();
              if (written.logsOrNone().has(name) && !read.isEmpty()) {
                List<Double> shares =
                    input.versions().stream()
                        .map(each -> read.contains(each) ? 1.0 / read.size() : 0)
                        .toList();
                feeds.computeIfPresent(name, (same, feed) -> feed.withVersions(shares));
              }
            });
    return workload.withInputs(feeds);
  }

  public static Scope add(Scope scope, Spec spec, Collection<String> coverage) {
    List<Gap> gaps = new ArrayList<>(scope.notChecked());
    for (String name : spec.contract().inputs().keySet()) {
      String cure = spec.logsOrNone().has(name) ? "" : " (give it a greater share, or 0)";
      gaps.addAll(of(spec, name, coverage, cure));
    }
    return new Scope(scope.assumed(), gaps, scope.size());
  }

  private static List<Gap> of(Spec spec, String name, Collection<String> coverage, String cure) {
    List<Contract.Version> versions =
        Objects.requireNonNull(spec.contract().inputs().get(name)).versions();
    List<Double> shares = Objects.requireNonNull(spec.workload().inputs().get(name)).versions();
    List<Gap> gaps = new ArrayList<>();
    for (int index = 0; versions.size() > 1 && index < versions.size(); index++) {
      Contract.Version version = versions.get(index);
      String what = "version " + version.name() + " of " + name;
      if (!shares.isEmpty() && shares.get(index) == 0) {
        gaps.add(GapKind.PRODUCER_VERSION.unless(true, what, "its share is 0"));
      } else if (!wasRead(name, version, coverage)) {
        boolean asked =
            !spec.workload().cutDown()
                && !spec.logsOrNone().has(name)
                && spec.contract().accountsFor(name)
                && spec.pipeline().consumers().stream()
                    .anyMatch(each -> !version.unreadableBy().contains(each.name()));
        gaps.add(
            GapKind.PRODUCER_VERSION.unless(
                !asked, what, "no consumer read an event of it" + cure));
      }
    }
    return gaps;
  }

  private static boolean wasRead(
      String input, Contract.Version version, Collection<String> coverage) {
    String cell = String.join("/", "schema", input, version.name(), "");
    return coverage.stream().anyMatch(each -> each.startsWith(cell));
  }
}
