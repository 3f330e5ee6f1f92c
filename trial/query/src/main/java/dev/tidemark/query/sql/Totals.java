package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Computes sums, averages and variances in a wide type, and casts them back as Flink does. */
record Totals(Calls calls) {
  /** A function of doubles that gives a double, or of exact numbers that gives a decimal. */
  private record Wide(SqlAggFunction function, RelDataType type, RexNode term) {}

  RelNode mend(Aggregate totals) {
    RelNode input = totals.getInput();
    List<RexNode> columns = new ArrayList<>(calls.rex().identityProjects(input.getRowType()));
    List<AggregateCall> widened = new ArrayList<>();
    for (AggregateCall call : totals.getAggCallList()) {
      List<RexNode> terms = call.getArgList().stream().map(columns::get).toList();
      Wide wide = widen(call.getAggregation(), call.getType(), terms).orElse(null);
      if (wide == null) {
        widened.add(call);
        continue;
      }
      columns.add(wide.term);
      widened.add(
          AggregateCall.create(
              call.getParserPosition(),
              wide.function,
              call.isDistinct(),
              call.isApproximate(),
              call.ignoreNulls(),
              call.rexList,
              List.of(columns.size() - 1),
              call.filterArg,
              call.distinctKeys,
              call.collation,
              wide.type,
              call.getName()));
    }
    if (columns.size() == input.getRowType().getFieldCount()) {
      return totals;
    }
    Aggregate wide =
        totals.copy(
            totals.getTraitSet(),
            LogicalProject.create(input, List.of(), columns, (List<String>) null, Set.of()),
            totals.getGroupSet(),
            totals.getGroupSets(),
            widened);
    List<RexNode> results = new ArrayList<>(calls.rex().identityProjects(wide.getRowType()));
    for (int place = totals.getGroupCount(); place < results.size(); place++) {
      int call = place - totals.getGroupCount();
      if (!widened.get(call).equals(totals.getAggCallList().get(call))) {
        AggregateCall written = totals.getAggCallList().get(call);
        results.set(
            place,
            narrow(written.getAggregation().getKind(), written.getType(), results.get(place)));
      }
    }
    return LogicalProject.create(wide, List.of(), results, totals.getRowType(), Set.of());
  }

  RexNode mend(RexOver over) {
    List<RexNode> terms = over.getOperands();
    if (over.isA(List.of(SqlKind.LAG, SqlKind.LEAD)) && terms.size() == 3) {
      RelDataType type =
          calls
              .rex()
              .getTypeFactory()
              .createTypeWithNullability(
                  terms.get(0).getType(), terms.get(2).getType().isNullable());
      return over(
          over,
          over.getAggOperator(),
          over.getType(),
          List.of(terms.get(0), terms.get(1), calls.cast(type, terms.get(2))));
    }

    return widen(over.getAggOperator(), over.getType(), terms)
        .map(
            wide ->
                narrow(
                    over.getKind(),
                    over.getType(),
                    over(over, wide.function, wide.type, List.of(wide.term))))
        .orElse(over);
  }

  private RexNode over(
      RexOver old, SqlAggFunction function, RelDataType type, List<RexNode> terms) {
    RexWindow window = old.getWindow();
    return calls
        .rex()
        .makeOver(
            type,
            function,
            terms,
            window.partitionKeys,
            window.orderKeys,
            window.getLowerBound(),
            window.getUpperBound(),
            window.getExclude(),
            window.isRows(),
            true,
            false,
            false,
            false);
  }

  private RexNode narrow(SqlKind kind, RelDataType type, RexNode total) {
    RexBuilder rex = calls.rex();
    return calls.cast(
        type,
        kind == SqlKind.SUM0
            ? rex.makeCall(
                total.getType(),
                SqlStdOperatorTable.COALESCE,
                List.of(total, rex.makeZeroLiteral(total.getType())))
            : total);
  }

  private Optional<Wide> widen(SqlAggFunction function, RelDataType type, List<RexNode> terms) {
    SqlKind kind = function.getKind() == SqlKind.SUM0 ? SqlKind.SUM : function.getKind();
    if (kind != SqlKind.SUM && !kind.belongsTo(SqlKind.AVG_AGG_FUNCTIONS)) {
      return Optional.empty();
    }
    boolean exact =
        (kind == SqlKind.SUM || kind == SqlKind.AVG) && SqlTypeUtil.isExactNumeric(type);
    SqlTypeName name = exact ? SqlTypeName.DECIMAL : SqlTypeName.DOUBLE;
    RelDataType result =
        calls.rex().getTypeFactory().createTypeWithNullability(calls.type(name, type), true);
    SqlAggFunction wide =
        SqlBasicAggFunction.create(
            kind + "_" + name, kind, ReturnTypes.explicit(result), OperandTypes.ANY);
    RexNode term = terms.get(0);
    boolean isWhole = exact && SqlTypeUtil.isIntType(term.getType());
    return Optional.of(new Wide(wide, result, isWhole ? term : calls.as(name, term)));
  }
}
