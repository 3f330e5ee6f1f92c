package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** The window functions. Each row goes on once for each of its windows, with its start and end. */
final class TimeWindows {
  private final int width;
  private final int time;
  private final long[] lengths;

  private TimeWindows(int width, int time, long[] lengths) {
    this.width = width;
    this.time = time;
    this.lengths = lengths;
  }

  static Rows of(TableFunctionScan scan, ImmutableBitSet read, Steps steps) {
    RexCall call = (RexCall) scan.getCall();
    RelNode input = scan.getInput(0);
    List<Integer> described = new ArrayList<>();
    LongStream.Builder millis = LongStream.builder();
    for (RexNode operand : call.getOperands()) {
      if (operand.isA(SqlKind.DESCRIPTOR)) {
        ((RexCall) operand).getOperands().forEach(column -> described.add(placeOf(column, input)));
      } else if (SqlTypeName.DAY_INTERVAL_TYPES.contains(operand.getType().getSqlTypeName())) {
        millis.add(
            (Long)
                Objects.requireNonNull(
                    steps.formulas.of(List.of(operand), input.getRowType()).of(new Object[0])[0]));
      } else if (!operand.isA(SqlKind.DEFAULT)) {
        throw new IllegalArgumentException("a window's length must be in days or shorter units");
      }
    }
    String name = call.getOperator().getName();
    // An offset that is left out is 0.
    long[] lengths = millis.add(0).build().toArray();
    if (lengths[0] <= 0 || (name.equals("CUMULATE") && lengths[1] % lengths[0] != 0)) {
      throw new IllegalArgumentException(
          name + " needs a positive length, and a step that divides its size");
    }
    TimeWindows windows = new TimeWindows(Steps.widthOf(input), described.get(0), lengths);
    Rows rows =
        steps.of(input, read.intersect(Steps.allOf(input)).union(ImmutableBitSet.of(described)));
    Key key = new Key(described.subList(1, described.size()));
    return switch (name) {
      case "TUMBLE" ->
          (shelf, out) -> rows.forEach(shelf, row -> windows.hop(row, lengths[0], lengths[1], out));
      case "HOP" ->
          (shelf, out) -> rows.forEach(shelf, row -> windows.hop(row, lengths[1], lengths[2], out));
      case "CUMULATE" -> (shelf, out) -> rows.forEach(shelf, row -> windows.cumulate(row, out));
      default -> (shelf, out) -> Buckets.byKey(rows, key, shelf, own -> windows.sessions(own, out));
    };
  }

  private static int placeOf(RexNode column, RelNode input) {
    return column instanceof RexInputRef place
        ? place.getIndex()
        : input.getRowType().getFieldNames().indexOf(RexLiteral.stringValue(column));
  }

  private void hop(@Nullable Object[] row, long size, long offset, RowSink out) {
    long at = timeOf(row);
    for (long start = at - Math.floorMod(at - offset, lengths[0]);
        start + size > at;
        start -= lengths[0]) {
      out.accept(within(row, start, start + size));
    }
  }

  private void cumulate(@Nullable Object[] row, RowSink out) {
    long at = timeOf(row);
    long start = at - Math.floorMod(at - lengths[2], lengths[1]);
    for (long end = start + lengths[1]; end > at; end -= lengths[0]) {
      out.accept(within(row, start, end));
    }
  }

  /** Two rows that are just the gap apart share a session, unless there is a second length. */
  private void sessions(List<@Nullable Object[]> rows, RowSink out) {
    rows.sort(Comparator.comparingLong(this::timeOf));
    for (int first = 0, next = 1; next <= rows.size(); next++) {
      long end = timeOf(rows.get(next - 1)) + lengths[0];
      if (next == rows.size() || timeOf(rows.get(next)) + lengths[1] > end) {
        long start = timeOf(rows.get(first));
        rows.subList(first, next).forEach(row -> out.accept(within(row, start, end)));
        first = next;
      }
    }
  }

  private long timeOf(@Nullable Object[] row) {
    return (Long) Objects.requireNonNull(row[time], "a window's time is null");
  }

  private @Nullable Object[] within(@Nullable Object[] row, long start, long end) {
    @Nullable Object[] windowed = Arrays.copyOf(row, width + 2);
    windowed[width] = start;
    windowed[width + 1] = end;
    return windowed;
  }
}
