package dev.tidemark.generator.scripts;

import static dev.tidemark.generator.scripts.ChangelogScript.oneOf;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Draws a script that looks up each payment's shop, and writes files or totals. */
public final class TableScript {
  private static final String SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '30 s';
      SET 'table.exec.state.ttl' = '30 d';
      CREATE TABLE payments (card STRING, shop %s, cents BIGINT, p AS PROCTIME()) WITH ('connector' = 'datagen');
      CREATE TABLE shops (id %<s, city STRING, fee DECIMAL(4, 2)) WITH ('connector' = 'hbase-2.2');
      CREATE TABLE results (card STRING, city STRING, amount DECIMAL(30, 2)%s;
      %s;
      """;
  private static final String FILES =
      ") %s WITH ('connector' = 'filesystem', 'path' = 's3://lake/results', 'format' = '%s')";
  private static final String UPSERTS =
      """
      , PRIMARY KEY (card) NOT ENFORCED)
      WITH ('connector' = 'upsert-kafka', 'topic' = 'results', 'properties.bootstrap.servers' = 'k:9092', 'key.format' = 'json', 'value.format' = 'json',
        'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'results', 'properties.transaction.timeout.ms' = '900000')
      """;
  private static final String JOIN =
      " FROM payments LEFT JOIN shops FOR SYSTEM_TIME AS OF payments.p AS s ON shop = s.id";
  private static final String SPEC =
      """
      pipeline: {sql: right.sql, flink-version: '%s'}
      workload: {events: 1_000, keys: 40, span: 30m}
      contract: {ddl: right.sql, outputs: {results: {query: "%s"}}}
      assume: {reliable-lookups: true, source-rewinds: [payments], harmless-expiry: [table.exec.state.ttl after 30d]}
      """;

  /** A folder's name must escape two of these cities, and CSV must quote one. */
  private static final String SHOPS =
      "1,Oslo,0.25\n2,\"L'Aia, NL\",1.55\n2,Biel/Bienne,0.01\n3,,2.00\n";

  private TableScript() {}

  public static DrawnScript draw(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    boolean totals = seed % 3 == 0;
    String insert =
        "INSERT INTO results SELECT card, "
            + (totals
                ? "MAX(city), SUM(cents * COALESCE(fee, 1))" + JOIN + " GROUP BY card"
                : "city, cents * fee" + JOIN);
    String files =
        FILES.formatted(
            oneOf(List.of("", "PARTITIONED BY (city)", "PARTITIONED BY (city, card)"), random),
            oneOf(List.of("csv", "json"), random));
    String right =
        SCRIPT.formatted(
            oneOf(List.of("STRING", "INT", "BIGINT"), random), totals ? UPSERTS : files, insert);
    Map<String, String> mutants = new LinkedHashMap<>();
    mutants.put("inner-join", right.replace("LEFT JOIN", "JOIN"));
    mutants.put("narrowed", right.replace("DECIMAL(30, 2)", "DECIMAL(30, 1)"));
    if (totals) {
      mutants.put("expires", right.replace("'30 d'", "'1 min'"));
    }
    String spec = SPEC.formatted(oneOf(List.of("1.20", "2.1", "2.2", "2.3"), random), insert);
    return new DrawnScript(
        "tables", right, Map.of("tidemark.yaml", spec, "shops.csv", SHOPS), mutants);
  }
}
