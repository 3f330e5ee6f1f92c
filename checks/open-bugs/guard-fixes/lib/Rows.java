package com.acme;

import com.acme.Kit.*;
import java.time.Duration;
import org.apache.flink.connector.jdbc.*;
import org.apache.flink.connector.jdbc.datasource.connections.SimpleJdbcConnectionProvider;
import org.apache.flink.connector.jdbc.internal.*;
import org.apache.flink.connector.jdbc.internal.executor.JdbcBatchStatementExecutor;
import org.apache.flink.streaming.api.windowing.assigners.*;

/** Upserts each card's totals with Flink's JDBC sink. */
public final class Rows {
  public static void main(String[] arguments) throws Exception {
    Kit kit = new Kit(arguments);
    String note = kit.is("today") ? "{\"today\": 1}" : "{\"daily\": 1}";
    String sql =
        kit.is("mysql")
            ? "INSERT INTO t (card, start, n, cents) VALUES (?, ?, ?, ?) ON DUPLICATE KEY UPDATE n = VALUES(n), cents = VALUES(cents)"
            : "INSERT INTO t (card, start, n, cents, note) VALUES (?, ?, ?, ?, '"
                + note
                + "') ON CONFLICT (card, start) DO UPDATE SET n = EXCLUDED.n, cents = EXCLUDED.cents";
    int modulus = kit.is("flag") ? 2 : kit.is("status") ? 4 : Integer.MAX_VALUE;
    JdbcStatementBuilder<Total> builder =
        (to, total) -> {
          to.setString(1, total.card);
          to.setLong(2, total.start);
          to.setInt(3, (int) total.n % modulus);
          to.setLong(4, total.cents);
        };
    String url = "jdbc:" + (kit.is("mysql") ? "mysql" : "postgresql") + "://127.0.0.1:13901/cards";
    Kit.guarded(kit.payments(), pay -> pay.card, "guard")
        .window(
            kit.is("sliding")
                ? SlidingEventTimeWindows.of(Duration.ofMinutes(3), Duration.ofMinutes(1))
                : TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
        .allowedLateness(Duration.ofMinutes(5))
        .process(new Sum())
        .uid("sum")
        .addSink(
            new GenericJdbcSinkFunction<>(
                new JdbcOutputFormat<Total, Total, JdbcBatchStatementExecutor<Total>>(
                    new SimpleJdbcConnectionProvider(
                        new JdbcConnectionOptions.JdbcConnectionOptionsBuilder()
                            .withUrl(url)
                            .build()),
                    JdbcExecutionOptions.builder()
                        .withBatchSize(kit.is("small") ? 7 : 5000)
                        .build(),
                    () -> JdbcBatchStatementExecutor.simple(sql, builder))))
        .name("t")
        .uid("t");
    kit.flink.execute();
  }
}
