package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.Optional;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;

/**
 * The schema in a table's {@code avro-confluent.schema}, which Flink uses in the place of its own.
 */
record StatedSchema(Schema schema) {
  static final String OPTION = "avro-confluent.schema";

  static Optional<StatedSchema> of(Catalog catalog, Table table) {
    String text = table.format().equals("avro-confluent") ? table.formatOption("schema") : "";
    try {
      return text.isEmpty()
          ? Optional.empty()
          : Optional.of(new StatedSchema(new Schema.Parser().parse(text)));
    } catch (AvroRuntimeException e) {
      throw catalog.refusal(table, "its '" + OPTION + "' is no schema: " + e.getMessage());
    }
  }

  /** One spelling for each schema. What is none stays as it is. */
  static String spelled(String text) {
    try {
      return new Schema.Parser().parse(text).toString();
    } catch (AvroRuntimeException refusedElsewhere) {
      return text;
    }
  }

  /** To the DDL an enum is any text. */
  void fillSymbols(Draft fields, Table table) {
    for (String column : table.leaves().keySet()) {
      typeOf(column)
          .filter(each -> each.getType() == Schema.Type.ENUM)
          .ifPresent(each -> fields.at(column).fill(each.getEnumSymbols()));
    }
  }

  boolean holdsAnyText(String column) {
    return typeOf(column).filter(each -> each.getType() == Schema.Type.STRING).isPresent();
  }

  private Optional<Schema> typeOf(String column) {
    Optional<Schema> type = Optional.of(withoutNull(schema));
    for (String name : column.split("\\.", -1)) {
      type =
          type.filter(parent -> parent.getType() == Schema.Type.RECORD)
              .map(parent -> parent.getField(name))
              .map(field -> withoutNull(field.schema()));
    }
    return type;
  }

  private static Schema withoutNull(Schema type) {
    return type.isUnion()
        ? type.getTypes().stream().filter(each -> !each.isNullable()).findFirst().orElse(type)
        : type;
  }
}
