package dev.tidemark.dist.flink;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.Embargo;
import dev.tidemark.dist.flink.jobs.LagJob;
import dev.tidemark.dist.flink.jobs.TriggerJob;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A row that is repeated, early or late fails, however the job is chained and under any contract.
 */
class AnyShapeIT {
  private static final String CALM = "faults.search=none";
  private static final String PLAIN = "workload.edges=never";
  private static final String JOB = "pipeline.entry-point=" + TriggerJob.class.getName();
  private static final String MAX_DELAY = "contract.outputs.results.max-delay=";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"chained", "shuffled", "assigned"})
  void aFinalTotalThatFiresAgainFails(String then) throws Exception {
    trigger("any-timer", true, then, CALM).assertFailsWith(FindingKind.DUPLICATE, "fired twice");
    trigger("prompt", true, then, PLAIN).assertEachTrialPasses();
  }

  @ParameterizedTest
  @CsvSource({"chained, false", "chained, true", "shuffled, false", "assigned, true"})
  void aTriggerThatWaitsFails_andOneThatRoundsOrCombinesPasses(String then, boolean early)
      throws Exception {
    for (String habit : List.of("no-timer", "no-updates", "waits")) {
      trigger(habit, early, then, CALM).assertFailsWith(FindingKind.STALLED_RESULT, "its trigger");
    }
    trigger("waits", early, then, MAX_DELAY + "20s").assertEachTrialPasses();
    trigger("rounds", early, then, PLAIN).assertEachTrialPasses();
    trigger("combines", early, then, PLAIN).assertEachTrialPasses();
  }

  @ParameterizedTest
  @EnumSource
  void aSlowWatermarkFails(Basis basis) throws Exception {
    String job = "pipeline.entry-point=" + LagJob.class.getName();
    for (String assigned : List.of("in-source", "after-key-by")) {
      String place = "assigned=" + assigned;
      String rule =
          "contract.inputs.events.watermarks.per-partition=" + assigned.equals("in-source");
      TimeRun.of(folder, basis, 1, job, place, rule, "waits=PT20S", CALM, PLAIN)
          .assertFailsWith(FindingKind.BAD_WATERMARK, "Every watermark of");
      TimeRun.of(folder, basis, 1, job, place, rule, CALM, PLAIN).assertEachTrialPasses();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES", "MODEL", "QUERY"})
  void anUnevenHoldOfEveryRowFails_unlessItIsStated(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 1, JOB, "then=held", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "max-delay");
    TimeRun.of(folder, basis, 1, JOB, "then=held", MAX_DELAY + "4m").assertEachTrialPasses();
  }

  @Test
  void aRowThatDoesNotWaitForItsModelsTimerFails() throws Exception {
    String model = "contract.model.class=" + Embargo.class.getName();
    for (String then : List.of("then=", "then=delay/PT14M")) {
      TimeRun.of(folder, Basis.MODEL, 1, model, then, CALM, PLAIN)
          .assertFailsWith(FindingKind.EARLY_RESULT, "timer of the model");
    }
    TimeRun.of(folder, Basis.MODEL, 3, model, "fires-after=PT16M").assertEachTrialPasses();
  }

  private TimeRun trigger(String habit, boolean early, String then, String setting)
      throws Exception {
    return TimeRun.of(
        folder,
        Basis.STAGES,
        1,
        JOB,
        "habit=" + habit,
        "early=" + early,
        "then=" + then,
        "lateness=PT30M",
        "contract.stages.sum.window.lateness=30m",
        "contract.stages.sum.window.early=" + early,
        setting);
  }
}
