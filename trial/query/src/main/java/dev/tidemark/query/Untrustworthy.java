package dev.tidemark.query;

import java.util.Set;
import org.apache.calcite.rel.RelHomogeneousShuttle;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Sample;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSessionTableFunction;

/**
 * Refuses a query whose rows cannot be the truth, as when two runs on the same events could differ.
 */
final class Untrustworthy extends RexShuttle {
  /** What takes an opaque field as a whole. */
  private static final Set<SqlKind> WHOLE_VALUES =
      Set.of(SqlKind.IS_NULL, SqlKind.IS_NOT_NULL, SqlKind.CASE, SqlKind.COALESCE);

  private Untrustworthy() {}

  static void refuse(RelNode plan) {
    plan.accept(
        new RelHomogeneousShuttle() {
          @Override
          public RelNode visit(RelNode step) {
            if (step instanceof Sample) {
              throw new IllegalArgumentException("TABLESAMPLE leaves its rows to chance");
            }
            return super.visit(step).accept(new Untrustworthy());
          }
        });
  }

  @Override
  public RexNode visitSubQuery(RexSubQuery inner) {
    refuse(inner.rel);
    return super.visitSubQuery(inner);
  }

  @Override
  public RexNode visitCall(RexCall call) {
    SqlOperator function = call.getOperator();
    if (function.isDynamicFunction() || !function.isDeterministic()) {
      throw new IllegalArgumentException(
          function.getName()
              + " does not follow from the events. Leave that column out, and mark its field 'ignored'");
    }
    if (function instanceof SqlSessionTableFunction) {
      throw new IllegalArgumentException(
          "Calcite's SESSION does not give Flink's sessions. Use 'window' with 'session', or LAG and a running SUM");
    }
    if (!call.isA(WHOLE_VALUES)
        && !(call instanceof RexOver)
        && !(call.isA(SqlKind.CAST) && InputTable.isOpaque(call.getType()))
        && call.getOperands().stream().anyMatch(each -> InputTable.isOpaque(each.getType()))) {
      throw new IllegalArgumentException(
          function.getName()
              + " cannot look inside an input's array, map, bytes or union. A query can copy one, and a model can read it");
    }
    return super.visitCall(call);
  }
}
