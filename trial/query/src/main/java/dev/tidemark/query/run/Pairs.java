package dev.tidemark.query.run;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.calcite.rel.core.AsofJoin;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Makes a join's rows of one left row and the right rows of its key. */
final class Pairs {
  private final JoinRelType type;
  private final List<JoinTerms.Bound> bounds;
  private final @Nullable Formula rest;
  private final int leftWidth;
  private final int rightWidth;

  /** Whether a left row pairs with one partner at most. */
  private final boolean once;

  /** How many partners it needs, beside those that tie with the last. */
  private final int most;

  private final boolean fromTheEnd;
  private final IntArrayList found = new IntArrayList();

  Pairs(Join join, JoinTerms terms, Top.@Nullable Nearest nearest, Steps steps) {
    type = join.getJoinType();
    bounds = terms.bounds;
    leftWidth = Steps.widthOf(join.getLeft());
    rightWidth = Steps.widthOf(join.getRight());
    RelDataType pair =
        SqlValidatorUtil.createJoinType(
            steps.rex.getTypeFactory(),
            join.getLeft().getRowType(),
            join.getRight().getRowType(),
            null,
            List.of());
    rest =
        terms.rest.isEmpty()
            ? null
            : steps.formulas.of(List.of(RexUtil.composeConjunction(steps.rex, terms.rest)), pair);
    once = join instanceof AsofJoin || !type.projectsRight();
    if (nearest != null && !bounds.isEmpty() && bounds.get(0).right() == nearest.column()) {
      most = nearest.rows();
      fromTheEnd = nearest.greatest();
    } else {
      most = Integer.MAX_VALUE;
      fromTheEnd = join instanceof AsofJoin && bounds.get(0).isUpper();
    }
  }

  /** Returns how many partners it has looked at. */
  int of(@Nullable Object[] left, Partners partners, RowSink out) {
    int tried = find(left, partners);
    give(left, partners, out);
    return tried;
  }

  private void give(@Nullable Object[] left, Partners partners, RowSink out) {
    if (!type.projectsRight()) {
      if (found.isEmpty() == (type == JoinRelType.ANTI)) {
        out.accept(Arrays.copyOf(left, leftWidth));
      }
      return;
    }
    if (found.isEmpty() && type.generatesNullsOnRight()) {
      out.accept(pair(left, new Object[rightWidth]));
    }
    for (int i = 0; i < found.size(); i++) {
      int place = found.getInt(fromTheEnd ? found.size() - 1 - i : i);
      if (type.generatesNullsOnLeft()) {
        partners.pair(place);
      }
      out.accept(pair(left, partners.rows.get(place)));
    }
  }

  void ofUnpaired(Partners partners, RowSink out) {
    if (type.generatesNullsOnLeft()) {
      partners.forEachUnpaired(right -> ofUnpaired(right, out));
    }
  }

  void ofUnpaired(@Nullable Object[] right, RowSink out) {
    if (type.generatesNullsOnLeft()) {
      out.accept(pair(new Object[leftWidth], right));
    }
  }

  private int find(@Nullable Object[] left, Partners partners) {
    found.clear();
    partners.narrow(bounds, left);
    int i = 0;
    for (; i < partners.to - partners.from && (!once || found.isEmpty()); i++) {
      int place = fromTheEnd ? partners.to - 1 - i : partners.from + i;
      @Nullable Object[] right = partners.rows.get(place);
      if (found.size() >= most) {
        int column = bounds.get(0).right();
        if (Order.compare(right[column], partners.rows.get(found.topInt())[column]) != 0) {
          break;
        }
      }
      if (partners.fits(bounds, left, place)
          && (rest == null || rest.holdsFor(pair(left, right)))) {
        found.add(place);
      }
    }
    return i;
  }

  private @Nullable Object[] pair(@Nullable Object[] left, @Nullable Object[] right) {
    @Nullable Object[] both = Arrays.copyOf(left, leftWidth + rightWidth);
    System.arraycopy(right, 0, both, leftWidth, rightWidth);
    return both;
  }
}
