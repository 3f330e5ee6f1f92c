package dev.tidemark.dist.flink;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.TimeJob;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Right jobs that wait for a timer or a later checkpoint, which production always gives them. */
class GentleEndIT {
  private static final String CALM = "faults.search=none";
  private static final String SMALL = "workload.events=500";
  private static final String REFUSAL =
      "faults.pinned=[{kind: call-refused, point: end-of-input, role: sink}]";

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void rowsThatWaitForATimerAfterTheWindowComeOut(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 3, "then=hold/PT5S,hold/PT30S", SMALL).assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PT15M", "PT1H"})
  void aLongHoldIsNoStall(String hold) throws Exception {
    TimeRun.of(folder, Basis.WINDOW, 3, "then=hold/" + hold, SMALL).assertPasses();
  }

  @ParameterizedTest
  @EnumSource
  void aPeriodicEventTimeTimerComesToAnEnd(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 2, "then=heartbeat/PT10M", SMALL).assertPasses();
  }

  @Test
  void aModelsPeriodicTimerEndsWithTheJobs() throws Exception {
    TimeRun.of(
            folder,
            Basis.MODEL,
            3,
            "reports=yes",
            SMALL,
            "contract.model.class=" + TimeJob.Reports.class.getName())
        .assertPasses();
    TimeRun.ofModelStage(folder, TimeJob.StageReports.class, 3, "reports=yes", SMALL)
        .assertPasses();
  }

  @Test
  void alsoThatOfAnEventWhichIsStampedFarAhead() throws Exception {
    String far = "workload.edges.far-ahead=always";
    String model = "contract.model.class=" + TimeJob.Reports.class.getName();
    TimeRun.of(folder, Basis.MODEL, 2, "reports=yes", SMALL, far, model).assertPasses();
    TimeRun.ofModelStage(folder, TimeJob.StageReports.class, 2, "reports=yes", SMALL, far)
        .assertPasses();
  }

  @Test
  void aJobThatDropsItsPeriodicTimerLosesTheModelsRows() throws Exception {
    String model = "contract.model.class=" + TimeJob.Reports.class.getName();
    TimeRun.of(folder, Basis.MODEL, 1, "reports=once", SMALL, CALM, model)
        .assertFailsWith(FindingKind.LOST, "");
    TimeRun stage =
        TimeRun.ofModelStage(folder, TimeJob.StageReports.class, 1, "reports=once", SMALL, CALM);
    stage.assertFailsWith(FindingKind.LOST, "fewer records than its model");
  }

  @Test
  void aFixedRateTimerIsToldWhenItWasDue() throws Exception {
    String pause =
        "faults.pinned=[{kind: pause, point: before-snapshot, role: window, checkpoint: 3}]";
    TimeRun.of(folder, Basis.WINDOW, 3, "then=slots/PT1S", SMALL, CALM, pause).assertPasses();
  }

  @ParameterizedTest
  @EnumSource
  void aRefusedCommitMayWaitForTheNextCheckpoint(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 3, "commits=later", SMALL, CALM, REFUSAL).assertPasses();
  }

  @Test
  void oneThatIsForgottenIsStillLost() throws Exception {
    TimeRun.of(folder, Basis.WINDOW, 4, "commits=never", SMALL, CALM, REFUSAL)
        .assertFailsWith(FindingKind.LOST, "");
  }

  @Test
  void aBackfillMustNotSwallowTheFailureOfItsLastCommit() throws Exception {
    backfill("jdbc-swallows").assertFailsWith(FindingKind.LOST, "");
    backfill("jdbc-throws").assertEachTrialPasses();
  }

  private TimeRun backfill(String sink) throws Exception {
    return TimeRun.of(
        folder,
        Basis.WINDOW,
        6,
        "commits=" + sink,
        "start=bounded",
        "pipeline.bounded=[events]",
        "assume.bounded-sources-end=true",
        SMALL,
        CALM,
        REFUSAL,
        "pipeline.tables.results=CREATE TABLE results (card text, start bigint, amount bigint)",
        "contract.outputs.results.guarantee=at-least-once",
        "contract.outputs.results.fields.card=key",
        "contract.outputs.results.fields.key=ignored");
  }
}
