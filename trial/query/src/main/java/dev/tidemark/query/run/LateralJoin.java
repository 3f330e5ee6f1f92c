package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** Runs its right side once for each left row, as for {@code UNNEST}. */
final class LateralJoin {
  private LateralJoin() {}

  static Rows of(Correlate join, ImmutableBitSet read, Steps steps) {
    int split = Steps.widthOf(join.getLeft());
    Rows left =
        steps.of(
            join.getLeft(),
            read.intersect(Steps.allOf(join.getLeft())).union(join.getRequiredColumns()));
    Rows right = steps.of(join.getRight(), Steps.allOf(join.getRight()));
    JoinRelType type = join.getJoinType();
    return (shelf, out) ->
        left.forEach(
            shelf,
            row -> {
              steps.formulas.outerRows.put(join.getCorrelationId(), row);
              List<@Nullable Object[]> partners = new ArrayList<>();
              right.forEach(shelf, partners::add);
              if (partners.isEmpty()
                  ? type == JoinRelType.LEFT || type == JoinRelType.ANTI
                  : type == JoinRelType.SEMI) {
                out.accept(Arrays.copyOf(row, Steps.widthOf(join)));
              } else if (type.projectsRight()) {
                for (@Nullable Object[] partner : partners) {
                  @Nullable Object[] both = Arrays.copyOf(row, Steps.widthOf(join));
                  System.arraycopy(partner, 0, both, split, partner.length);
                  out.accept(both);
                }
              }
            });
  }
}
