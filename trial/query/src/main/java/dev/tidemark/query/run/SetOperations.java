package dev.tidemark.query.run;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** {@code UNION}, {@code INTERSECT} and {@code EXCEPT}. */
final class SetOperations {
  private SetOperations() {}

  static Rows of(SetOp sets, ImmutableBitSet read, Steps steps) {
    boolean streams = sets instanceof Union && sets.all;
    List<Rows> branches = new ArrayList<>();
    for (RelNode input : sets.getInputs()) {
      RexNode number = steps.rex.makeExactLiteral(BigDecimal.valueOf(branches.size()));
      branches.add(
          streams
              ? steps.of(input, read)
              : steps.extended(input, Steps.allOf(input), List.of(number)));
    }
    Rows all = (shelf, out) -> branches.forEach(branch -> branch.forEach(shelf, out));
    Key key = new Key(Steps.allOf(sets));
    return streams
        ? all
        : (shelf, out) -> Buckets.byKey(all, key, shelf, alike -> give(sets, alike, out));
  }

  /** Each of the equal rows ends in the number of its branch. */
  private static void give(SetOp sets, List<@Nullable Object[]> alike, RowSink out) {
    int width = Steps.widthOf(sets);
    int[] counts = new int[sets.getInputs().size()];
    for (@Nullable Object[] row : alike) {
      int branch = (Integer) Objects.requireNonNull(row[width]);
      counts[branch] = sets.all ? counts[branch] + 1 : 1;
    }
    int copies =
        switch (sets.kind) {
          case INTERSECT -> IntStream.of(counts).min().orElseThrow();
          case EXCEPT -> counts[0] - IntStream.of(counts).skip(1).sum();
          default -> 1;
        };
    for (int i = 0; i < copies; i++) {
      out.accept(Arrays.copyOf(alike.get(0), width));
    }
  }
}
