package dev.tidemark.spec.sql;

/** Which wider types read a column's values rightly. That depends on how they are stored. */
enum Widening {
  /** Each value is parsed, or converted, to the reader's type. */
  TEXT,
  /** The writer's schema is known, so Avro promotes numbers. Flink ignores its scales and units. */
  FRAMED_AVRO,
  /** The reader's schema must describe the same bytes. */
  AVRO,
  /** Flink casts the driver's objects, so an Integer is no BIGINT. */
  JDBC,
  UNKNOWN;

  /** Of a format, or of a connector that has none. */
  static Widening in(String storage) {
    return switch (storage) {
      case "avro" -> AVRO;
      case "avro-confluent", "debezium-avro-confluent" -> FRAMED_AVRO;
      case "jdbc" -> JDBC;
      default -> storage.matches(".*json|csv|datagen|.*-cdc") ? TEXT : UNKNOWN;
    };
  }

  boolean allows(ColumnType read, ColumnType written) {
    if (read.nullable() != written.nullable() && (written.nullable() || this == AVRO)) {
      return false;
    }
    if (read.bare().equals(written.bare())) {
      return true;
    }
    if (read.isText() && written.isText()) {
      return read.size(Integer.MAX_VALUE) >= written.size(Integer.MAX_VALUE);
    }
    if (this == UNKNOWN || read.largest() < written.largest()) {
      return false;
    }
    return read.name().equals(written.name())
        ? allowsSizes(read, written)
        : promotes(written.name(), read.name());
  }

  private boolean allowsSizes(ColumnType read, ColumnType written) {
    boolean converts = this == TEXT || this == JDBC;
    return switch (read.name()) {
      case "DECIMAL" ->
          converts ? read.scale() >= written.scale() : read.scale() == written.scale();
      case "TIMESTAMP", "TIMESTAMP_LTZ" ->
          read.size(6) >= written.size(6) && (converts || read.size(6) <= 3);
      case "ARRAY", "MAP" ->
          read.fields().entrySet().stream()
              .allMatch(
                  part -> {
                    ColumnType other = written.fields().get(part.getKey());
                    return other != null && allows(part.getValue(), other);
                  });
      default -> false;
    };
  }

  private boolean promotes(String from, String to) {
    if (to.equals("DOUBLE")) {
      return from.matches(".*INT|FLOAT") && (this == TEXT || this == FRAMED_AVRO);
    }
    return from.endsWith("INT")
        && (to.endsWith("INT") ? this != JDBC : to.equals("DECIMAL") && this == TEXT);
  }
}
