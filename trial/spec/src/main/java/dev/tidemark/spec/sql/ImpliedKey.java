package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.List;
import java.util.Map;

/** Fills in how a source's records hold their key. */
final class ImpliedKey {
  private static final Map<String, String> FORMATS =
      Map.of("json", "json", "csv", "csv", "avro", "avro", "avro-confluent", "confluent-avro");
  private static final Map<String, String> RAW_NUMBERS = Map.of("INT", "int", "BIGINT", "long");

  private ImpliedKey() {}

  static void fill(Catalog catalog, Table table, Draft input) {
    List<String> declared = Keys.declared(table);
    String stated = table.options.getOrDefault("key.format", "");
    if (!Connector.isKafka(table.connector()) || stated.isEmpty() || declared.isEmpty()) {
      return;
    }
    if (table.keyIsApart()) {
      input.at("key-in-value").fill("false");
    }
    ColumnType first = table.columns.get(declared.get(0));
    boolean raw = stated.equals("raw") && declared.size() == 1;
    if (raw && (first == null || first.isText())) {
      input.at("record-key").fill(declared.get(0));
      return;
    }
    String format = raw && first != null ? RAW_NUMBERS.get(first.name()) : FORMATS.get(stated);
    if (format == null
        || !table.options.getOrDefault("key.csv.field-delimiter", ",").equals(",")
        || table.options.getOrDefault("key.avro.encoding", "").equalsIgnoreCase("json")
        || table.options.getOrDefault("key.raw.endianness", "").equalsIgnoreCase("little-endian")) {
      throw catalog.refusal(table, "such keys in the format '" + stated + "' cannot be generated");
    }
    if (!declared.equals(input.at("key").texts())) {
      throw catalog.refusal(
          table,
          "its input's 'key' must be %s, and the keys of all inputs must be of the same types"
              .formatted(declared));
    }
    input.at("key-format").fill(format);
    String prefix = table.options.getOrDefault("key.fields-prefix", "");
    if (!prefix.isEmpty()) {
      input.at("key-prefix").fill(prefix);
    }
    if (format.endsWith("avro")) {
      String derived = new Formats(catalog, table).keySchema(declared, prefix);
      input
          .at("key-schema")
          .fill(table.options.getOrDefault("key." + StatedSchema.OPTION, derived));
    }
  }
}
