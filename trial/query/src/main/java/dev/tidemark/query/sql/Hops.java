package dev.tidemark.query.sql;

import java.math.BigDecimal;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.sql.SqlHopTableFunction;

/**
 * Calcite's {@code HOP} moves on to its next row whenever it is asked for the current one, and a
 * filter asks twice. So its rows go through a sort, which asks once. The limit keeps the planner
 * from dropping that.
 */
final class Hops {
  private Hops() {}

  static RelNode mend(RelNode step) {
    if (step instanceof TableFunctionScan windows
        && windows.getCall() instanceof RexCall call
        && call.getOperator() instanceof SqlHopTableFunction) {
      return LogicalSort.create(
          step,
          RelCollations.of(step.getRowType().getFieldCount() - 1),
          null,
          step.getCluster()
              .getRexBuilder()
              .makeExactLiteral(BigDecimal.valueOf(Integer.MAX_VALUE)));
    }
    return step;
  }
}
