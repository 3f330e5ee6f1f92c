package dev.tidemark.query.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One measure of a range of rows, both of whose ends only move forwards. */
final class Frame {
  /** So many take as long as a row takes to pass a step. */
  private static final int ADDITIONS_PER_ROW = 32;

  private final Measure measure;
  private final List<@Nullable Object[]> rows;
  private Total total;
  private int from;
  private int to;

  Frame(Measure measure, List<@Nullable Object[]> rows) {
    this.measure = measure;
    this.rows = rows;
    total = measure.totals().get();
  }

  /**
   * Gives the total of the rows from the first up to the end.
   *
   * @param effort pays for the rows that are added again, if the total cannot take any out
   */
  @Nullable Object over(int first, int end, Effort effort) {
    while (from < Math.min(first, to)
        && (!measure.takes(rows.get(from)) || total.remove(rows.get(from)))) {
      from++;
    }
    if (from < first) {
      effort.spend(Math.max(0, to - first) / ADDITIONS_PER_ROW);
      total = measure.totals().get();
      from = first;
      to = first;
    }
    for (; to < end; to++) {
      if (measure.takes(rows.get(to))) {
        total.add(rows.get(to));
      }
    }
    return total.result();
  }
}
