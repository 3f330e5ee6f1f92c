package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * {@code GROUP BY} one set of columns. The first groups are totalled as their rows come, and the
 * rows of any further ones wait in buckets.
 */
final class Groups {
  /** In rows. Such a value stays on the heap until its group ends. */
  private static final int COST_OF_A_DISTINCT_VALUE = 4;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Group(@Nullable Object[] result, Total[] totals) {}

  private final Aggregate step;
  private final ImmutableBitSet columns;
  private final Key key;
  private final Measure[] measures;
  private final int[] filters;

  /** For each column of the result's key, the input's, or -1 if this set lacks it. */
  private final int[] sources;

  private Groups(Aggregate step, ImmutableBitSet columns, Steps steps) {
    this.step = step;
    this.columns = columns;
    key = new Key(columns);
    measures =
        step.getAggCallList().stream()
            .map(call -> measureOf(call, columns, step, steps))
            .toArray(Measure[]::new);
    filters = step.getAggCallList().stream().mapToInt(call -> call.filterArg).toArray();
    sources =
        IntStream.of(step.getGroupSet().toArray())
            .map(column -> columns.get(column) ? column : -1)
            .toArray();
  }

  static Rows of(Aggregate step, Steps steps) {
    Rows input = steps.of(step.getInput(), ImmutableBitSet.of(RelOptUtil.getAllFields(step)));
    int distinct = (int) step.getAggCallList().stream().filter(AggregateCall::isDistinct).count();
    Rows rows = distinct == 0 ? input : Effort.counted(input, distinct * COST_OF_A_DISTINCT_VALUE);
    List<Groups> sets =
        step.getGroupSets().stream().map(set -> new Groups(step, set, steps)).toList();
    return (shelf, out) -> sets.forEach(set -> set.total(rows, shelf, 0, out));
  }

  private static Measure measureOf(
      AggregateCall call, ImmutableBitSet columns, Aggregate step, Steps steps) {
    SqlKind kind = call.getAggregation().getKind();
    if (kind == SqlKind.GROUPING || kind == SqlKind.LITERAL_AGG) {
      Total constant =
          new Choices.Constant(
              kind == SqlKind.GROUPING
                  ? (Object)
                      call.getArgList().stream()
                          .mapToLong(column -> columns.get(column) ? 0 : 1)
                          .reduce(0, (bits, bit) -> 2 * bits + bit)
                  : steps.formulas.of(call.rexList, step.getRowType()).of(new Object[0])[0]);
      return new Measure(new int[0], -1, () -> constant);
    }
    Measure plain = Measure.of(call.getAggregation(), call.getArgList(), call.isDistinct(), false);
    Comparator<@Nullable Object[]> order = Order.by(call.collation.getFieldCollations());
    return call.collation.getKeys().isEmpty()
        ? plain
        : new Measure(
            plain.terms(),
            plain.filter(),
            () -> new Choices.Sorted(plain.totals(), order, new ArrayList<>()));
  }

  private void total(Rows rows, Shelf shelf, int depth, RowSink out) {
    Map<@Nullable Object, Group> groups = new LinkedHashMap<>();
    Buckets waiting = new Buckets(shelf, key, depth);
    int most =
        depth < Buckets.MOST_DEPTH ? shelf.mostRows / (1 + measures.length / 4) : Integer.MAX_VALUE;
    if (columns.isEmpty()) {
      groups.put(key.of(new Object[0]), start(new Object[0]));
    }
    rows.forEach(
        shelf,
        row -> {
          Object own = key.of(row);
          Group group = groups.get(own);
          if (group == null && groups.size() >= most) {
            waiting.accept(row);
            return;
          } else if (group == null) {
            group = start(row);
            groups.put(own, group);
          }
          add(row, group.totals);
        });
    groups.values().forEach(group -> out.accept(finish(group)));
    groups.clear();
    IntStream.range(0, Buckets.COUNT)
        .filter(waiting::has)
        .forEach(number -> total(waiting.take(number), shelf, depth + 1, out));
  }

  private Group start(@Nullable Object[] row) {
    Group group = new Group(new Object[Steps.widthOf(step)], new Total[measures.length]);
    for (int i = 0; i < sources.length; i++) {
      group.result[i] = sources[i] < 0 ? null : row[sources[i]];
    }
    Arrays.setAll(group.totals, i -> measures[i].totals().get());
    return group;
  }

  private void add(@Nullable Object[] row, Total[] totals) {
    for (int i = 0; i < totals.length; i++) {
      if ((filters[i] < 0 || Boolean.TRUE.equals(row[filters[i]])) && measures[i].takes(row)) {
        totals[i].add(row);
      }
    }
  }

  private @Nullable Object[] finish(Group group) {
    for (int i = 0; i < measures.length; i++) {
      group.result[sources.length + i] = group.totals[i].result();
    }
    return group.result;
  }
}
