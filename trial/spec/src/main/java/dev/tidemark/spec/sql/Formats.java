package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;

/** Says a table's format in a spec's words. */
record Formats(Catalog catalog, Table table) {
  /** Whether the spec describes the records without the table's help. */
  static boolean describedBy(Draft end) {
    return end.at("schema").given()
        || end.at("codec").given()
        || versionsOf(end).stream()
            .anyMatch(
                version ->
                    !version.text().isEmpty()
                        || version.at("schema").given()
                        || version.at("fields").given());
  }

  static List<Draft> versionsOf(Draft end) {
    Draft versions = end.at("versions");
    return (versions.given() ? versions.keys() : List.of("v1")).stream().map(versions::at).toList();
  }

  boolean isAvro() {
    return table.format().matches("avro|(debezium-)?avro-confluent");
  }

  void fill(Draft end, boolean byHand) {
    if (isAvro() && !end.at("codec").given()) {
      if (table.formatOption("encoding").equalsIgnoreCase("json")
          && !end.at("holds").text().equals("unchecked")) {
        throw catalog.refusal(
            table,
            "'avro.encoding' = 'json' is not built in. Give the table's records a 'codec' in the spec");
      }
      end.at("format").fill(table.format().equals("avro") ? "avro" : "confluent-avro");
    }
    if (!byHand) {
      if (isAvro()) {
        for (Draft version : end.at("versions").given() ? versionsOf(end) : List.of(end)) {
          Map<String, ColumnType> held = new LinkedHashMap<>(table.columns);
          held.keySet().removeAll(version.at("defaults").keys());
          held.keySet().removeAll(table.keyIsApart() ? Keys.declared(table) : List.of());
          version
              .at("schema")
              .fill(
                  StatedSchema.of(catalog, table)
                      .filter(any -> !version.at("defaults").given())
                      .map(StatedSchema::schema)
                      .orElseGet(() -> record("record", held, table.primaryKey))
                      .toString());
        }
      }
      end.at("format").fill("json");
    }
  }

  /**
   * Says where a sink has its key, and how it writes the times that its query gives.
   *
   * @param unit of the inputs' times that are numbers. A query sees those as timestamps.
   */
  void fillSpelling(Draft output, String unit) {
    if (table.keyIsApart()) {
      String format = table.options.getOrDefault("key.format", "");
      boolean text =
          format.equals("raw")
              && table.primaryKey.size() == 1
              && table.primaryKey.stream()
                  .map(table.columns::get)
                  .allMatch(type -> type != null && type.isText());
      if (!(text || format.equals("json"))
          || isAvro()
          || table.options.containsKey("key.fields-prefix")) {
        throw catalog.refusal(
            table,
            "EXCEPT_KEY can be read only with JSON values, JSON keys or one string as the primary key, and no prefix");
      }
      output.at("key-in-value").fill("false");
    }
    if (output.at("query").given()) {
      spellingsOfTimes(unit).forEach((column, word) -> output.at("times").at(column).fill(word));
    }
  }

  /** By column, how a sink writes a time, if that is not as SQL does. */
  Map<String, String> spellingsOfTimes(String unit) {
    Map<String, String> byColumn = new LinkedHashMap<>();
    String standard =
        table.formatOption("timestamp-format.standard").equals("ISO-8601") ? "iso" : "sql";
    Map<String, String> spellings =
        Map.of(
            "TIMESTAMP", standard, "TIMESTAMP_LTZ", standard + "-utc", "BIGINT", unit, "INT", unit);
    table
        .leaves()
        .forEach(
            (column, type) -> {
              String spelling = spellings.getOrDefault(type.ofItsTimes().name(), "sql");
              if (!spelling.equals("sql")) {
                byColumn.put(column, spelling);
              }
            });
    return byColumn;
  }

  /** By column, the text that a sink's files cannot tell from a null. */
  Map<String, String> nullTexts() {
    Map<String, String> texts = new TreeMap<>();
    if (table.connector().equals("filesystem")) {
      if ("csv".equals(table.options.get("format"))) {
        String literal = table.options.getOrDefault("csv.null-literal", "");
        table.columns.keySet().forEach(column -> texts.put(column, literal));
      }
      table.partitionKey.forEach(column -> texts.put(column, ""));
    }
    return texts;
  }

  /** The values that a spec's field of this type gets. Avro's date is a number of days. */
  String description(ColumnType type) {
    return isAvro() && type.name().equals("DATE") ? "int 20_000..21_000" : type.description();
  }

  /** How JSON spells a value of this type, as the end of a mapping. */
  String spelling(ColumnType type) {
    boolean iso = table.formatOption("timestamp-format.standard").equals("ISO-8601");
    String time =
        "yyyy-MM-dd" + (iso ? "'T'" : " ") + "HH:mm:ss" + (type.size(6) < 3 ? "" : ".SSS");
    return switch (isAvro() ? "" : type.name()) {
      case "DATE" -> " as 'yyyy-MM-dd'";
      case "TIMESTAMP" -> " as \"" + time + "\"";
      case "TIMESTAMP_LTZ" -> " as \"" + time + "X\"";
      default -> "";
    };
  }

  String keySchema(List<String> key, String prefix) {
    Map<String, ColumnType> members = new LinkedHashMap<>();
    for (String column : key) {
      ColumnType type = table.columns.get(column);
      if (type != null && column.startsWith(prefix)) {
        members.put(column.substring(prefix.length()), type);
      }
    }
    return record(
            "record",
            members,
            table.primaryKey.containsAll(key) ? List.copyOf(members.keySet()) : List.of())
        .toString();
  }

  /** The schema that Flink derives. */
  private Schema record(String name, Map<String, ColumnType> columns, List<String> neverNull) {
    var fields = SchemaBuilder.record("org.apache.flink.avro.generated." + name).fields();
    columns.forEach(
        (column, type) -> {
          if (!column.matches("[\\p{L}_][\\p{L}\\d_]*")) {
            throw catalog.refusal(table, "Avro allows no field with the name " + column);
          }
          Schema schema = schema(name + "_" + column, type);
          if (type.nullable() && !neverNull.contains(column)) {
            fields.name(column).type().optional().type(schema);
          } else {
            fields.name(column).type(schema).noDefault();
          }
        });
    return fields.endRecord();
  }

  private Schema schema(String name, ColumnType type) {
    return switch (type.name()) {
      case "STRING", "BOOLEAN", "INT", "FLOAT", "DOUBLE", "BYTES" ->
          Schema.create(Schema.Type.valueOf(type.name()));
      case "TINYINT", "SMALLINT" -> Schema.create(Schema.Type.INT);
      case "BIGINT" -> Schema.create(Schema.Type.LONG);
      case "DATE" -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      case "TIMESTAMP", "TIMESTAMP_LTZ" ->
          LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG));
      case "DECIMAL" ->
          LogicalTypes.decimal(type.size(10), type.scale())
              .addToSchema(Schema.create(Schema.Type.BYTES));
      case "ROW" -> record(name, type.fields(), List.of());
      default ->
          throw catalog.refusal(
              table, "it has a column of type " + type.name() + ", so give the spec its 'schema'");
    };
  }
}
