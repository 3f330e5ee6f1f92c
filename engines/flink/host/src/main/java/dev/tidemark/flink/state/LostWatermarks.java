package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Spec;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one trial does about the watermarks that Flink loses in a restore.
 *
 * <p>Usually nothing: the input has events that are too late, and the oracle sees what becomes of
 * them. A comparison has none, so it notes each operator that could have been given one while it
 * had no watermark. If the spec assumes that none comes then, a late event finds the watermark
 * back, as it would a moment later.
 */
public final class LostWatermarks {
  private final boolean compared;
  private final boolean assumedAway;
  private final boolean hasTooLateEvents;
  private final Set<String> exposed = new TreeSet<>();

  public LostWatermarks(Spec spec) {
    compared = spec.contract().basis() == Contract.Basis.FAULT_FREE;
    assumedAway = spec.assume().has(Assumption.NO_TOO_LATE_AFTER_RESTORE);
    hasTooLateEvents = spec.workload().inputs().values().stream().anyMatch(in -> in.tooLate() > 0);
  }

  boolean assumedAway() {
    return assumedAway && !compared;
  }

  /** Whether no input could show the mistake, so that the operators must be watched for it. */
  boolean untested() {
    return compared;
  }

  void exposed(String operator) {
    exposed.add(operator);
  }

  public void report(List<String> unknownToGuards, Hazards hazards) {
    // Few seeds have a too-late event just after a deployment, but the guard's answer is certain.
    if (hasTooLateEvents || compared) {
      for (String unknown : unknownToGuards) {
        hazards.notModelled(
            Assumption.NO_TOO_LATE_AFTER_RESTORE,
            "WatermarkGuard forgets its watermark at each deployment, since it cannot tell %s."
                .formatted(unknown));
      }
    }
    if (hasTooLateEvents) {
      hazards.exercised(Assumption.NO_TOO_LATE_AFTER_RESTORE, "Some events are too late.");
    }
    for (String operator : exposed) {
      hazards.notModelled(
          Assumption.NO_TOO_LATE_AFTER_RESTORE,
          "After a restore, operator \"%s\" judges records by a watermark that it has lost, and a comparison has no late event to show the harm."
              .formatted(operator));
    }
  }
}
