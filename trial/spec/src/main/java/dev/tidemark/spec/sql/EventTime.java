package dev.tidemark.spec.sql;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads a table's WATERMARK clause back to the columns that its records hold. */
final class EventTime {
  private static final Pattern INTERVAL =
      Pattern.compile("- INTERVAL (\\d{1,9}(?:\\.\\d+)?) (SECOND|MINUTE|HOUR|DAY)S?( \\(.*\\))?");
  private static final Map<String, Integer> UNIT_MILLIS =
      Map.of("SECOND", 1_000, "MINUTE", 60_000, "HOUR", 3_600_000, "DAY", 86_400_000);
  private static final Pattern MILLIS =
      Pattern.compile("TO_TIMESTAMP_LTZ \\( [^*/,()]+(, 3 )?\\)|/ 1000\\b");
  private static final Pattern SECONDS =
      Pattern.compile(
          "TO_TIMESTAMP_LTZ \\( [^*/,()]+, 0 \\)|UNIXTIME \\( [^*/,()]+[,)]|\\* 1000\\b");
  private static final String USUAL_PATTERN = "yyyy-MM-dd HH:mm:ss";
  private static final Pattern READS =
      Pattern.compile(
          "x|TO_TIMESTAMP_LTZ \\( x( , [03']|( \\* 1000 , 3)?) \\)|CASE( WHEN (?:(?!THEN).)*+THEN x)++ ELSE x END"
              + "|TO_TIMESTAMP \\( (x( , ')?|FROM_UNIXTIME \\( x \\)|(REPLACE \\( )+x( , ' , ' \\))+) \\)");
  private static final Pattern CUTS =
      Pattern.compile(
          "TO_TIMESTAMP \\( FROM_UNIXTIME \\( x / 1000 \\) \\)|TO_TIMESTAMP_LTZ \\( x / 1000 , 0 \\)");

  private EventTime() {}

  /** How far the watermark stays behind. Empty if the clause is more than a plain interval. */
  static OptionalLong delayMillis(Table table) {
    Cursor clause = new Cursor(table.watermark);
    if (table.rowtime.isEmpty() || !clause.path().equals(table.rowtime)) {
      return OptionalLong.empty();
    }
    Matcher interval = INTERVAL.matcher(spelled(clause.rest()));
    if (!interval.matches()) {
      return clause.hasMore() ? OptionalLong.empty() : OptionalLong.of(0);
    }
    int unit = Objects.requireNonNull(UNIT_MILLIS.get(interval.group(2)));
    return OptionalLong.of(
        new BigDecimal(interval.group(1)).multiply(BigDecimal.valueOf(unit)).longValue());
  }

  /**
   * The columns that hold the event time, each with its spelling if its type does not tell that.
   * Several do if the time is chosen among them. None does if the expression is not understood.
   */
  static Map<String, String> columns(Table table) {
    Map<String, ColumnType> leaves = table.leaves();
    if (leaves.containsKey(table.rowtime)) {
      return Map.of(table.rowtime, "");
    }
    List<Token> expression = table.computed.getOrDefault(table.rowtime, List.of());
    List<String> named = new ArrayList<>();
    for (Cursor cursor = new Cursor(expression); cursor.hasMore(); ) {
      named.add(cursor.path());
    }
    leaves.keySet().retainAll(named);
    Map<String, String> columns = new LinkedHashMap<>();
    leaves.forEach(
        (name, type) -> {
          if (type.isTimestamp()) {
            columns.put(name, "");
          } else if (leaves.size() > 1) {
            return;
          } else if (type.isText()) {
            columns.put(name, " as \"" + pattern(expression) + "\"");
          } else if (MILLIS.matcher(spelled(expression)).find()) {
            columns.put(name, "");
          } else if (SECONDS.matcher(spelled(expression)).find()) {
            columns.put(name, " as seconds");
          }
        });
    return columns;
  }

  /** Whether an expression gives just the time that its column spells, or one of several does. */
  static boolean onlyReadsIt(List<Token> expression) {
    return READS.matcher(shapeOf(expression)).matches();
  }

  static boolean cutsItToSeconds(List<Token> expression) {
    return CUTS.matcher(shapeOf(expression)).matches();
  }

  /** With {@code x} for a column, and a quote for any text but the usual pattern. */
  private static String shapeOf(List<Token> expression) {
    return expression.stream()
        .map(
            token ->
                switch (token.kind()) {
                  case STRING -> token.text().equals(USUAL_PATTERN) ? "''" : "'";
                  case QUOTED_NAME -> "X";
                  default -> token.text().toUpperCase(Locale.ROOT);
                })
        .collect(Collectors.joining(" "))
        .replace(" , ''", "")
        .replaceAll(
            "(?U)(^|\\( |THEN |ELSE )\\w+(?: \\. \\w+)*+(?=$| [,)*/]| AS | WHEN | ELSE | END)",
            "$1x")
        .replaceFirst("^CAST \\( (.*) AS TIMESTAMP(_LTZ)? \\( 3 \\) \\)$", "$1");
  }

  static String pattern(List<Token> expression) {
    return expression.stream()
        .filter(token -> token.kind() == Token.Kind.STRING && token.text().contains("yy"))
        .map(Token::text)
        .findFirst()
        .orElse(USUAL_PATTERN);
  }

  private static String spelled(List<Token> tokens) {
    return tokens.stream()
        .map(token -> token.text().toUpperCase(Locale.ROOT))
        .collect(Collectors.joining(" "));
  }
}
