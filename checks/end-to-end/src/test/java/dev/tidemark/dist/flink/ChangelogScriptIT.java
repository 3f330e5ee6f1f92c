package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flink's own formats read the changelogs that a script's tables imply. */
@SuppressWarnings("NullAway.Init")
class ChangelogScriptIT {
  private static final String KAFKA =
      "'properties.bootstrap.servers' = 'k:9092', 'properties.isolation.level' = 'read_committed', 'topic' = '%s', ";
  private static final String LOG =
      KAFKA + "'connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset', ";
  private static final String UPSERT = KAFKA + "'connector' = 'upsert-kafka', ";
  private static final String DEBEZIUM = LOG + "'value.format' = 'debezium-json'";
  private static final String DEDUPLICATED =
      "SET 'table.exec.source.cdc-events-duplicate' = 'true';\n";
  private static final String SINK =
      """
      SET 'execution.checkpointing.interval' = '30 s';
      CREATE TABLE totals (name STRING PRIMARY KEY NOT ENFORCED, cents BIGINT)
      WITH ('connector' = 'upsert-kafka', 'topic' = 'totals', 'properties.bootstrap.servers' = 'k:9092',
        'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'totals',
        'properties.transaction.timeout.ms' = '900000', 'key.format' = 'json', 'value.format' = 'json');
      INSERT INTO totals
      """;

  @TempDir Path folder;

  @Test
  void everyFormatOfRowsAndKeysEndsInTheSameTableAsTheQuerys() throws IOException {
    String apart = "'value.fields-include' = 'EXCEPT_KEY', ";
    List<String> tables =
        List.of(
            "k_id STRING|" + DEBEZIUM + ", 'value.debezium-json.schema-include' = 'true'",
            "k_id INT|"
                + LOG
                + "'format' = 'debezium-avro-confluent', 'debezium-avro-confluent.url' = 'http://registry'",
            "k_id BIGINT|'connector' = 'postgres-cdc'",
            "k_id INT|" + UPSERT + "'key.format' = 'raw', 'value.format' = 'json'",
            "k_id BIGINT|" + UPSERT + apart + "'key.format' = 'raw', 'value.format' = 'json'",
            "k_id STRING|" + UPSERT + apart + "'key.format' = 'csv', 'value.format' = 'json'",
            "k_id INT|" + UPSERT + apart + "'key.format' = 'avro', 'value.format' = 'avro'",
            "k_id STRING|"
                + UPSERT
                + apart
                + "'key.format' = 'avro-confluent', 'key.avro-confluent.url' = 'http://registry', 'key.fields-prefix' = 'k_', 'value.format' = 'json'");
    StringBuilder ddl = new StringBuilder(DEDUPLICATED);
    List<String> parts = new ArrayList<>();
    for (String table : tables) {
      String name = "t" + parts.size();
      ddl.append("CREATE TABLE " + name + " (")
          .append(
              table
                  .formatted(name)
                  .replace("|", " PRIMARY KEY NOT ENFORCED, cents BIGINT, tip INT) WITH ("))
          .append(");\n");
      parts.add(
          "SELECT '%s/' || CAST(k_id AS STRING) AS name, cents + COALESCE(tip, 7) AS cents FROM %<s"
              .formatted(name));
    }
    String query =
        "SELECT name, SUM(cents) AS cents FROM ("
            + String.join(" UNION ALL ", parts)
            + ") GROUP BY name";

    assertPasses(
        verdicts(
            ddl.toString(),
            query,
            "contract.inputs.t1.versions={old: {defaults: {tip: null}}, new: {}}"));
  }

  @Test
  void aForeignKeyFindsItsRowsAndResendsMustNotCount() throws IOException {
    String ddl =
        """
        CREATE TABLE orders (id BIGINT PRIMARY KEY NOT ENFORCED, buyer STRING, cents BIGINT) WITH (%s);
        CREATE TABLE customers (code STRING PRIMARY KEY NOT ENFORCED, city STRING) WITH (%s);
        """
            .formatted(DEBEZIUM.formatted("orders"), DEBEZIUM.formatted("customers"));
    String query =
        "SELECT city AS name, SUM(cents) AS cents FROM orders JOIN customers ON buyer = code GROUP BY city";

    assertPasses(verdicts(DEDUPLICATED + ddl, query));
    assertThat(verdicts(ddl, query)).map(Verdict::outcome).contains(Outcome.FAIL);
  }

  @Test
  void aTemporalJoinSeesEachVersionAtItsTime() throws IOException {
    String ddl =
        """
        SET 'table.exec.source.idle-timeout' = '1 min';
        CREATE TABLE fills (item STRING, qty INT, ts TIMESTAMP_LTZ(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
        WITH ('connector' = 'datagen');
        CREATE TABLE prices (item STRING PRIMARY KEY NOT ENFORCED, cents BIGINT,
          since TIMESTAMP_LTZ(3) METADATA FROM 'op_ts' VIRTUAL, WATERMARK FOR since AS since - INTERVAL '1' SECOND)
        WITH ('connector' = 'mysql-cdc');
        """;
    String query =
        "SELECT f.item AS name, SUM(qty * cents) AS cents FROM fills f JOIN prices FOR SYSTEM_TIME AS OF f.ts AS p ON f.item = p.item GROUP BY f.item";

    assertPasses(verdicts(ddl, query, "workload.inputs.prices.share=30%"));
  }

  /** The setting gives a delete its old row's time, so some totals are wrong all the same. */
  @Test
  void aChangelogsTimeIsReadAfterItIsNormalized() throws IOException {
    String ddl =
        """
        SET 'table.exec.source.idle-timeout' = '1 min';
        CREATE TABLE fills (item STRING, qty INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)
        WITH ('connector' = 'datagen');
        CREATE TABLE prices (item STRING PRIMARY KEY NOT ENFORCED, cents BIGINT,
          since TIMESTAMP(3) METADATA FROM 'value.source.timestamp' VIRTUAL, WATERMARK FOR since AS since - INTERVAL '5' SECOND)
        WITH (%s);
        """
            .formatted(DEBEZIUM.formatted("prices"));
    String query =
        "SELECT f.item AS name, SUM(qty * cents) AS cents FROM fills f JOIN prices FOR SYSTEM_TIME AS OF f.ts AS p ON f.item = p.item GROUP BY f.item";

    assertThat(
            verdicts(
                8,
                DEDUPLICATED + ddl,
                query,
                "workload.span=2h",
                "workload.inputs.prices.share=30%"))
        .flatMap(Verdict::findings)
        .noneMatch(each -> each.kind() == FindingKind.BAD_WATERMARK);
  }

  private static void assertPasses(List<Verdict> verdicts) {
    assertThat(verdicts)
        .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
  }

  private List<Verdict> verdicts(String ddl, String query, String... sets) throws IOException {
    return verdicts(2, ddl, query, sets);
  }

  private List<Verdict> verdicts(int seeds, String ddl, String query, String... sets)
      throws IOException {
    Files.writeString(folder.resolve("job.sql"), ddl + SINK + query);
    String spec =
        """
        pipeline: {sql: job.sql}
        workload: {events: 2_000, keys: 20, span: 10m}
        contract: {outputs: {totals: {query: "%s"}}}
        """
            .formatted(query);
    LoadedSpec loaded =
        Scripts.loadTrusting(Files.writeString(folder.resolve("tidemark.yaml"), spec), sets);
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      return Examples.verdicts(harness, Integer.getInteger("seeds", seeds)).toList();
    }
  }
}
