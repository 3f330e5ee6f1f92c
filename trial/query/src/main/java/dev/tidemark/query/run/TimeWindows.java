package dev.tidemark.query.run;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** The window functions. Each row goes on once for each of its windows, with its start and end. */
final class TimeWindows {
  /** In the sizes of windows that slide. The parts of one such size are in two stretches. */
  private static final int SIZES_IN_A_STRETCH = 32;

  private final TableFunctionScan scan;
  private final String name;
  private final List<Integer> described = new ArrayList<>();
  private final int width;
  private final int time;

  /** From one window's end to the next one's, or the gap of sessions. */
  private final long step;

  /** The length of the longest window. For sessions, it is by how much the gap's end is open. */
  private final long size;

  private final long offset;
  private final boolean slide;

  TimeWindows(TableFunctionScan scan, Steps steps) {
    this.scan = scan;
    RexCall call = (RexCall) scan.getCall();
    RelNode input = scan.getInput(0);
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
    name = call.getOperator().getName();
    // An offset that is left out is 0.
    long[] lengths = millis.add(0).build().toArray();
    if (lengths[0] <= 0 || (name.equals("CUMULATE") && lengths[1] % lengths[0] != 0)) {
      throw new IllegalArgumentException(
          name + " needs a positive length, and a step that divides its size");
    }
    width = Steps.widthOf(input);
    time = described.get(0);
    step = lengths[0];
    boolean tumble = name.equals("TUMBLE");
    size = lengths[tumble ? 0 : 1];
    slide = tumble || name.equals("HOP");
    offset = name.equals("SESSION") ? 0 : lengths[tumble ? 1 : 2];
  }

  Rows rows(ImmutableBitSet read, Steps steps) {
    RelNode input = scan.getInput(0);
    Rows rows =
        steps.of(input, read.intersect(Steps.allOf(input)).union(ImmutableBitSet.of(described)));
    Key key = new Key(described.subList(1, described.size()));
    if (name.equals("SESSION")) {
      return (shelf, out) -> Buckets.byKey(rows, key, shelf, own -> sessions(own, out));
    }
    return slide
        ? (shelf, out) -> rows.forEach(shelf, row -> hop(row, out))
        : (shelf, out) -> rows.forEach(shelf, row -> cumulate(row, out));
  }

  /** Whether each row has a window, and may have several. */
  boolean overlap() {
    return !name.equals("SESSION") && size > step;
  }

  /** Whether no two windows have the same start. */
  boolean slide() {
    return slide;
  }

  long step() {
    return step;
  }

  /** Tumbling windows, each of which lies wholly inside or outside each of these. */
  RelNode slices(RexBuilder rex) {
    RexCall call = (RexCall) scan.getCall();
    List<RexNode> operands = new ArrayList<>();
    call.getOperands().stream().filter(each -> each.isA(SqlKind.DESCRIPTOR)).forEach(operands::add);
    var seconds = new SqlIntervalQualifier(TimeUnit.SECOND, null, SqlParserPos.ZERO);
    for (long millis : List.of(LongMath.gcd(step, size), offset)) {
      operands.add(rex.makeIntervalLiteral(BigDecimal.valueOf(millis), seconds));
    }
    return scan.copy(
        scan.getTraitSet(),
        scan.getInputs(),
        rex.makeCall(call.getType(), SqlStdOperatorTable.TUMBLE, operands),
        scan.getElementType(),
        scan.getRowType(),
        scan.getColumnMappings());
  }

  /** Of the last window that has a time. */
  long lastStartFor(long at) {
    return at - Math.floorMod(at - offset, slide ? step : size);
  }

  /** Of the first window that has a time. */
  long firstEndFor(long at) {
    return at + step - Math.floorMod(at - offset - size, step);
  }

  long startOf(long end) {
    return slide ? end - size : lastStartFor(end - 1);
  }

  /** Time is cut into stretches, and this is the number of the one in which a window starts. */
  long stretchOf(long start) {
    return Math.floorDiv(start - offset, stretchMillis());
  }

  /** Of the first window that starts in a stretch. */
  long firstEndIn(long stretch) {
    return offset + stretch * stretchMillis() + (slide ? size : step);
  }

  private long stretchMillis() {
    return slide ? SIZES_IN_A_STRETCH * size / step * step : size;
  }

  private static int placeOf(RexNode column, RelNode input) {
    return column instanceof RexInputRef place
        ? place.getIndex()
        : input.getRowType().getFieldNames().indexOf(RexLiteral.stringValue(column));
  }

  private void hop(@Nullable Object[] row, RowSink out) {
    long at = timeOf(row);
    for (long start = lastStartFor(at); start + size > at; start -= step) {
      out.accept(within(row, start, start + size));
    }
  }

  private void cumulate(@Nullable Object[] row, RowSink out) {
    long at = timeOf(row);
    long start = lastStartFor(at);
    for (long end = start + size; end > at; end -= step) {
      out.accept(within(row, start, end));
    }
  }

  /** Two rows that are just the gap apart share a session, unless there is a second length. */
  private void sessions(List<@Nullable Object[]> rows, RowSink out) {
    rows.sort(Comparator.comparingLong(this::timeOf));
    for (int first = 0, next = 1; next <= rows.size(); next++) {
      long end = timeOf(rows.get(next - 1)) + step;
      if (next == rows.size() || timeOf(rows.get(next)) + size > end) {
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
