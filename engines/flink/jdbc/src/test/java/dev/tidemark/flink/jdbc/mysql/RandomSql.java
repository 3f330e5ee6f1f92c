package dev.tidemark.flink.jdbc.mysql;

import java.math.BigDecimal;
import java.sql.Date;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Draws a table, and statements for it from all that the simulated MySQL takes, at its edges. */
final class RandomSql {
  /** A statement, with one row of parameters or a batch of them. */
  record Step(String sql, List<List<Object>> rows) {}

  private enum Family {
    NUMBER,
    TEXT,
    TIME,
    CLOCK,
    BYTES,
    JSON,
    MEMBER
  }

  private record Field(String name, Family family) {}

  static final List<List<String>> TYPES =
      List.of(
          List.of(
              "boolean",
              "tinyint(1)",
              "tinyint unsigned",
              "smallint",
              "mediumint",
              "int(11)",
              "integer unsigned",
              "bigint",
              "bigint unsigned",
              "decimal",
              "decimal(6, 2)",
              "numeric(24, 10)",
              "float",
              "double",
              "real",
              "double precision"),
          List.of(
              "char(3)",
              "varchar(4)",
              "varchar(30)",
              "tinytext",
              "text",
              "mediumtext",
              "longtext",
              "varchar(9) COLLATE utf8mb4_bin",
              "varchar(9) COLLATE utf8mb4_0900_bin",
              "varchar(9) COLLATE utf8mb4_general_ci",
              "varchar(9) COLLATE utf8mb4_unicode_ci",
              "varchar(9) CHARACTER SET utf8",
              "varchar(9) CHARACTER SET latin1",
              "varchar(9) CHARACTER SET ascii COLLATE ascii_bin"),
          List.of("date", "datetime", "datetime(3)", "datetime(6)", "timestamp", "timestamp(3)"),
          List.of("time", "time(3)"),
          List.of("varbinary(2)", "tinyblob", "blob", "mediumblob", "longblob"),
          List.of("json"),
          List.of("enum('a', 'B')"));

  static final List<String> OPERATORS = List.of("+", "-", "*", "/", "%", "DIV");
  static final List<String> COMPARISONS = List.of("=", "<>", "!=", "<", "<=", ">", ">=", "<=>");
  static final List<String> FUNCTIONS = List.of("COALESCE", "IFNULL", "GREATEST", "LEAST");

  private static final long MILLIS = 1_700_000_000_500L;

  final String table;
  private final SplittableRandom random;
  private final List<Field> fields = new ArrayList<>();
  private final List<Supplier<Object>> parameters = new ArrayList<>();
  private final boolean generates;

  /** How an expression may name a column, with %s for its name. */
  private List<String> spellings = List.of();

  RandomSql(long seed) {
    random = new SplittableRandom(seed);
    generates = chance(6);
    List<String> parts =
        new ArrayList<>(List.of(generates ? "id bigint NOT NULL AUTO_INCREMENT" : "id int"));
    List<String> constraints = new ArrayList<>(List.of("PRIMARY KEY (id)"));
    for (String name : List.of("a", "value", "`rank`", "d").subList(0, 1 + random.nextInt(4))) {
      Family family =
          chance(5) ? pick(List.of(Family.values())) : Family.values()[random.nextInt(5) % 3];
      String type = pick(TYPES.get(family.ordinal()));
      Field field = new Field(name, family);
      fields.add(field);
      parts.add(name + " " + type + attributes(field, type));
      if (!type.endsWith("text") && !type.endsWith("blob") && family != Family.JSON && chance(4)) {
        constraints.add(
            pick(List.of("UNIQUE (%s)", "UNIQUE KEY (%s)", "KEY (%s)")).formatted(name));
      }
    }
    parts.addAll(constraints);
    String definition =
        "CREATE TABLE t (%s) %s"
            .formatted(
                String.join(", ", parts),
                pick(
                    List.of(
                        "",
                        "ENGINE=InnoDB DEFAULT CHARSET=utf8mb4 COMMENT='c'",
                        "AUTO_INCREMENT=2 COLLATE=utf8mb4_bin")));
    table = chance(4) ? inLowerCase(definition) : definition;
  }

  private static String inLowerCase(String sql) {
    return sql.toLowerCase(Locale.ROOT).replace("'b'", "'B'");
  }

  private String attributes(Field field, String type) {
    String places = type.endsWith(")") ? type.substring(type.indexOf('(')) : "";
    String own =
        switch (field.family) {
          case NUMBER -> pick(List.of(" DEFAULT 1", " CHECK (%s < 50)".formatted(field.name)));
          case TEXT -> type.endsWith("text") ? "" : pick(List.of(" DEFAULT 'a'", " UNIQUE"));
          case TIME ->
              type.equals("date")
                  ? ""
                  : " DEFAULT CURRENT_TIMESTAMP%1$s ON UPDATE CURRENT_TIMESTAMP%1$s"
                      .formatted(places);
          default -> " COMMENT 'c'";
        };
    return pick(List.of("", "", " NULL", " NOT NULL")) + (chance(3) ? own : "");
  }

  private boolean chance(int oneIn) {
    return random.nextInt(oneIn) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  Step next() {
    parameters.clear();
    spellings = List.of("%s", "t.%s");
    String sql =
        switch (random.nextInt(12)) {
          case 0 -> "DELETE FROM t" + where();
          case 1, 2, 3, 4 -> "UPDATE t SET " + assignments() + where();
          default -> insert();
        };
    List<List<Object>> rows = new ArrayList<>();
    for (int count = chance(8) ? 3 : 1; count > 0; count--) {
      rows.add(parameters.stream().map(Supplier::get).toList());
    }
    sql = chance(4) ? inLowerCase(sql) : sql;
    return new Step(chance(30) && !sql.contains("AS new") ? sql.replace("`", "") : sql, rows);
  }

  private String insert() {
    spellings = List.of();
    List<Field> given = fields.stream().filter(field -> !chance(8)).toList();
    boolean withId = !generates || given.isEmpty() || chance(3);
    List<String> names = new ArrayList<>(withId ? List.of("id") : List.of());
    given.forEach(field -> names.add(field.name));
    List<String> rows = new ArrayList<>();
    for (int count = chance(6) ? 2 : 1; count > 0; count--) {
      List<String> values = new ArrayList<>(withId ? List.of(id()) : List.of());
      given.forEach(field -> values.add(value(field)));
      rows.add("(" + String.join(", ", values) + ")");
    }
    String columns =
        names.size() > fields.size() && chance(2) ? "" : "(" + String.join(", ", names) + ")";
    String insert = " INTO `t` %s VALUES %s".formatted(columns, String.join(", ", rows));
    if (chance(3)) {
      return (chance(3) ? "INSERT IGNORE" : "INSERT") + insert;
    }
    boolean alias = chance(3);
    spellings =
        alias
            ? List.of("t.%s", "t.%s", "new.%s", "new.%s", "new.%s", "%s")
            : List.of("%s", "t.%s", "VALUES(%s)", "VALUES(%s)");
    return "INSERT"
        + insert
        + (alias ? " AS new" : "")
        + " ON DUPLICATE KEY UPDATE "
        + assignments();
  }

  private String id() {
    return parameter(() -> random.nextInt(5));
  }

  private String assignments() {
    List<Field> set = new ArrayList<>(fields.stream().filter(field -> chance(2)).toList());
    if (chance(2)) {
      Collections.reverse(set);
    }
    return set.isEmpty()
        ? pick(List.of("id = t.id", "t.id = 1 + t.id"))
        : set.stream()
            .map(field -> field.name + " = " + value(field))
            .collect(Collectors.joining(", "));
  }

  private String where() {
    return switch (random.nextInt(5)) {
      case 0 -> "";
      case 1 -> " WHERE " + condition(1);
      case 2 -> " WHERE id = " + id() + " AND " + condition(0);
      default -> " WHERE id = " + id();
    };
  }

  private String value(Field field) {
    return term(chance(10) ? pick(List.of(Family.values())) : field.family, random.nextInt(3));
  }

  private String condition(int depth) {
    Family family = chance(2) ? pick(fields).family : Family.NUMBER;
    return switch (random.nextInt(depth > 0 ? 7 : 5)) {
      case 0 -> term(family, 0) + pick(List.of(" IS NULL", " IS NOT NULL"));
      case 5 -> condition(depth - 1) + pick(List.of(" AND ", " OR ")) + condition(depth - 1);
      case 6 -> "(" + term(Family.NUMBER, depth - 1) + ")";
      default -> term(family, depth) + " " + pick(COMPARISONS) + " " + term(family, 0);
    };
  }

  private String term(Family family, int depth) {
    if (depth == 0) {
      List<Field> alike = fields.stream().filter(field -> field.family == family).toList();
      return !alike.isEmpty() && !spellings.isEmpty() && !chance(3)
          ? pick(spellings).formatted(pick(alike).name)
          : chance(4) ? literal(family) : parameter(() -> chance(15) ? null : bound(family));
    }
    Supplier<String> part = () -> term(family, random.nextInt(depth));
    return switch (random.nextInt(family == Family.NUMBER ? 9 : 5)) {
      case 0 -> "IF(%s, %s, %s)".formatted(condition(depth - 1), part.get(), part.get());
      case 1 ->
          "CASE WHEN %s THEN %s%s END"
              .formatted(condition(depth - 1), part.get(), chance(4) ? "" : " ELSE " + part.get());
      case 2 -> "%s(%s, %s)".formatted(pick(FUNCTIONS), part.get(), part.get());
      default ->
          switch (family) {
            case NUMBER ->
                (chance(2) ? "%s %s %s" : "(%s %s %s)")
                    .formatted(part.get(), pick(OPERATORS), part.get());
            case TEXT ->
                "CONCAT(%s, %s)"
                    .formatted(part.get(), chance(3) ? term(Family.NUMBER, 0) : part.get());
            case TIME ->
                "FROM_UNIXTIME(%s%s)"
                    .formatted(
                        parameter(() -> MILLIS / pick(List.of(1, 1000, -7, 7))),
                        pick(List.of("", " / 1000", " / 1000.0", " / 7000", " DIV 1000")));
            default -> part.get();
          };
    };
  }

  private String parameter(Supplier<Object> values) {
    parameters.add(values);
    return "?";
  }

  private String literal(Family family) {
    return switch (chance(8) ? Family.BYTES : family) {
      case NUMBER ->
          pick(List.of("0", "1", "-1", "3", "2.5", "-0.4", "100.0", "25e-1", "TRUE", "1000"));
      case TEXT -> pick(List.of("''", "'a'", "'A '", "'it''s'", "'?'", "'-- \"'"));
      case TIME ->
          pick(
              List.of(
                  "NOW()", "NOW(3)", "CURRENT_TIMESTAMP", "CURRENT_TIMESTAMP(6)", "'2023-11-14'"));
      default -> "NULL";
    };
  }

  private Object bound(Family family) {
    Instant instant =
        Instant.ofEpochMilli(
            pick(
                List.of(
                    MILLIS,
                    MILLIS - 1,
                    MILLIS - 500,
                    0L,
                    999L,
                    -5000L,
                    2_147_483_647_600L,
                    1_700_006_399_700L)));
    LocalDateTime local = LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
    return pick(
        switch (family) {
          case NUMBER ->
              chance(2)
                  ? List.<Object>of(0, 1, 2, 3L, (short) 7, (byte) -3, 60, true)
                  : List.<Object>of(
                      127,
                      128,
                      255,
                      256,
                      -32_769,
                      8_388_608,
                      16_777_217,
                      Integer.MAX_VALUE,
                      4_294_967_296L,
                      Long.MAX_VALUE,
                      Long.MIN_VALUE,
                      2.5,
                      -2.5,
                      0.1,
                      1.005,
                      12345.67f,
                      1e7,
                      12_345_678.5,
                      1e-5,
                      1e300,
                      0.1 + 0.2,
                      1e7f,
                      -0.0,
                      new BigDecimal("9999.995"),
                      new BigDecimal("1E+3"),
                      new BigDecimal("0.33333333335"),
                      new BigDecimal("-0.004"));
          case TEXT ->
              List.<Object>of(
                  "",
                  "a",
                  "A",
                  "a ",
                  "b",
                  "á",
                  "ß",
                  "ss",
                  "abc",
                  "abcde",
                  "a-1",
                  "a_1",
                  "7",
                  "-1.50",
                  "x'\\\"",
                  "€",
                  "😀",
                  "é".repeat(128));
          case TIME ->
              List.<Object>of(
                  Timestamp.from(instant),
                  Timestamp.from(instant),
                  instant,
                  local,
                  local.plusNanos(500_000),
                  local.toLocalDate(),
                  instant.toString(),
                  local.toString(),
                  local.atOffset(ZoneOffset.ofHours(2)),
                  instant.atZone(ZoneOffset.UTC),
                  Date.valueOf(LocalDate.of(2023, 11, 14)));
          case CLOCK ->
              List.<Object>of(
                  local.toLocalTime(), LocalTime.NOON, new Time(MILLIS), "01:02:03.4567");
          case BYTES ->
              List.<Object>of(
                  new byte[0], new byte[] {1}, new byte[] {1, 0}, new byte[] {-1}, new byte[256]);
          case JSON ->
              List.<Object>of(
                  "{\"b\": 1.50, \"a\": [1e2, null, \"é\\n\"]}",
                  "{\"a\":1,\"a\":2}",
                  "12",
                  "0.123456789012345",
                  "\"a\"",
                  "a",
                  "",
                  "{} {}",
                  "{'a':1}",
                  "[01]",
                  "null");
          case MEMBER -> List.<Object>of("a", "B", "b");
        });
  }
}
