package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A script reads what it would in production, and gets the values that tell it from its query. */
@SuppressWarnings("NullAway.Init")
class SqlInputsIT {
  private static final String SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '30 s';
      CREATE TABLE pay (id BIGINT, status STRING, d DOUBLE, n INT, due DATE, fee DECIMAL(6, 2)) WITH (%1$s, 'topic' = 'pay',
        'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = %2$s);
      CREATE TABLE o (v STRING) WITH (%1$s, 'topic' = 'o', 'sink.delivery-guarantee' = 'exactly-once',
        'sink.transactional-id-prefix' = 'o-tx', 'properties.transaction.timeout.ms' = '900000');
      INSERT INTO o %3$s
      """;
  private static final String KAFKA =
      "'connector' = 'kafka', 'properties.bootstrap.servers' = 'kafka:9092', 'format' = 'json'";
  private static final String ALL = "SELECT CAST(id AS STRING) AS v FROM pay";
  private static final String RECORDED = "workload.inputs.pay.recorded=pay.jsonl";
  private static final long FIRST_MILLIS = 1_700_000_000_000L;

  @TempDir Path folder;
  private String start = "'earliest-offset'";

  @Test
  void aStartingTimeWithinARecordingSkipsWhatKafkaWould() throws IOException {
    record();
    start = "'timestamp', 'scan.startup.timestamp-millis' = '" + (FIRST_MILLIS + 100_000) + "'";
    require(Outcome.FAIL, ALL, ALL, RECORDED);
    require(Outcome.PASS, ALL, ALL + " WHERE id >= 100", RECORDED);
  }

  @Test
  void draftedValuesAreAlsoSpelledAsTheQueryAllows() throws IOException {
    String right = ALL + " WHERE UPPER(TRIM(status)) = 'PAID'";
    String drafted = "contract.inputs.pay.fields.status=[PAID, other]";
    require(Outcome.FAIL, right.replace("UPPER", ""), right, drafted);
    require(Outcome.FAIL, right.replace("TRIM", "RTRIM"), right, drafted);
    require(Outcome.PASS, right, right, drafted);
  }

  @Test
  void aScriptThatLosesASignOrADayFails() throws IOException {
    String right =
        "SELECT CAST(ABS(n) AS STRING) AS v FROM pay WHERE due >= DATE '2024-03-01' AND fee >= 0";
    require(Outcome.FAIL, right.replace("ABS", ""), right);
    require(Outcome.FAIL, right.replace("due >=", "due >"), right);
    require(Outcome.FAIL, right.replace(" AND fee >= 0", ""), right);
    require(Outcome.PASS, right, right);
  }

  @Test
  void aQuerySeesTheSignOfARecordedZero() throws IOException {
    record();
    String spelled = "SELECT CAST(e AS STRING) AS v FROM (SELECT d * 2 AS e FROM pay)";
    require(Outcome.PASS, spelled, spelled, RECORDED);
    require(Outcome.FAIL, spelled.replace("d * 2", "ABS(d)"), spelled, RECORDED);
    String joined =
        "SELECT CAST(a.id AS STRING) AS v FROM pay a JOIN pay b ON a.d = b.d WHERE b.id = 1";
    require(Outcome.PASS, joined, joined, RECORDED);
    require(Outcome.PASS, ALL + " WHERE d >= 0", ALL + " WHERE d >= 0", RECORDED);
  }

  @Test
  void aTextsFormatMayBeReliedOnBehindAFilterThatDropsTheFirstRecord() throws IOException {
    record();
    String parsed =
        "SELECT CAST(CAST(REPLACE(status, 'NEW', '1') AS INT) AS STRING) AS v FROM pay WHERE n > 50";
    require(Outcome.PASS, parsed, parsed, RECORDED);
  }

  private void record() throws IOException {
    String line =
        "{\"partition\": %d, \"ts\": %d, \"payload\": {\"id\": %d, \"status\": \"NEW\", \"d\": %4$s, \"n\": %3$d, \"due\": \"2023-11-14\", \"fee\": 1}}";
    Files.write(
        folder.resolve("pay.jsonl"),
        IntStream.range(0, 200)
            .mapToObj(
                id ->
                    line.formatted(
                        id % 2, FIRST_MILLIS + id * 1_000L, id, id % 3 == 0 ? "0.0" : "-0.0"))
            .toList());
  }

  private void require(Outcome outcome, String select, String query, String... sets)
      throws IOException {
    Files.writeString(folder.resolve("job.sql"), SCRIPT.formatted(KAFKA, start, select));
    String yaml =
        """
        pipeline: {sql: job.sql}
        workload: {events: 1_000, keys: 20}
        contract: {inputs: {pay: {key: id}}, outputs: {o: {query: "%s"}}}
        """;
    Path file = Files.writeString(folder.resolve("tidemark.yaml"), yaml.formatted(query));
    LoadedSpec spec = Scripts.loadTrusting(file, sets);
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      Verdict verdict = Examples.verdicts(harness, 1).findFirst().orElseThrow();
      assertThat(verdict.outcome())
          .as("%s: %s %s", select, verdict.reason(), verdict.findings())
          .isEqualTo(outcome);
    }
  }
}
