package dev.tidemark.generator.job;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A field of a stream, with its type in Flink SQL and in Avro. */
public record Column(String name, String sqlType, String avroType) {
  public static Column whole(String name) {
    return new Column(name, "BIGINT", "\"long\"");
  }

  public static Column text(String name) {
    return new Column(name, "STRING", "\"string\"");
  }

  public static Column truth(String name) {
    return new Column(name, "BOOLEAN", "\"boolean\"");
  }

  public static Column decimal(String name, int precision, int scale) {
    return new Column(
        name,
        "DECIMAL(%s, %s)".formatted(precision, scale),
        "{\"type\":\"bytes\",\"logicalType\":\"decimal\",\"precision\":%s,\"scale\":%s}"
            .formatted(precision, scale));
  }

  public static List<String> names(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }

  public static List<Column> plus(List<Column> columns, Column... more) {
    return Stream.concat(columns.stream(), Stream.of(more)).toList();
  }

  public static String avroSchema(String record, List<Column> columns) {
    return columns.stream()
        .map(column -> "{\"name\":\"%s\",\"type\":%s}".formatted(column.name, column.avroType))
        .collect(
            Collectors.joining(
                ",", "{\"type\":\"record\",\"name\":\"" + record + "\",\"fields\":[", "]}"));
  }
}
