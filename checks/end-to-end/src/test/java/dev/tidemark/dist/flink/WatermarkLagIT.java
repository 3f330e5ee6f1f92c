package dev.tidemark.dist.flink;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.LagJob;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A comparison tells a watermark that waits too long from timestamps that are shifted. */
class WatermarkLagIT {
  private static final String CALM = "faults.search=none";
  private static final String PLAIN = "workload.edges=never";
  private static final String SQL =
      """
      pipeline.options.sql=CREATE TABLE shifted (
        paid_at AS TO_TIMESTAMP_LTZ(ts + %d, 3), WATERMARK FOR paid_at AS paid_at - INTERVAL '%s' MINUTE TO SECOND)
      LIKE payments (EXCLUDING ALL INCLUDING OPTIONS);
      INSERT INTO spend SELECT card, window_start, COUNT(*), SUM(cents)
      FROM TABLE(TUMBLE((SELECT * FROM shifted WHERE cents > 2500), DESCRIPTOR(paid_at), INTERVAL '1' MINUTE))
      GROUP BY card, window_start, window_end""";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "QUERY, in-source, PT0S, PT30M5S",
    "QUERY, in-source, PT-5M, PT30S",
    "COMPARE, in-source, PT-5H, PT30M5S",
    "COMPARE, in-source, PT5H45M, PT10S",
    "COMPARE, behind-filter, PT-5M, PT10S",
    "COMPARE, after-key-by, PT-5M, PT10S"
  })
  void aWaitFailsAndAShiftPasses(Basis basis, String assigned, String shift, String tooLong)
      throws Exception {
    job(basis, assigned, shift, "PT5S").assertPasses();
    assertLags(job(basis, assigned, shift, tooLong));
  }

  /** The filter has the same operator as the time's column. */
  @ParameterizedTest
  @CsvSource({
    "2.3, 0, 30:05, true",
    "2.3, -300000, 0:30, false",
    "1.20, 0, 30:05, false",
    "1.20, -300000, 0:30, true"
  })
  void likewiseInSql(String host, long shiftMillis, String tooLong, boolean chained) {
    sql(host, shiftMillis, "0:05", chained).assertPasses();
    assertLags(sql(host, shiftMillis, tooLong, chained));
  }

  /** Both generators heed only some events. The first job's least lag is the longer. */
  @Test
  void aShortWaitFailsThoughTheLagVaries() throws Exception {
    String job = "pipeline.entry-point=" + LagJob.class.getName();
    TimeRun.of(folder, Basis.QUERY, 1, job, "heeds-from=49", CALM, PLAIN).assertPasses();
    assertLags(
        TimeRun.of(folder, Basis.QUERY, 1, job, "heeds-from=46", "waits=PT30S", CALM, PLAIN));
  }

  @Test
  void theClockThatEndsAnotherBranchsMiniBatchesIsNoWatermarkOfTheSource() throws Exception {
    Files.writeString(
        folder.resolve("job.sql"),
        """
        SET 'execution.checkpointing.interval' = '10 s';
        SET 'table.exec.source.idle-timeout' = '1 min';
        SET 'table.exec.mini-batch.enabled' = 'true';
        SET 'table.exec.mini-batch.allow-latency' = '5 s';
        SET 'table.exec.mini-batch.size' = '1000';
        CREATE TABLE pay (card STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
        WITH ('connector' = 'kafka', 'topic' = 'pay', %1$s, 'scan.startup.mode' = 'earliest-offset',
          'properties.isolation.level' = 'read_committed');
        CREATE TABLE minutes (card STRING, closes TIMESTAMP(3), n BIGINT)
        WITH ('connector' = 'kafka', 'topic' = 'minutes', %1$s);
        CREATE TABLE counts (card STRING PRIMARY KEY NOT ENFORCED, n BIGINT)
        WITH ('connector' = 'upsert-kafka', 'topic' = 'counts', %1$s, 'key.format' = 'json');
        EXECUTE STATEMENT SET BEGIN
        INSERT INTO minutes SELECT card, window_end, COUNT(*)
        FROM TABLE(TUMBLE(TABLE pay, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY card, window_start, window_end;
        INSERT INTO counts SELECT card, COUNT(*) FROM pay GROUP BY card;
        END;
        """
            .formatted("'properties.bootstrap.servers' = 'k:9092', 'value.format' = 'json'"));
    String spec =
        """
        pipeline: {sql: job.sql, flink-version: '2.3'}
        assume: {script-tables: true}
        workload: {events: 1500, keys: 10, span: 1h}
        contract: {inputs: {pay: {key: card, time: ts}}}
        """;

    TimeRun.of(folder, spec, LongStream.of(0), CALM, PLAIN).assertEachTrialPasses();
  }

  private static void assertLags(TimeRun run) {
    run.assertFailsWith(FindingKind.BAD_WATERMARK, "Every watermark of");
  }

  private TimeRun job(Basis basis, String assigned, String shift, String waits) throws Exception {
    return TimeRun.of(
        folder,
        basis,
        1,
        "pipeline.entry-point=" + LagJob.class.getName(),
        "assigned=" + assigned,
        "shift=" + shift,
        "waits=" + waits,
        // Rows with shifted times are stamped further ahead than Kafka 4 takes by default.
        "assume.settings=["
            + (Duration.parse(shift).toHours() > 0 ? "message.timestamp.after.max.ms" : "")
            + "]",
        "contract.inputs.events.watermarks.per-partition=" + assigned.equals("in-source"),
        CALM,
        PLAIN);
  }

  private static TimeRun sql(String host, long shiftMillis, String waits, boolean chained) {
    LoadedSpec spec =
        SpecFile.load(
            Examples.file("flink-sql", "compare.yaml"),
            List.of(
                "pipeline.jars=[target/flink-sql.jar, target/*-for-" + host + ".jar]",
                "pipeline.configuration.pipeline.operator-chaining.enabled=" + chained,
                SQL.formatted(shiftMillis, waits).replace('\n', ' '),
                "contract.outputs={spend: {}}",
                "workload={events: 1500, keys: 5}",
                CALM,
                PLAIN));
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      return new TimeRun(Examples.verdicts(harness, 0).toList());
    }
  }
}
