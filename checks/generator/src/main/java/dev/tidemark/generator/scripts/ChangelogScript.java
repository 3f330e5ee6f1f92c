package dev.tidemark.generator.scripts;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Draws a script over one or two changelogs. */
public final class ChangelogScript {
  /** Each gives a name and an amount. */
  private enum Shape {
    MIRROR("SELECT name, price FROM dear"),
    SUM("SELECT side, SUM(price) FROM dear GROUP BY side"),
    MAX("SELECT buyer, MAX(price) FROM dear GROUP BY buyer"),
    JOIN("SELECT name, price * rate FROM dear JOIN buyers ON buyer = code"),
    LEFT_JOIN("SELECT name, price * COALESCE(rate, 1) FROM dear LEFT JOIN buyers ON buyer = code"),
    TOP(
        "SELECT name, price FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY side ORDER BY price DESC, name) AS n FROM dear) WHERE n <= 3");

    private final String select;

    Shape(String select) {
      this.select = select;
    }

    String inputs() {
      return this == JOIN || this == LEFT_JOIN ? "orders, buyers" : "orders";
    }
  }

  private record Key(String columns, String names, String asText) {}

  private static final List<Key> KEYS =
      List.of(
          new Key("id STRING", "id", "id"),
          new Key("id INT", "id", "CAST(id AS STRING)"),
          new Key("shop STRING, id BIGINT", "shop, id", "shop || '/' || CAST(id AS STRING)"));
  private static final String DEDUPLICATED =
      "SET 'table.exec.source.cdc-events-duplicate' = 'true';\n";
  private static final String MINI_BATCHES =
      "SET 'table.exec.mini-batch.enabled' = 'true'; SET 'table.exec.mini-batch.allow-latency' = '5 s'; SET 'table.exec.mini-batch.size' = '50';\n";
  private static final String SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '30 s';
      CREATE TABLE orders (%s, buyer STRING, side STRING, qty INT, price DECIMAL(9, 4), PRIMARY KEY (%s) NOT ENFORCED)
      WITH (%s);
      CREATE TABLE buyers (code STRING PRIMARY KEY NOT ENFORCED, rate INT)
      WITH (%s);
      CREATE TABLE results (name STRING PRIMARY KEY NOT ENFORCED, amount DECIMAL(30, 4))
      WITH ('connector' = 'upsert-kafka', 'topic' = 'results', 'properties.bootstrap.servers' = 'k:9092', 'key.format' = 'json', 'value.format' = 'json',
        'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = 'results', 'properties.transaction.timeout.ms' = '900000');
      %s;
      """;
  private static final String SPEC =
      """
      pipeline: {sql: right.sql, flink-version: '%s'}
      workload: {events: 2_000, keys: 40, span: 10m}
      contract:
        ddl: right.sql
        inputs: {orders: {fields: {side: [BUY, SELL], qty: int 1..5}%s}}
        outputs: {results: {query: "%s"}}
      assume: {source-rewinds: [%s]}
      """;

  private ChangelogScript() {}

  public static DrawnScript draw(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Feed orders = oneOf(List.of(Feed.values()), random);
    Feed buyers = oneOf(List.of(Feed.values()), random);
    Key key = oneOf(KEYS, random);
    Shape shape = oneOf(List.of(Shape.values()), random);
    String insert =
        "INSERT INTO results WITH dear AS (SELECT %s AS name, buyer, side, price FROM orders WHERE qty > 2) %s"
            .formatted(key.asText, shape.select);
    String right =
        DEDUPLICATED
            + (random.nextInt(4) == 0 ? MINI_BATCHES : "")
            + SCRIPT.formatted(
                key.columns, key.names, orders.options("orders"), buyers.options("buyers"), insert);
    // Flink 1.20 needs a jar for Avro, and Avro without a registry cannot gain a column.
    String release =
        oneOf(
            orders.isAvro() || buyers.isAvro()
                ? List.of("2.1", "2.2")
                : List.of("1.20", "2.1", "2.2"),
            random);
    boolean altered = orders != Feed.UPSERT_AVRO && random.nextBoolean();
    Map<String, String> mutants = new LinkedHashMap<>();
    if (orders.resends() && shape == Shape.SUM) {
      mutants.put("resends-counted", right.replace(DEDUPLICATED, ""));
    }
    mutants.put("narrowed", right.replace("DECIMAL(9, 4)", "DECIMAL(9, 2)"));
    mutants.put("filter-bound", right.replace("qty > 2", "qty >= 2"));
    return new DrawnScript(
        "changelog",
        right,
        Map.of(
            "tidemark.yaml",
            SPEC.formatted(
                release,
                altered ? ", versions: {old: {defaults: {qty: null}}, new: {}}" : "",
                insert,
                shape.inputs())),
        mutants);
  }

  static <T> T oneOf(List<T> choices, SplittableRandom random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
