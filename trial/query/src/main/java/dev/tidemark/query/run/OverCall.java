package dev.tidemark.query.run;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBound;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** Computes one call with {@code OVER}, for the rows of one partition. */
final class OverCall {
  private static final Set<SqlKind> UNFRAMED =
      Set.of(SqlKind.ROW_NUMBER, SqlKind.RANK, SqlKind.DENSE_RANK, SqlKind.LAG, SqlKind.LEAD);

  final List<Integer> partition;

  private final SqlKind kind;
  private final RexWindow window;
  private final List<Integer> terms;
  private final List<RelFieldCollation> keys;
  final Comparator<@Nullable Object[]> order;
  private final @Nullable Measure measure;

  OverCall(RexOver over, Columns columns) {
    kind = over.getKind();
    window = over.getWindow();
    partition = window.partitionKeys.stream().map(columns::placeOf).toList();
    terms = over.getOperands().stream().map(columns::placeOf).toList();
    keys =
        window.orderKeys.stream()
            .map(
                key ->
                    new RelFieldCollation(
                        columns.placeOf(key.left), key.getDirection(), key.getNullDirection()))
            .toList();
    order = Order.by(keys);
    for (RexWindowBound bound : List.of(window.getLowerBound(), window.getUpperBound())) {
      RexNode offset = bound.getOffset();
      if (offset != null
          && (!(offset instanceof RexLiteral)
              || SqlTypeName.YEAR_INTERVAL_TYPES.contains(offset.getType().getSqlTypeName()))) {
        throw new IllegalArgumentException(
            "a frame's length must be a plain number, or an interval in days or shorter units");
      }
    }
    measure =
        UNFRAMED.contains(kind)
            ? null
            : Measure.of(
                over.getAggOperator(),
                terms,
                over.isDistinct(),
                !window.getLowerBound().isUnbounded());
  }

  /** Of rows that tie, the one that came first is first. */
  void fill(List<@Nullable Object[]> arrived, int column, Effort effort) {
    List<@Nullable Object[]> rows = new ArrayList<>(arrived);
    rows.sort(order);
    if (measure != null) {
      Frame frame = new Frame(measure, rows);
      for (int place = 0; place < rows.size(); place++) {
        int first = edge(rows, place, window.getLowerBound(), 0);
        int end = edge(rows, place, window.getUpperBound(), 1);
        rows.get(place)[column] = frame.over(first, end, effort);
      }
      return;
    }
    long rank = 0;
    for (int place = 0; place < rows.size(); place++) {
      if (kind == SqlKind.LAG || kind == SqlKind.LEAD) {
        rows.get(place)[column] = neighbour(rows, place);
        continue;
      }
      if (kind == SqlKind.ROW_NUMBER
          || place == 0
          || order.compare(rows.get(place - 1), rows.get(place)) != 0) {
        rank = kind == SqlKind.DENSE_RANK ? rank + 1 : place + 1;
      }
      rows.get(place)[column] = rank;
    }
  }

  private @Nullable Object neighbour(List<@Nullable Object[]> rows, int place) {
    @Nullable Object[] row = rows.get(place);
    long offset =
        terms.size() > 1 ? ((Number) Objects.requireNonNull(row[terms.get(1)])).longValue() : 1;
    long other = kind == SqlKind.LAG ? place - offset : place + offset;
    if (other >= 0 && other < rows.size()) {
      return rows.get((int) other)[terms.get(0)];
    }
    return terms.size() > 2 ? row[terms.get(2)] : null;
  }

  /**
   * @param past 0 for the first row that is on the bound or after it, and 1 for the first after it
   */
  private int edge(List<@Nullable Object[]> rows, int place, RexWindowBound bound, int past) {
    if (bound.isUnbounded()) {
      return bound.isPreceding() ? 0 : rows.size();
    }
    BigDecimal length =
        bound.isCurrentRow()
            ? BigDecimal.ZERO
            : Objects.requireNonNull(
                ((RexLiteral) Objects.requireNonNull(bound.getOffset()))
                    .getValueAs(BigDecimal.class));
    BigDecimal offset = bound.isPreceding() ? length.negate() : length;
    if (window.isRows()) {
      return (int) Math.max(0, Math.min(rows.size(), place + offset.longValue() + past));
    }
    @Nullable Object[] target =
        bound.isCurrentRow() ? rows.get(place) : moved(rows.get(place), offset);
    return Order.first(0, rows.size(), other -> order.compare(rows.get(other), target) >= past);
  }

  /** A row that comes so much later in the order. */
  private @Nullable Object[] moved(@Nullable Object[] row, BigDecimal offset) {
    int column = keys.get(0).getFieldIndex();
    BigDecimal by = keys.get(0).direction.isDescending() ? offset.negate() : offset;
    @Nullable Object[] target = Arrays.copyOf(row, row.length);
    if (row[column] instanceof Long number) {
      target[column] = Math.addExact(number, by.longValueExact());
    } else if (row[column] instanceof BigDecimal number) {
      target[column] = number.add(by);
    } else if (row[column] != null) {
      throw new IllegalArgumentException(
          "a RANGE needs an order by a TIMESTAMP, a BIGINT or a DECIMAL");
    }
    return target;
  }
}
