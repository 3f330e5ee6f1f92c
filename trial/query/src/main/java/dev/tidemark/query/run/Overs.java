package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.jspecify.annotations.Nullable;

/** A projection with {@code OVER}. The calls with one {@code PARTITION BY} share a pass. */
final class Overs {
  private Overs() {}

  static Rows of(List<RexNode> projection, RelNode input, @Nullable Top top, Steps steps) {
    Columns columns = new Columns(input, RelOptUtil.InputFinder.bits(projection, null));
    Map<RexOver, OverCall> calls = new LinkedHashMap<>();
    replacing(
            over -> {
              calls.computeIfAbsent(over, first -> new OverCall(over, columns));
              return over;
            })
        .visitEach(projection);
    Rows rows =
        top != null && input instanceof Join join
            ? columns.rows(steps, read -> new HashJoin(join, read, top.in(join), steps))
            : columns.rows(steps);

    List<RelDataType> types = new ArrayList<>(RelOptUtil.getFieldTypeList(input.getRowType()));
    types.addAll(RexUtil.types(columns.more));
    Map<RexOver, RexNode> results = new HashMap<>();
    Map<List<Integer>, Map<Integer, OverCall>> passes = new LinkedHashMap<>();
    calls.forEach(
        (over, call) -> {
          results.put(over, new RexInputRef(types.size(), over.getType()));
          passes.computeIfAbsent(call.partition, first -> new TreeMap<>()).put(types.size(), call);
          types.add(over.getType());
        });
    int most = top == null ? Integer.MAX_VALUE : Math.max(1, top.rows());
    boolean onlyCounts =
        top != null
            && projection.stream()
                .allMatch(each -> each instanceof RexOver || RexUtil.isNull(each));
    for (var pass : passes.entrySet()) {
      Key key = new Key(pass.getKey());
      rows =
          onlyCounts
              ? counted(rows, key, types.size(), most)
              : pass(rows, key, pass.getValue(), types.size(), most);
    }
    List<String> names = IntStream.range(0, types.size()).mapToObj(place -> "f" + place).toList();
    return steps.mapped(
        rows,
        replacing(over -> Objects.requireNonNull(results.get(over))).apply(projection),
        steps.rex.getTypeFactory().createStructType(types, names));
  }

  private static Rows pass(
      Rows rows, Key key, Map<Integer, OverCall> byColumn, int width, int most) {
    var order = byColumn.values().iterator().next().order;
    return (shelf, out) ->
        Buckets.byKey(
            rows,
            key,
            shelf,
            (best, row) -> Limit.keep(row, best, most, order),
            partition -> {
              partition.replaceAll(row -> Arrays.copyOf(row, width));
              byColumn.forEach((column, call) -> call.fill(partition, column, shelf.effort));
              partition.forEach(out::accept);
            });
  }

  /**
   * If nobody reads which row has which number, they are numbered as they come. So a search for a
   * row beyond a rank ends with the first partition that has one.
   */
  private static Rows counted(Rows rows, Key key, int width, int most) {
    return (shelf, out) ->
        Buckets.byKey(
            (same, wide) -> rows.forEach(same, row -> wide.accept(Arrays.copyOf(row, width))),
            key,
            shelf,
            (own, row) -> {
              if (own.size() < most) {
                own.add(row);
                // A row that comes back from a bucket may have been given already.
                if (row[width - 1] == null) {
                  row[width - 1] = (long) own.size();
                  out.accept(row);
                }
              }
            },
            given -> {});
  }

  private static RexShuttle replacing(Function<RexOver, RexNode> replacement) {
    return new RexShuttle() {
      @Override
      public RexNode visitOver(RexOver over) {
        return replacement.apply(over);
      }
    };
  }
}
