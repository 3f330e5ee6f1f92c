package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.LengthsRun.input;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.dist.flink.jobs.LengthsJob;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Watermarks neither blame nor excuse a job whose rows do not depend on them. */
class NoEventTimeIT {
  private static final String NONE = "no-watermarks=true";

  /** It counts equal amounts once. */
  private static final String BATCHED =
      """
      package com.example.cards;

      import org.apache.flink.table.api.EnvironmentSettings;
      import org.apache.flink.table.api.TableEnvironment;

      public final class BatchedJob {
        public static void main(String[] arguments) throws Exception {
          TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
          tables.getConfig().set("table.exec.mini-batch.enabled", "true");
          tables.getConfig().set("table.exec.mini-batch.allow-latency", "2 s");
          tables.getConfig().set("table.exec.mini-batch.size", "100");
          SqlJob.run(SqlJob.read("tables.sql").replaceAll(",[^,]+WATERMARK FOR .*", ""), tables)
              .addInsertSql("INSERT INTO tiers SELECT 1, COUNT(*), SUM(DISTINCT cents) FROM payments")
              .execute();
        }
      }
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void itPassesWhetherOrNotTheSpecHasARule(boolean asAStage, boolean stated) throws Exception {
    underAModel(LengthsJob.Totals.class, asAStage, stated).with(NONE).assertPasses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseModelHasTimersMustHaveWatermarks(boolean asAStage) throws Exception {
    underAModel(LengthsJob.DailyTotals.class, asAStage, true)
        .with(NONE)
        .assertFailsWith(FindingKind.BAD_WATERMARK, "");
    assertAsksForARule(underAModel(LengthsJob.DailyTotals.class, asAStage, false).with(NONE));
  }

  @Test
  void aJobThatHasEventTimeNeedsARule() throws Exception {
    String compared = "inputs: {%s}, compare: fault-free, outputs: {sum: {}}";
    String windowed =
        "inputs: {%s}, stages: {sum: {window: {tumbling: 1m, late: dropped}}}, outputs: {sum: {from: sum}}";

    assertAsksForARule(
        new LengthsRun(folder, compared.formatted(input("events", false)))
            .with("step=window", "length=PT1M"));
    assertThatThrownBy(new LengthsRun(folder, windowed.formatted(input("events", false)))::with)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("'watermarks' is missing");
  }

  /** The job sends watermarks that nothing reads, and the repeats are behind them. */
  @ParameterizedTest
  @ValueSource(strings = {"5s", "10m"})
  void lateEventsExcuseNoneOfItsRows(String disorder) throws Exception {
    String query = "SELECT `key`, amount FROM (SELECT DISTINCT `key`, amount, `count` FROM events)";
    LengthsRun run =
        new LengthsRun(
            folder, LengthsRun.underAQuery(query, input("events", true).replace("5s", disorder)));
    String[] repeats = {
      "workload.inputs.events.resent=20%", "workload.inputs.events.resent-within=1h", "step=first"
    };

    run.with(repeats[0], repeats[1], repeats[2], "length=P1D", "assume.harmless-expiry=[seen]")
        .assertPasses();
    run.with(repeats[0], repeats[1], repeats[2], "length=PT5M")
        .assertFailsWith(FindingKind.DUPLICATE, "");
  }

  @Test
  void norDoesTheClockThatEndsMiniBatches() throws Exception {
    TableJobs.compile(folder, "BatchedJob", BATCHED);
    LoadedSpec spec =
        SpecFile.load(
            Examples.file("flink-sql", "compare.yaml"),
            List.of(
                "pipeline.entry-point=com.example.cards.BatchedJob",
                "pipeline.jars=['%s', target/flink-sql.jar, target/kafka-for-2.3.jar]"
                    .formatted(folder.resolve("job.jar")),
                "workload.events=600",
                "contract.outputs.tiers.query=SELECT 1 AS tier, COUNT(*) AS cards, SUM(cents) AS cents FROM payments"));
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      new TimeRun(List.of(harness.run(1, new Progress())))
          .assertFailsWith(FindingKind.WRONG_TOTAL, "");
    }
  }

  private LengthsRun underAModel(Class<?> model, boolean asAStage, boolean stated) {
    return new LengthsRun(folder, LengthsRun.underAModel(model, asAStage, stated));
  }

  private static void assertAsksForARule(TimeRun run) {
    assertThat(run.verdicts())
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
              assertThat(verdict.reason()).contains("Add 'watermarks' to contract.inputs.events");
            });
  }
}
