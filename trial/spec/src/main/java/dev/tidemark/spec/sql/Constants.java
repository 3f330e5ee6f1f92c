package dev.tidemark.spec.sql;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;

/**
 * The values that a script or a query tests a column for. Random ones would pass no such filter.
 */
record Constants(Set<String> texts, LongSummaryStatistics numbers) {
  /** One of these ends a list of tested texts, and stands for all the others. */
  static final List<String> FILLERS = List.of("other", "x", "y", "z");

  private static final int WIDEST_CODES = 20;
  private static final List<String> NORMALIZERS = List.of("LOWER", "UPPER", "TRIM");

  static Constants of(Catalog catalog, String column) {
    Constants found = new Constants(new LinkedHashSet<>(), new LongSummaryStatistics());
    String name = column.substring(column.lastIndexOf('.') + 1);
    for (Statement query : catalog.tested()) {
      for (Cursor cursor = query.cursor(); cursor.hasMore(); ) {
        Token token = cursor.next();
        if (token.isName() && token.text().equals(name)) {
          found.add(new Cursor(cursor.rest()));
        } else if (token.isAny(NORMALIZERS)) {
          Cursor call = new Cursor(cursor.rest());
          if (call.items().stream().anyMatch(item -> item.name().equals(name))) {
            found.add(call);
          }
        }
      }
    }
    return found;
  }

  private void add(Cursor test) {
    if (test.take("IN") || test.take("NOT", "IN")) {
      test.items().forEach(item -> add(item.peek()));
    } else if (test.take("=") || test.take("<", ">") || test.take("!", "=")) {
      add(test.peek());
    } else if ((test.take("LIKE") || test.take("NOT", "LIKE"))
        && test.peek().kind() == Token.Kind.STRING) {
      texts.addAll(LikePatterns.samplesOf(test.peek().text()));
    }
  }

  private void add(Token value) {
    if (value.kind() == Token.Kind.STRING) {
      texts.add(value.text());
    } else if (value.text().matches("\\d{1,18}")) {
      numbers.accept(Long.parseLong(value.text()));
    }
  }

  /** Those of a string, and one that fits and is none of them. Otherwise empty. */
  List<String> symbols(ColumnType type) {
    List<String> symbols = new ArrayList<>(texts);
    FILLERS.stream()
        .filter(
            filler -> filler.length() <= type.size(Integer.MAX_VALUE) && !texts.contains(filler))
        .findFirst()
        .ifPresent(symbols::add);
    return type.isText() && !texts.isEmpty() ? symbols : List.of();
  }

  /**
   * The description of an integer that is used as a code, or empty. A test for 0 is no sign of
   * that. It may be an amount all the same, so it keeps some greater values.
   */
  String codes(ColumnType type) {
    long usualMax = type.name().equals("TINYINT") ? 100 : 1_000;
    String others = numbers.getMax() + 1 < usualMax ? " rarely to " + usualMax : "";
    return type.name().endsWith("INT")
            && numbers.getMax() > 0
            && numbers.getMax() - numbers.getMin() < WIDEST_CODES
        ? "long %d..%d".formatted(Math.max(0, numbers.getMin() - 1), numbers.getMax() + 1) + others
        : "";
  }
}
