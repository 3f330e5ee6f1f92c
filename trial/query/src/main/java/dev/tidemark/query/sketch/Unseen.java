package dev.tidemark.query.sketch;

import dev.tidemark.query.conditions.Spelled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Keeps track of the comparisons and roundings of numbers that a sketch has not drawn. */
final class Unseen {

  private record Place(int step, RexNode expression) {}

  private final Set<Place> drawn = new HashSet<>();

  void draw(RelNode step, RexNode expression) {
    drawn.add(new Place(step.getId(), expression));
  }

  /** The outermost ones of an expression. */
  List<RexCall> in(RelNode step, RexNode expression) {
    if (!(expression instanceof RexCall call)
        || drawn.contains(new Place(step.getId(), call))
        || FormulaText.guardsASum(call)
        || (step instanceof Join && call.isA(SqlKind.EQUALS))) {
      return List.of();
    }
    return hasABoundary(call)
        ? List.of(call)
        : call.getOperands().stream().flatMap(operand -> in(step, operand).stream()).toList();
  }

  /** Those of a whole plan, about as the query spells them. */
  List<String> in(RelNode step) {
    List<String> found = new ArrayList<>();
    step.getInputs().forEach(input -> found.addAll(in(input)));

    step.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            in(step, call).forEach(each -> found.add(Spelled.in(step, each)));
            call.accept(
                new RexShuttle() {
                  @Override
                  public RexNode visitSubQuery(RexSubQuery inner) {
                    found.addAll(in(inner.rel));
                    return inner;
                  }
                });
            return call;
          }

          @Override
          public RexNode visitSubQuery(RexSubQuery inner) {
            visitCall(inner);
            return inner;
          }
        });
    return found.stream().distinct().toList();
  }

  private static boolean hasABoundary(RexCall call) {
    if (call instanceof RexSubQuery
        || call.getOperands().isEmpty()
        || !SqlTypeUtil.isNumeric(call.getOperands().get(0).getType())) {
      return false;
    }
    return call.isA(SqlKind.COMPARISON)
        || call.isA(SqlKind.SEARCH)
        || List.of("ROUND", "TRUNCATE", "FLOOR", "CEIL").contains(call.getOperator().getName());
  }
}
