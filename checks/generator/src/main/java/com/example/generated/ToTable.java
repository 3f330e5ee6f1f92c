package com.example.generated;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.flink.connector.jdbc.JdbcConnectionOptions;
import org.apache.flink.connector.jdbc.JdbcExecutionOptions;
import org.apache.flink.connector.jdbc.JdbcStatementBuilder;
import org.apache.flink.connector.jdbc.core.datastream.sink.JdbcSink;
import org.apache.flink.streaming.api.datastream.DataStream;

/** Upserts into PostgreSQL with a {@code JdbcSink}. */
final class ToTable implements JdbcStatementBuilder<Item> {
  private static final long serialVersionUID = 1;

  private final List<String> fields;

  private ToTable(List<String> fields) {
    this.fields = fields;
  }

  static void write(DataStream<Item> items, Terms sink) {
    List<String> fields = sink.list("fields");
    String upsert =
        "INSERT INTO results (%s) VALUES (%s) ON CONFLICT (%s) DO UPDATE SET %s"
            .formatted(
                String.join(", ", fields),
                String.join(", ", Collections.nCopies(fields.size(), "?")),
                sink.text("key"),
                fields.stream()
                    .filter(field -> !sink.list("key").contains(field))
                    .map(field -> field + " = EXCLUDED." + field)
                    .collect(Collectors.joining(", ")));
    JdbcConnectionOptions database =
        new JdbcConnectionOptions.JdbcConnectionOptionsBuilder()
            .withDriverName("org.postgresql.Driver")
            .withUrl("jdbc:postgresql://db/trades")
            .build();
    items
        .sinkTo(
            JdbcSink.<Item>builder()
                .withExecutionOptions(JdbcExecutionOptions.builder().withMaxRetries(0).build())
                .withQueryStatement(upsert, new ToTable(fields))
                .buildAtLeastOnce(database))
        .name(sink.name)
        .uid(sink.name);
  }

  @Override
  public void accept(PreparedStatement statement, Item item) throws SQLException {
    for (int index = 0; index < fields.size(); index++) {
      statement.setObject(index + 1, item.get(fields.get(index)));
    }
  }
}
