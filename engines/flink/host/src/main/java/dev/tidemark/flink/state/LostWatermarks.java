package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.Guard;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.GuardCells;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.flink.runtime.jobgraph.OperatorID;

/**
 * What one trial does about the watermarks that Flink loses in a restore.
 *
 * <p>Usually nothing: the input has events that are too late, and the oracle sees what becomes of
 * them. A comparison has none, so it notes each operator that could have been given one while it
 * had no watermark. If the spec assumes that none comes then, a late event finds the watermark
 * back, as it would a moment later.
 *
 * <p>A deployment that changes a guard's timeline loses the watermark on purpose. The same is then
 * granted, but only for the windows that were purged before that deployment.
 */
public final class LostWatermarks {
  private final boolean compared;
  private final boolean assumedAway;
  private final boolean hasTooLateEvents;
  private final boolean plansDeployments;
  private final Set<String> exposed = new TreeSet<>();
  private final Set<String> cells = new TreeSet<>();

  /** By operator, the highest watermark that a change of timeline has left behind. */
  private final Map<OperatorID, Long> leftBehind = new HashMap<>();

  /** Whether the running tasks have started from a snapshot of another timeline. */
  private boolean onNewTimeline;

  /** Whether they have started from another submission's snapshot, behind a guard with no name. */
  private boolean deployedUnnamed;

  private boolean aDeploymentLostOne;

  public LostWatermarks(Spec spec) {
    plansDeployments = Guard.meetsDeployments(spec);
    compared = spec.contract().basis() == Contract.Basis.FAULT_FREE;
    assumedAway = spec.assume().has(Assumption.NO_TOO_LATE_AFTER_RESTORE);
    hasTooLateEvents = spec.workload().inputs().values().stream().anyMatch(in -> in.tooLate() > 0);
  }

  /**
   * Call it before tasks start from a snapshot.
   *
   * @param deployed whether another submission of the job took the snapshot
   */
  public void restores(List<Guard> savers, List<Guard> restorers, boolean deployed) {
    onNewTimeline = false;
    deployedUnnamed = false;
    for (Guard.Handover handover : Guard.handovers(savers, restorers).toList()) {
      Guard guard = handover.to();
      if (handover.changesTimeline()) {
        onNewTimeline = true;
      } else if (guard.isOutdated()) {
        cells.add(GuardCells.OUTDATED);
      } else if (deployed && guard.isUnnamed()) {
        deployedUnnamed = true;
        cells.add(GuardCells.UNNAMED);
        if (restorers.stream().anyMatch(Guard::lacksLateOutput)) {
          cells.add(GuardCells.UNNAMED_WITHOUT_LATE_OUTPUT);
        }
      }
    }
  }

  public Set<String> cells() {
    return Collections.unmodifiableSet(cells);
  }

  /** Up to which watermark a late event finds an operator's back, given what its subtasks saved. */
  long grantedUpTo(OperatorID operator, List<Long> saved) {
    aDeploymentLostOne |= deployedUnnamed && saved.stream().anyMatch(each -> each > Long.MIN_VALUE);
    if (compared) {
      return Long.MIN_VALUE;
    }
    if (onNewTimeline && !saved.isEmpty()) {
      leftBehind.merge(operator, Collections.max(saved), Math::max);
    }
    return assumedAway ? Long.MAX_VALUE : leftBehind.getOrDefault(operator, Long.MIN_VALUE);
  }

  /** Whether a late event may find the watermark of some operator back. */
  public boolean grantsAny() {
    return assumedAway || onNewTimeline || !leftBehind.isEmpty();
  }

  /** Whether the inputs may not show the mistake, so that the operators must be watched for it. */
  boolean untested() {
    return (compared || deployedUnnamed) && !onNewTimeline;
  }

  void exposed(String operator) {
    exposed.add(operator);
  }

  public void report(List<Guard> guards, List<String> unknownToGuards, Hazards hazards) {
    if (!assumedAway && guards.stream().anyMatch(Guard::isUnnamed)) {
      reportUnnamed(guards, hazards);
    }
    // Few seeds have a too-late event just after a deployment, but the guard's answer is certain.
    if (hasTooLateEvents || compared) {
      for (String unknown : unknownToGuards) {
        hazards.notModelled(
            Assumption.NO_TOO_LATE_AFTER_RESTORE,
            "The WatermarkGuard of 0.8.0 forgets its watermark at each deployment, since it cannot tell %s. Upgrade it."
                .formatted(unknown));
      }
    }
    if (hasTooLateEvents) {
      hazards.exercised(Assumption.NO_TOO_LATE_AFTER_RESTORE, "Some events are too late.");
    }
    if (compared) {
      reportExposed(hazards);
    }
  }

  /**
   * A trial in which a window reopens fails. A run may be too short to have one, so it passes only
   * if the job has come through a deployment without judging a record by the lost watermark.
   */
  private void reportUnnamed(List<Guard> guards, Hazards hazards) {
    String what = "the watermark across deployments";
    if (!plansDeployments || !(hasTooLateEvents || compared)) {
      hazards.untested(
          GapKind.NO_TIMELINE.of(
              what,
              "WatermarkGuard guards only failovers until tidemark.guard.timeline has a name"));
      return;
    }
    String cure = GuardCells.howToName(guards.stream().anyMatch(Guard::lacksLateOutput));
    hazards.owed(
        GapKind.UNNAMED_DEPLOYMENT.target(
            what, "no deployment came after a watermark was saved. " + cure, aDeploymentLostOne));
    if (!compared && !exposed.isEmpty()) {
      hazards.owed(
          GapKind.UNNAMED_DEPLOYMENT.target(
              what,
              "the job judges records without it, so a straggler can reopen a window. " + cure,
              false));
    }
  }

  private void reportExposed(Hazards hazards) {
    String cure =
        cells.contains(GuardCells.UNNAMED)
            ? " " + GuardCells.howToName(cells.contains(GuardCells.UNNAMED_WITHOUT_LATE_OUTPUT))
            : "";
    for (String operator : exposed) {
      hazards.notModelled(
          Assumption.NO_TOO_LATE_AFTER_RESTORE,
          "After a restore, operator \"%s\" judges records by a watermark that it has lost, and a comparison has no late event to show the harm.%s"
              .formatted(operator, cure));
    }
  }
}
