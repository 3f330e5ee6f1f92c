package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * {@code GROUP BY} windows that overlap, at a cost that grows with the rows and the results, and
 * not with the windows of each row.
 *
 * <p>The rows of one key and one slice of time are totalled into <em>parts</em>. The windows then
 * pass over each key's parts in the order of time, and their totals take in and give up parts.
 */
final class SlicedGroups implements Rows {
  /** The parts that are still open are few, so that they stay in the processor's cache. */
  private static final int ROWS_PER_OPEN_PART = 8;

  /** A part is its slice's bound, its key, the terms of distinct totals, and the other totals. */
  private static final int SLICE = 0;

  private final TimeWindows windows;
  private final Rows rows;
  private final boolean byEnds;
  private final Parts parts;
  private final int keyWidth;

  /** For each column of the result's key, the part's, or -1 if it is one of {@link #ofWindow}. */
  private final int[] sources;

  private final Formula ofWindow;
  private final List<Formula> conditions;

  private SlicedGroups(Aggregate step, Windowed input, int bound, Steps steps) {
    windows = input.windows();
    byEnds = input.is(bound, Windowed.END);
    List<Integer> grouped = step.getGroupSet().asList();
    List<Integer> key = new ArrayList<>(List.of(bound));
    grouped.stream().filter(column -> !input.ofWindow().containsKey(column)).forEach(key::add);
    keyWidth = key.size();
    sources = grouped.stream().mapToInt(each -> each == bound ? -1 : key.indexOf(each)).toArray();
    parts = new Parts(key, step.getAggCallList(), windows.slide());
    rows =
        Groups.counted(
            step,
            steps.of(
                input.bySlices(),
                ImmutableBitSet.of(RelOptUtil.getAllFields(step))
                    .except(ImmutableBitSet.of(input.ofWindow().keySet()))
                    .set(bound)));
    RelDataType time = steps.rex.getTypeFactory().createSqlType(SqlTypeName.TIMESTAMP, 3);
    RelDataType bounds =
        steps.rex.getTypeFactory().createStructType(List.of(time, time), List.of("f0", "f1"));
    RexNode unread = new RexInputRef(Windowed.START, time);
    ofWindow =
        steps.formulas.of(
            grouped.stream().map(column -> input.ofWindow().getOrDefault(column, unread)).toList(),
            bounds);
    conditions =
        input.conditions().stream().map(each -> steps.formulas.of(List.of(each), bounds)).toList();
  }

  /** Null unless each group is of one window, and its totals can be made of parts. */
  static @Nullable Rows of(Aggregate step, Steps steps) {
    Windowed input = Windowed.of(step.getInput(), steps);
    if (input == null
        || step.getGroupType() != Aggregate.Group.SIMPLE
        || step.getGroupSet().intersects(input.mixed())
        || !step.getAggCallList().stream()
            .allMatch(call -> Parts.suit(call) && input.areOfTheEvent(columnsOf(call)))) {
      return null;
    }
    for (int column : step.getGroupSet()) {
      if (input.is(column, Windowed.END)
          || (input.is(column, Windowed.START) && input.windows().slide())) {
        return new SlicedGroups(step, input, column, steps);
      }
    }
    return null;
  }

  private static ImmutableBitSet columnsOf(AggregateCall call) {
    return ImmutableBitSet.of(call.getArgList()).setIf(call.filterArg, call.hasFilter());
  }

  @Override
  public void forEach(Shelf shelf, RowSink out) {
    Key ofAPass =
        new Key(
            IntStream.concat(IntStream.range(1, keyWidth), IntStream.of(parts.width()))
                .boxed()
                .toList());
    Buckets.byKey(this::forEachPart, ofAPass, shelf, own -> pass(own, shelf, out));
  }

  /**
   * Gives each with a further column, the stretch of time in which some of its windows start. So
   * only a few windows' parts need be on the heap at once. A slice may have several parts.
   */
  private void forEachPart(Shelf shelf, RowSink out) {
    RowSink inStretches =
        part -> {
          long time = timeOf(part);
          long last = windows.stretchOf(windows.lastStartFor(time));
          for (long at = windows.stretchOf(windows.startOf(windows.firstEndFor(time)));
              at <= last;
              at++) {
            @Nullable Object[] placed = Arrays.copyOf(part, part.length + 1);
            placed[part.length] = at;
            out.accept(placed);
          }
        };
    parts.of(rows, ROWS_PER_OPEN_PART).forEach(shelf, inStretches);
  }

  /** Gives the windows of one key that start in one stretch. */
  private void pass(List<@Nullable Object[]> own, Shelf shelf, RowSink out) {
    own.sort(Comparator.comparingLong(this::timeOf));
    long stretch = (Long) Objects.requireNonNull(own.get(0)[parts.width()]);
    Frame[] frames =
        parts.wholes().stream().map(each -> new Frame(each, own)).toArray(Frame[]::new);
    int from = 0;
    int to = 0;
    for (long end = windows.firstEndIn(stretch); ; end += windows.step()) {
      while (from < own.size() && timeOf(own.get(from)) < windows.startOf(end)) {
        from++;
      }
      if (from == own.size()) {
        return;
      }
      end = Math.max(end, windows.firstEndFor(timeOf(own.get(from))));
      long start = windows.startOf(end);
      if (windows.stretchOf(start) != stretch) {
        return;
      }
      while (to < own.size() && timeOf(own.get(to)) < end) {
        to++;
      }
      shelf.effort.spend(1);
      @Nullable Object[] bounds = {start, end};
      if (isKept(bounds)) {
        @Nullable Object[] result = keyOf(own.get(from), bounds, frames.length);
        for (int i = 0; i < frames.length; i++) {
          result[sources.length + i] = frames[i].over(from, to, shelf.effort);
        }
        out.accept(result);
      }
    }
  }

  private boolean isKept(@Nullable Object[] bounds) {
    for (Formula condition : conditions) {
      if (!condition.holdsFor(bounds)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Object[] keyOf(@Nullable Object[] part, @Nullable Object[] bounds, int more) {
    @Nullable Object[] values = ofWindow.of(bounds);
    @Nullable Object[] result = new Object[sources.length + more];
    for (int i = 0; i < sources.length; i++) {
      result[i] = sources[i] < 0 ? values[i] : part[sources[i]];
    }
    return result;
  }

  /** A time within its slice. */
  private long timeOf(@Nullable Object[] part) {
    return (Long) Objects.requireNonNull(part[SLICE]) - (byEnds ? 1 : 0);
  }
}
