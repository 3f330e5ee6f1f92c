package dev.tidemark.generator.job;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A job's steps as Flink's statements, and as a contract's query. */
public final class Sql {
  private static final String TABLE =
      """
      CREATE TABLE %s (%s) WITH (
      'topic' = '{prefix}%s', 'properties.bootstrap.servers' = '{brokers}',
      %s)\
      """;
  private static final String READS =
      """
      'connector' = 'kafka', 'format' = 'json', 'properties.isolation.level' = 'read_committed',
      'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = '{end}'\
      """;
  private static final String WRITES =
      """
      'connector' = %s, 'value.format' = 'json', 'sink.delivery-guarantee' = '%s',
      'sink.transactional-id-prefix' = '{prefix}rows', 'properties.transaction.timeout.ms' = '900000'\
      """;

  private Sql() {}

  /** Null if SQL cannot state some step. */
  public static @Nullable String query(Job job) {
    Map<String, String> views = views(job, false);
    return views == null
        ? null
        : views.entrySet().stream()
                .map(view -> view.getKey() + " AS (" + view.getValue() + ")")
                .collect(Collectors.joining(",\n", "WITH ", "\n"))
            + result(job);
  }

  public static boolean canRun(Job job) {
    return views(job, true) != null;
  }

  static String script(Job job) {
    List<String> statements = new ArrayList<>();
    for (String input : job.inputs()) {
      statements.add(TABLE.formatted(input, sourceColumns(job.source(), input), input, READS));
    }
    Sink sink = job.sink();
    String key = ", PRIMARY KEY (" + String.join(", ", sink.key()) + ") NOT ENFORCED";
    statements.add(
        TABLE.formatted(
            "results",
            declare(job.columns()) + (sink.upserts() ? key : ""),
            "rows",
            WRITES.formatted(
                sink.upserts() ? "'upsert-kafka', 'key.format' = 'json'" : "'kafka'",
                sink.transactional() ? "exactly-once" : "at-least-once")));
    Objects.requireNonNull(views(job, true))
        .forEach((name, text) -> statements.add("CREATE TEMPORARY VIEW " + name + " AS " + text));
    statements.add("INSERT INTO results " + result(job));
    return String.join(";\n", statements);
  }

  private static String sourceColumns(Source source, String input) {
    String time =
        ",\nt AS CAST(TO_TIMESTAMP_LTZ(ts, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t - "
            + Relation.interval(source.disorderMillis());
    return declare(source.columns(input)) + (source.timed() ? time : "");
  }

  static String declare(List<Column> columns) {
    return columns.stream()
        .map(column -> column.name() + " " + column.sqlType())
        .collect(Collectors.joining(", "));
  }

  /** {@code s0} has the trades, {@code q} the quotes, and {@code sN} the rows of the Nth step. */
  private static @Nullable Map<String, String> views(Job job, boolean inFlink) {
    Map<String, String> views = new LinkedHashMap<>();
    for (String input : job.inputs()) {
      String columns =
          String.join(", ", Column.names(job.source().columns(input)))
              .replace(", ts", inFlink ? ", ts, t" : ", UNIX_MILLIS(ts) AS ts, ts AS t");
      views.put(input.equals("trades") ? "s0" : "q", "SELECT " + columns + " FROM " + input);
    }
    for (int step = 0; step < job.steps().size(); step++) {
      Relation from = new Relation(job, "s" + step, job.columnsBefore(step), inFlink);
      String select = job.steps().get(step).select(from);
      if (select == null) {
        return null;
      }
      views.put("s" + (step + 1), select);
    }
    return views;
  }

  private static String result(Job job) {
    return "SELECT %s FROM s%s"
        .formatted(String.join(", ", Column.names(job.columns())), job.steps().size());
  }
}
