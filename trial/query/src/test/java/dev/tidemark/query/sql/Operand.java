package dev.tidemark.query.sql;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operand of a form as one type, with that type's edge values.
 *
 * @param constant whether SQL takes only a literal there
 */
record Operand(String type, List<@Nullable Object> values, boolean constant) {
  static final Map<String, List<String>> TYPES =
      Map.of(
          "int", List.of("INT", "SMALLINT", "TINYINT"),
          "decimal",
              List.of(
                  "DECIMAL(19, 4)",
                  "DECIMAL(10, 2)",
                  "DECIMAL(19, 0)",
                  "DECIMAL(18, 9)",
                  "DECIMAL(38, 6)",
                  "DECIMAL(38, 18)"),
          "time", List.of("TIME(3)", "TIME(0)"),
          "timestamp", List.of("TIMESTAMP(3)", "TIMESTAMP(0)", "TIMESTAMP(6)"));

  private static final String NUMBERS =
      "0|1|-1|2|3|-7|10|0.5|-0.5|2.5|-1.005|0.1|0.045|0.000000123|99.995|127|-128|1915|17999|3600000"
          + "|16777217|2147483647|-2147483648|123456789.123456789|9007199254740993"
          + "|9223372036854775807|-9223372036854775808|1e25";
  private static final String TIMESTAMPS =
      "2026-01-31 12:00:56.812|2024-02-29 23:59:59.999|1971-01-01 09:30:00.000|2026-01-01 00:00:00.000"
          + "|2021-01-03 07:05:00.050|2024-12-30 13:30:30.500|2026-03-31 00:00:00.001"
          + "|2026-02-28 12:00:56.812";
  private static final String OLD_TIMES_TOO =
      TIMESTAMPS + "|1969-12-31 23:10:56.812|1965-02-28 09:30:00.000|1965-03-31 00:00:00.000";

  /** The values of a kind, or of a pool that a form names. */
  private static final Map<String, String> POOLS =
      Map.ofEntries(
          Map.entry("string", "|a|A|a |  ab c |abab|b,a,,c|F-12.5|é€東Ü|x😀y|%_|$a\\|a\nb"),
          Map.entry("boolean", "true|false"),
          Map.entry("small", "0|1|2|3|-1|-2|-9|14"),
          Map.entry("digits", "0|1|2|5|-1|-2"),
          Map.entry("offsets", "1|2|3"),
          Map.entry("units", "0|3"),
          Map.entry("epochs", "0|1|-1|-86401|59|86399|1500|1769860856|17698608568"),
          Map.entry("numbers", "0|7|-12|+3| 42 |1.5|-2.555|.5|5.|1e3|007|2147483648||one|1 2|NaN"),
          Map.entry("truths", "true|FALSE|t|N|yes|1|0|2|| true"),
          Map.entry("dates", "2026-01-31|2024-02-29|1969-12-31|2026-02-30||x"),
          Map.entry("times", "12:00:56|00:00:00|23:59:59.999|07:05:00.05|x"),
          Map.entry("timestamps", TIMESTAMPS + "|2026-01-31 12:00:56|2026-01-31 12:00:56.8|x"),
          Map.entry("recent", TIMESTAMPS),
          Map.entry("letters", "a|,| |ab|😀|."),
          Map.entry("likes", "%|_|a%|%b|%a%|a_|_😀_|%.%||a|%b%c%|F-__._|a%b|$%"),
          Map.entry("escaped", "!%!_|!%%|%!_|a%"),
          Map.entry("escape", "!"),
          Map.entry("regexes", "a|^a.*b$|(a)(b)?|\\d+|([A-Z])-(\\d+)|\\s*|[^,]*|.|"),
          Map.entry(
              "patterns",
              "yyyy-MM-dd HH:mm:ss|yyyy-MM-dd'T'HH:mm:ss.SSS'Z'|yyyyMMdd|HH|h:mm a|EEE d MMMM yy"
                  + "|YYYY-ww|D|SSSSSS"),
          Map.entry("percents", "%Y-%m-%dT%H:%M:%SZ|%F %T|%R:%E3S %E6S|%y %b %B %j %a %A %I %p"),
          Map.entry("seconds", "2026-01-31 12:00:56|2024-02-29 23:59:59.999"),
          Map.entry("items", "0|1|-1|0.5|2.5|0.045|99.995"),
          Map.entry("interval", "'1' SECOND|'0.001' SECOND|'-90' MINUTE|'25' HOUR|'31' DAY"),
          Map.entry("months", "'1' MONTH|'-13' MONTH|'1' YEAR"));

  private static final Set<String> CONSTANTS =
      Set.of("digits", "offsets", "units", "escape", "interval", "months");

  /** One for each type of a kind, such as {@code decimal} or {@code int:small}. */
  static List<Operand> ofKind(String choice) {
    String kind = choice.replaceAll(":.*", "");
    String pool = choice.replaceAll(".*:", "");
    List<String> types = TYPES.getOrDefault(kind, List.of(kind.toUpperCase(Locale.ROOT)));
    return types.stream()
        .limit(kind.equals(pool) ? types.size() : 1)
        .map(type -> new Operand(type, valuesOf(type, pool), CONSTANTS.contains(pool)))
        .toList();
  }

  private static List<@Nullable Object> valuesOf(String type, String pool) {
    String texts = POOLS.getOrDefault(pool, type.matches("TIME.*|DATE") ? OLD_TIMES_TOO : NUMBERS);
    List<@Nullable Object> values = new ArrayList<>();
    Stream.of(texts.split("\\|", -1))
        .map(text -> value(type, text))
        .filter(Objects::nonNull)
        .distinct()
        .forEach(values::add);
    if (type.equals("DOUBLE") || type.equals("FLOAT")) {
      Stream.of("NaN", "Infinity", "-0.0").forEach(text -> values.add(value(type, text)));
    }
    if (!CONSTANTS.contains(pool)) {
      values.add(null);
    }
    return values;
  }

  /** Null if it does not fit. */
  private static @Nullable Object value(String type, String text) {
    String[] parts = type.split("[(), ]+", -1);
    try {
      return switch (parts[0]) {
        case "TINYINT" -> new BigDecimal(text).byteValueExact();
        case "SMALLINT" -> new BigDecimal(text).shortValueExact();
        case "INT" -> new BigDecimal(text).intValueExact();
        case "BIGINT" -> new BigDecimal(text).longValueExact();
        case "FLOAT" -> Float.valueOf(text);
        case "DOUBLE" -> Double.valueOf(text);
        case "BOOLEAN" -> Boolean.valueOf(text);
        case "DECIMAL" -> {
          BigDecimal number =
              new BigDecimal(text).setScale(Integer.parseInt(parts[2]), RoundingMode.DOWN);
          yield number.precision() > Integer.parseInt(parts[1]) ? null : number;
        }
        case "DATE" -> time(text, "0").toLocalDate();
        // An input has no TIME, and on 2.2 no cast gives one with a fraction.
        case "TIME" ->
            time(text, CalciteEngine.RELEASE == Release.V2_2 ? "0" : parts[1]).toLocalTime();
        case "TIMESTAMP" -> time(text, parts[1]);
        default -> text;
      };
    } catch (ArithmeticException doesNotFit) {
      return null;
    }
  }

  private static LocalDateTime time(String text, String digits) {
    LocalDateTime time = LocalDateTime.parse(text.replace(' ', 'T'));
    return digits.equals("0") ? time.withNano(0) : time;
  }

  Operand orNull() {
    List<@Nullable Object> all = new ArrayList<>(values);
    all.add(null);
    return new Operand(type.replace(" NOT NULL", ""), all, constant);
  }

  /** Whether a number is so large, or so far from one, that a result may not fit its type. */
  static boolean isExtreme(@Nullable Object value) {
    return value instanceof Number number && !(Math.abs(number.doubleValue()) < 100);
  }

  /** A value as one would write it in a query, so with the digits that it needs. */
  String literal(Object value) {
    if (type.equals("INTERVAL") || type.equals("MONTHS")) {
      return "INTERVAL " + value;
    }
    if (value instanceof String text) {
      return "'" + text.replace("'", "''") + "'";
    }
    if (value instanceof LocalDateTime time) {
      String pattern =
          time.equals(time.withNano(0)) ? "uuuu-MM-dd HH:mm:ss" : "uuuu-MM-dd HH:mm:ss.SSS";
      return "TIMESTAMP '" + DateTimeFormatter.ofPattern(pattern, Locale.ROOT).format(time) + "'";
    }
    if (value instanceof LocalTime time) {
      return "TIME '" + DateTimeFormatter.ISO_LOCAL_TIME.format(time) + "'";
    }
    if (value instanceof LocalDate) {
      return "DATE '" + value + "'";
    }
    if (value instanceof BigDecimal number) {
      BigDecimal bare = number.stripTrailingZeros();
      return "(" + bare.setScale(Math.max(1, bare.scale())).toPlainString() + ")";
    }
    if (value instanceof Double number) {
      return "(" + number + (number.toString().contains("E") ? ")" : "E0)");
    }
    return value instanceof Integer || value instanceof Boolean
        ? "(" + value + ")"
        : "CAST(%s AS %s)".formatted(value, type);
  }
}
