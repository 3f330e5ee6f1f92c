package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.dist.flink.jobs.ExcusesJob;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mistakes of time that other contracts fail must fail under a query too. */
class ExcusesIT {
  private static final String JOB = "pipeline.entry-point=" + ExcusesJob.class.getName();
  private static final String COPIES = "SELECT `key`, amount FROM events";
  private static final String SUMS =
      "SELECT `key`, SUM(amount) AS amount FROM TABLE(%s, DESCRIPTOR(`time`), INTERVAL '1' MINUTE)) GROUP BY `key`, window_start, window_end";
  private static final String FIRSTS =
      "SELECT `key`, amount FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY `count` ORDER BY `time`) AS n FROM events) WHERE n = 1";

  @TempDir Path folder;

  @Test
  void lateEventsExcuseAnUnkeyedFunctionOnlyIfItAsksForItsWatermark() throws Exception {
    String late = "workload.inputs.events={resent: 20%, resent-within: 1h}";

    run(COPIES, late).assertEachTrialPasses();
    run(COPIES, late, "step=drops-small").assertFailsWith(FindingKind.LOST, "");
    assertThat(run(COPIES, late, "step=drops-late").verdicts())
        .allMatch(each -> each.outcome() == Outcome.INCONCLUSIVE);
  }

  @ParameterizedTest
  @CsvSource({"5s, PT5S", "10m, PT10M"})
  void aShorterBoundOnDisorderFails_whetherOrNotAnEventFallsIntoTheGap(
      String disorder, String bound) throws Exception {
    String sums = SUMS.formatted("TUMBLE(TABLE events");
    String stated = "contract.inputs.events.watermarks=" + disorder;

    run(sums, stated, "step=window", "bound=" + bound).assertEachTrialPasses();
    run(sums, stated, "step=window", "bound=PT4.9S")
        .assertFailsWith(FindingKind.BAD_WATERMARK, "ran ahead");
  }

  @ParameterizedTest
  @CsvSource({"session", "copy"})
  void heldRowsFailUnderSessionsAndRanks_unlessTheWaitIsStated(String step) throws Exception {
    String query =
        step.equals("copy") ? FIRSTS : SUMS.formatted("SESSION(TABLE events PARTITION BY `key`");
    String held = "then=delay/PT20M";

    run(query, "step=" + step, held).assertFailsWith(FindingKind.STALLED_RESULT, "max-delay");
    run(query, "step=" + step, held, "contract.outputs.sum.max-delay=20m").assertEachTrialPasses();
    run(query, "step=" + step, "then=delay/PT0S").assertEachTrialPasses();
  }

  @Test
  void aQueryThatSaysNothingOfTimeListsThat() throws Exception {
    assertThat(run(COPIES).verdicts().get(0).coverage())
        .anyMatch(cell -> cell.contains("how soon a row is written"));
  }

  @Test
  void aWindowWithAnEvictorIsNotSentToAModel_whichWouldBeRefusedToo() {
    String stage =
        "inputs: {%s}, stages: {sum: {window: {tumbling: 1m, late: dropped}}}, outputs: {sum: {from: sum}}";
    LengthsRun run = new LengthsRun(folder, stage.formatted(LengthsRun.input("events", true)));

    assertThatThrownBy(() -> run.with(JOB, "step=evicting"))
        .hasMessageContaining("values-only")
        .hasMessageNotContaining("'model'");
  }

  private TimeRun run(String query, String... settings) throws Exception {
    return new LengthsRun(folder, LengthsRun.underAQuery(query, LengthsRun.input("events", true)))
        .of(
            LongStream.of(1),
            Stream.concat(Stream.of(JOB), Stream.of(settings)).toArray(String[]::new));
  }
}
