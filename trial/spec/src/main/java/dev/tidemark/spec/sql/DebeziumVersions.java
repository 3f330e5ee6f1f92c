package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.Collections;
import java.util.List;

/**
 * Debezium's JSON for a table that only temporal joins read. Each record sets or deletes its key's
 * row, by its field {@code op}. That is no lawful changelog, since {@code before} is not the last
 * row, but such a join never looks at it.
 */
final class DebeziumVersions {
  private DebeziumVersions() {}

  static boolean suffice(Catalog catalog, Table table) {
    return table.format().equals("debezium-json")
        && !table.formatOption("schema-include").equals("true")
        && !table.rowtime.isEmpty()
        && catalog.queries.stream()
            .allMatch(
                query ->
                    Collections.frequency(query.sources(), table.name)
                        == query.mentions(table.name, "FOR", "SYSTEM_TIME"));
  }

  /** Maps all but the columns. */
  static void fill(Table table, Draft input, Draft record) {
    if (table.metadata.containsKey(table.rowtime)) {
      input.at("time").fill(table.rowtime);
    }
    input.at("fields").at("op").fill(List.of("c", "u", "d"));
    if (input.at("time").given()) {
      record.at("source.ts_ms").fill(input.at("time").text());
      record.at("ts_ms").fill(input.at("time").text());
    }
  }
}
