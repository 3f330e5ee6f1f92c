package dev.tidemark.generator.job;

import java.util.ArrayList;
import java.util.List;

/**
 * The job's inputs: {@code trades}, and for a join {@code quotes}.
 *
 * @param key {@code account}, which is a string, or {@code desk}, which is a long
 * @param disorderMillis 0 if the job has no event time
 * @param wide whether numbers have so many values that chance meets no threshold and no tie
 */
public record Source(String key, boolean avro, long disorderMillis, boolean wide, int keys) {
  public static final int EVENTS = 600;
  public static final long SPAN_MILLIS = 3_600_000;
  public static final long IDLENESS_MILLIS = 300_000;

  public boolean timed() {
    return disorderMillis > 0;
  }

  public List<Column> columns(String input) {
    List<Column> columns = new ArrayList<>();
    columns.add(key.equals("account") ? Column.text(key) : Column.whole(key));
    columns.add(Column.whole(input.equals("trades") ? "id" : "quote"));
    if (timed()) {
      columns.add(Column.whole("ts"));
    }
    if (input.equals("trades")) {
      columns.addAll(List.of(Column.whole("qty"), Column.decimal("price", 10, priceScale())));
    } else {
      columns.add(Column.decimal("rate", 6, 4));
    }
    return columns;
  }

  public int priceScale() {
    return wide ? 8 : 2;
  }

  /** The values of a field, as a spec describes them. */
  public String range(String field) {
    return switch (field) {
      case "account" -> "string";
      case "desk" -> "long -5_000_000_000..5_000_000_000";
      case "id", "quote" -> "id";
      case "qty" -> wide ? "long 1..1_000_000" : "long -20..50";
      case "price" -> wide ? "decimal 0.00000001..9.99999999" : "decimal 0.01..9.99";
      case "rate" -> "decimal 0.0001..9.9999";
      default -> throw new IllegalArgumentException("No input describes " + field);
    };
  }
}
