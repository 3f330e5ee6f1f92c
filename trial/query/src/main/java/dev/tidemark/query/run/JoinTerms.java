package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.AsofJoin;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.util.ImmutableBitSet;

/** A join's condition, split into keys, bounds and the rest. Columns are each side's own. */
final class JoinTerms {
  /** The right column is {@code kind} the left one, such as less than it. */
  record Bound(int right, SqlKind kind, int left) {
    boolean isUpper() {
      return kind == SqlKind.LESS_THAN || kind == SqlKind.LESS_THAN_OR_EQUAL;
    }
  }

  final Columns left;
  final Columns right;
  final List<Integer> leftKey = new ArrayList<>();
  final List<Integer> rightKey = new ArrayList<>();
  final List<Bound> bounds = new ArrayList<>();
  final List<RexNode> rest = new ArrayList<>();

  /** A right row with a null in one of these is nobody's partner. */
  final List<Integer> required = new ArrayList<>();

  private final int split;
  private final boolean asOf;

  JoinTerms(Join join, ImmutableBitSet read) {
    split = Steps.widthOf(join.getLeft());
    asOf = join instanceof AsofJoin;
    List<RexNode> terms = new ArrayList<>(RelOptUtil.conjunctions(join.getCondition()));
    if (join instanceof AsofJoin match) {
      terms.add(0, match.getMatchCondition());
    }
    ImmutableBitSet all = read.union(RelOptUtil.InputFinder.bits(terms, null));
    left = new Columns(join.getLeft(), all.intersect(ImmutableBitSet.range(split)));
    right = new Columns(join.getRight(), all.except(ImmutableBitSet.range(split)).shift(-split));
    for (RexNode term : terms) {
      boolean taken =
          term instanceof RexCall call
              && call.getOperands().size() == 2
              && (takes(call.getOperands().get(0), call.getKind(), call.getOperands().get(1))
                  || takes(
                      call.getOperands().get(1),
                      call.getKind().reverse(),
                      call.getOperands().get(0)));
      if (!taken) {
        rest.add(term);
      }
    }
    if (asOf && bounds.isEmpty()) {
      throw new IllegalArgumentException("MATCH_CONDITION must compare two columns of one type");
    }
  }

  private boolean takes(RexNode ofRight, SqlKind kind, RexNode ofLeft) {
    boolean key = kind == SqlKind.EQUALS || kind == SqlKind.IS_NOT_DISTINCT_FROM;
    // NaN has no place in an order.
    boolean bound =
        kind.belongsTo(SqlKind.ORDER_COMPARISON)
            && (asOf || !SqlTypeUtil.isApproximateNumeric(ofLeft.getType()));
    if ((!key && !bound)
        || RelOptUtil.InputFinder.bits(ofRight).nextSetBit(0) < split
        || RelOptUtil.InputFinder.bits(ofLeft).length() > split
        || !heldAlike(ofLeft.getType(), ofRight.getType())) {
      return false;
    }
    int own = left.placeOf(ofLeft);
    int theirs = right.placeOf(RexUtil.shift(ofRight, -split));
    if (kind != SqlKind.IS_NOT_DISTINCT_FROM) {
      required.add(theirs);
    }
    if (key) {
      leftKey.add(own);
      rightKey.add(theirs);
    } else {
      bounds.add(new Bound(theirs, kind, own));
    }
    return true;
  }

  private static boolean heldAlike(RelDataType one, RelDataType other) {
    return one.getSqlTypeName() == other.getSqlTypeName()
        || (SqlTypeUtil.isCharacter(one) && SqlTypeUtil.isCharacter(other));
  }
}
