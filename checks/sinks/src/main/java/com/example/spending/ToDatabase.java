package com.example.spending;

import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Map;
import javax.sql.XADataSource;
import org.apache.flink.connector.jdbc.JdbcConnectionOptions;
import org.apache.flink.connector.jdbc.JdbcExactlyOnceOptions;
import org.apache.flink.connector.jdbc.JdbcExecutionOptions;
import org.apache.flink.connector.jdbc.JdbcStatementBuilder;
import org.apache.flink.connector.jdbc.core.datastream.sink.JdbcSink;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.postgresql.xa.PGXADataSource;

/**
 * Inserts the rows, or with {@code --key} upserts them, or runs a {@code --statement}. {@code --api
 * xa} commits in two phases, and {@code --before} is the statement of another sink. {@code --time}
 * says how the window's start is sent.
 */
final class ToDatabase {
  private static final String INSERT =
      "INSERT INTO spending (card, window_start, payments, cents) VALUES (?, ?, ?, ?)";
  private static final String OR_UPDATE =
      " ON CONFLICT (card, window_start) DO UPDATE SET payments = EXCLUDED.payments, cents = EXCLUDED.cents";

  private ToDatabase() {}

  static void write(DataStream<Spending> rows, Map<String, String> options) {
    if (options.containsKey("before")) {
      write(rows, options.get("before"), "before", options);
    }
    String sql =
        options.getOrDefault("statement", options.containsKey("key") ? INSERT + OR_UPDATE : INSERT);
    write(rows, sql, "spending", options);
  }

  private static void write(
      DataStream<Spending> rows, String sql, String uid, Map<String, String> options) {
    String url = options.getOrDefault("to", "");
    String form = options.getOrDefault("time", "instant");
    JdbcStatementBuilder<Spending> parameters =
        (statement, row) -> {
          statement.setString(1, row.card);
          LocalDateTime inUtc =
              Instant.ofEpochMilli(row.windowStart).atOffset(ZoneOffset.UTC).toLocalDateTime();
          switch (form) {
            case "utc" -> statement.setObject(2, inUtc.toString(), Types.OTHER);
            case "utc-through-the-machine" -> statement.setTimestamp(2, Timestamp.valueOf(inUtc));
            default -> statement.setTimestamp(2, new Timestamp(row.windowStart));
          }
          statement.setLong(3, row.payments);
          statement.setLong(4, row.cents);
        };
    var sink =
        JdbcSink.<Spending>builder()
            .withExecutionOptions(JdbcExecutionOptions.builder().withMaxRetries(0).build())
            .withQueryStatement(sql, parameters);
    rows.sinkTo(
            options.containsKey("api")
                ? sink.buildExactlyOnce(
                    JdbcExactlyOnceOptions.builder().withTransactionPerConnection(true).build(),
                    () -> twoPhase(url))
                : sink.buildAtLeastOnce(
                    new JdbcConnectionOptions.JdbcConnectionOptionsBuilder()
                        .withDriverName("org.postgresql.Driver")
                        .withUrl(url)
                        .build()))
        .name("spending")
        .uid(uid);
  }

  private static XADataSource twoPhase(String url) {
    PGXADataSource source = new PGXADataSource();
    source.setUrl(url);
    return source;
  }
}
