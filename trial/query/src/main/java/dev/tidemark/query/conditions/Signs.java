package dev.tidemark.query.conditions;

import dev.tidemark.spec.Contract;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Finds the calls that do nothing unless a number is negative, as no open range is at first. */
final class Signs {
  private static final List<String> FUNCTIONS = List.of("ABS", "SIGN");

  private Signs() {}

  static Stream<Origin> fieldsTestedBy(RexNode part, RelNode step, Contract contract) {
    if (!(part instanceof RexCall call)
        || !testsASign(call)
        || subtracts(call.getOperands().get(0))) {
      return Stream.empty();
    }
    return Terms.columnsOf(call).stream()
        .flatMap(column -> Origin.of(column, step, contract).stream())
        .filter(
            origin -> origin.field().mayGrow() && !origin.isKey() && !subtracts(origin.formula()));
  }

  private static boolean testsASign(RexCall call) {
    return FUNCTIONS.contains(call.getOperator().getName())
        || (call.isA(List.of(SqlKind.LESS_THAN, SqlKind.GREATER_THAN_OR_EQUAL))
            && RexUtil.removeCast(call.getOperands().get(1)) instanceof RexLiteral limit
            && SqlTypeUtil.isNumeric(limit.getType())
            && Double.valueOf(0).equals(limit.getValueAs(Double.class)));
  }

  /** A difference has both signs anyway. */
  private static boolean subtracts(RexNode term) {
    return Terms.partsOf(term).anyMatch(part -> part.isA(SqlKind.MINUS));
  }
}
