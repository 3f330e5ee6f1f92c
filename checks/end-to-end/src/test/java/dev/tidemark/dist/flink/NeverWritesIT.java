package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.TimeJob;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose rows are right, but come only because a trial's input ends. */
class NeverWritesIT {
  private static final String CALM = "faults.search=none";
  private static final String PLAIN = "workload.edges=never";
  private static final String NO_IDLENESS = "contract.inputs.events.watermarks.idleness=0";
  private static final String AFTER_SOURCE =
      "contract.inputs.events.watermarks.per-partition=false";
  private static final String STOOD_STILL = "Event time stood still";

  private static final String INPUT =
      "{key: key, time: time, fields: {amount: long 1..50}, watermarks: 5s}";

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void aWatermarkThatNeverMovesFailsUnderEveryContract(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 1, "marks=frozen", CALM, PLAIN)
        .assertFailsWith(FindingKind.BAD_WATERMARK, "");
  }

  @ParameterizedTest
  @EnumSource
  void soDoesAnAssignerWithASubtaskThatGetsNoRecords(Basis basis) throws Exception {
    TimeRun.of(
            folder,
            basis,
            1,
            "assigned=starved",
            "marks=never-idle",
            NO_IDLENESS,
            AFTER_SOURCE,
            CALM,
            PLAIN)
        .assertFailsWith(FindingKind.BAD_WATERMARK, STOOD_STILL);
  }

  @Test
  void withIdlenessThatAssignerPasses() throws Exception {
    TimeRun.of(folder, Basis.WINDOW, 4, "assigned=starved", AFTER_SOURCE).assertPasses();
  }

  @Test
  void withFewRecordsItOnlyKeepsTheRunFromPassing() throws Exception {
    TimeRun run =
        TimeRun.of(
            folder,
            Basis.WINDOW,
            12,
            "assigned=starved",
            "marks=never-idle",
            NO_IDLENESS,
            AFTER_SOURCE,
            "assume.no-spare-readers=true",
            "workload.events=400");
    run.assertEachTrialPasses();
    assertThat(run.shortfall()).contains("event time at", "it stood still");
  }

  @Test
  void aSpareReaderIsRefusedIfOnlyTheContractHasIdleness() throws Exception {
    String onePartition = "workload.inputs.events.partitions=1";
    assertThatThrownBy(() -> TimeRun.of(folder, Basis.WINDOW, 1, "marks=never-idle", onePartition))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("the job has no idleness timeout");
    TimeRun.of(folder, Basis.QUERY, 1, "marks=never-idle", onePartition, CALM)
        .assertFailsWith(FindingKind.BAD_WATERMARK, STOOD_STILL);
    TimeRun.of(folder, Basis.WINDOW, 2, onePartition).assertPasses();
  }

  /**
   * Kafka deals "events" to reader 3 of four and on, and each other topic from where its name says.
   */
  @Test
  void readersAreDealtPartitionsByTheirTopicsNames() throws Exception {
    assertThatThrownBy(() -> withSecondTopic("debit"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("1 of them with none");
    withSecondTopic("others").assertEachTrialPasses();
  }

  private TimeRun withSecondTopic(String topic) throws Exception {
    return TimeRun.of(
        folder,
        Basis.COMPARE,
        1,
        "topics=events," + topic,
        "marks=never-idle",
        CALM,
        "pipeline.parallelism=4",
        "contract.inputs={events: %s, %s: %s}".formatted(INPUT, topic, INPUT),
        "workload.inputs={events: {partitions: 2}, %s: {partitions: 2, share: 50%%}}"
            .formatted(topic));
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty-partition", "idle-partition"})
  void silenceAddsUpOverCheckpoints(String edge) throws Exception {
    String timeout = "contract.inputs.events.watermarks.idleness=10m";
    String silence = "workload.edges." + edge + "=always";
    TimeRun.of(folder, Basis.WINDOW, 3, "marks=never-idle", timeout, PLAIN, silence, CALM)
        .assertFailsWith(FindingKind.BAD_WATERMARK, "stale");
    TimeRun.of(folder, Basis.WINDOW, 3, "marks=PT10M", timeout, PLAIN, silence).assertPasses();
  }

  @Test
  void aMissingTimeoutThatNoTrialOutlastsIsRefused() {
    assertThatThrownBy(
            () ->
                TimeRun.of(
                    folder,
                    Basis.WINDOW,
                    1,
                    "marks=never-idle",
                    "contract.inputs.events.watermarks.idleness=3h"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("its watermark strategy has none");
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "COMPARE"})
  void preloadedRulesMustNotHoldEventTimeBack(Basis basis) throws Exception {
    withRules(basis, "never-idle").assertFailsWith(FindingKind.BAD_WATERMARK, STOOD_STILL);
    withRules(basis, "PT10S").assertPasses();
  }

  private TimeRun withRules(Basis basis, String idleness) throws Exception {
    return TimeRun.of(
        folder,
        basis,
        1,
        "rules=" + idleness,
        "marks=never-idle",
        CALM,
        PLAIN,
        "contract.inputs={events: %s, rules: {time: time, fields: {rate: long}, watermarks: 5s}}"
            .formatted(INPUT),
        "workload.inputs={rules: {share: 2%, preloaded: true}}");
  }

  @Test
  void aTimerThatIsHoursLaterThanTheModelsFails() throws Exception {
    TimeRun.of(folder, Basis.MODEL, 1, "fires-after=PT16H", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "only because its input ends");
    TimeRun.of(folder, Basis.MODEL, 4, "fires-after=PT1M").assertPasses();
  }

  @Test
  void soDoesOneThatIsHoursLaterThanAStagesModel() throws Exception {
    modelledStage("PT16H").assertFailsWith(FindingKind.STALLED_RESULT, "got to sum only because");
    modelledStage("PT1M").assertPasses();
  }

  private TimeRun modelledStage(String firesAfter) throws Exception {
    return TimeRun.ofModelStage(folder, TimeJob.StageModel.class, 2, "fires-after=" + firesAfter);
  }

  @Test
  void soDoesOneThatIsHoursLaterThanTheQuerysWindows() throws Exception {
    TimeRun.of(folder, Basis.QUERY, 1, "fires-after=PT16H", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "Rows that the query gave");
    TimeRun.of(folder, Basis.QUERY, 3, "fires-after=PT1M").assertPasses();
  }

  @ParameterizedTest
  @EnumSource(names = {"STAGES", "QUERY"})
  void soDoesOneThatHoldsAWindowsRows(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 1, "then=delay/PT16H", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "further ahead than a trial is long");
    TimeRun.of(
            folder,
            basis,
            2,
            "then=delay/PT1H",
            "contract.outputs.results.max-delay=1h",
            CALM,
            PLAIN)
        .assertPasses();
    TimeRun.of(folder, basis, 1, "then=delay/PT1H", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "max-delay");
    TimeRun.of(folder, basis, 2, "then=heartbeat/P1D", "assume.harmless-expiry=[KeyedProcess]")
        .assertPasses();
  }

  /** The contract is the same whether or not the wait is meant, and so is every trial. */
  @Test
  void aComparisonCannotTellSuchAWaitFromOneThatIsMeant() throws Exception {
    assertThat(TimeRun.of(folder, Basis.COMPARE, 3, "fires-after=PT16H").shortfall())
        .contains("only because a trial's input ends");
    TimeRun.of(folder, Basis.COMPARE, 3, "fires-after=PT1M").assertPasses();
    TimeRun.of(folder, Basis.COMPARE, 2, "fires-after=PT16H", "workload.span=2d", CALM, PLAIN)
        .assertPasses();
  }

  @ParameterizedTest
  @EnumSource(names = {"QUERY", "COMPARE"})
  void aWatermarkThatIsHoursBehindTheContractsFails(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 1, "marks=lagging", CALM, PLAIN)
        .assertFailsWith(FindingKind.BAD_WATERMARK, "over half a trial behind");
    String meant = "contract.inputs.events.watermarks.disorder=5h";
    TimeRun.of(folder, basis, 1, "marks=lagging", meant, CALM, PLAIN).assertEachTrialPasses();
  }

  @Test
  void withFewCheckpointsToShowItSuchAWatermarkKeepsTheRunFromPassing() throws Exception {
    String likeAZone = "contract.inputs.events.watermarks.disorder=0";
    assertThat(
            TimeRun.of(
                    folder,
                    Basis.COMPARE,
                    1,
                    "marks=lagging",
                    likeAZone,
                    "faults.checkpoints=4",
                    CALM)
                .shortfall())
        .contains("only because a trial's input ends");
    TimeRun.of(folder, Basis.COMPARE, 1, "marks=lagging", "faults.checkpoints=4", CALM)
        .assertFailsWith(FindingKind.BAD_WATERMARK, "Every watermark of 'events'");
  }

  @Test
  void aLongWindowDoesNotExcuseAnotherOutputsTimer() throws Exception {
    assertThat(besideAWeeklyWindow("PT16H").shortfall()).contains("output results");
    // A comparison with no faults proves nothing of any rows, but neither output is missed.
    assertThat(besideAWeeklyWindow("PT1M").shortfall().lines())
        .filteredOn(line -> line.contains("output"))
        .singleElement()
        .asString()
        .contains("every output: nothing was proved of any");
  }

  private TimeRun besideAWeeklyWindow(String firesAfter) throws Exception {
    return TimeRun.of(
        folder,
        Basis.COMPARE,
        1,
        "fires-after=" + firesAfter,
        "weekly=yes",
        "contract.outputs.weeks={}",
        CALM,
        PLAIN);
  }

  @Test
  void aWindowOfFlinksThatIsLongerThanTheTrialPasses() throws Exception {
    TimeRun.of(folder, Basis.COMPARE, 2, "size=P7D", CALM).assertPasses();
  }

  @Test
  void aJobWhoseInputEndsMayWriteOnlyThen() throws Exception {
    TimeRun.of(
            folder,
            Basis.QUERY,
            2,
            "marks=frozen",
            "start=bounded",
            "pipeline.bounded=[events]",
            "assume.bounded-sources-end=true")
        .assertPasses();
  }
}
