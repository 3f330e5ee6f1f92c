package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.schema.impl.AggregateFunctionImpl;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlUserDefinedAggFunction;
import org.apache.calcite.util.Optionality;

/** Computes sums, averages and variances in a wide type, and casts them back as Flink does. */
record Totals(Calls calls) {
  /** A function of terms of one type, whose result is of that type too. */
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
        results.set(
            place, calls.cast(totals.getAggCallList().get(call).getType(), results.get(place)));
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
    // Calcite would overlook a DISTINCT here, and take a null for the first or last value.
    Class<?> statistic =
        switch (over.getKind()) {
          case COUNT -> over.isDistinct() ? Statistics.DistinctCount.class : null;
          case FIRST_VALUE -> Statistics.First.class;
          case LAST_VALUE -> Statistics.Last.class;
          default -> null;
        };
    if (statistic != null) {
      return over(over, declared(statistic, over.getType()), over.getType(), terms);
    }
    return widen(over.getAggOperator(), over.getType(), terms)
        .map(
            wide ->
                calls.cast(
                    over.getType(), over(over, wide.function, wide.type, List.of(wide.term))))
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

  private Optional<Wide> widen(SqlAggFunction function, RelDataType type, List<RexNode> terms) {
    SqlKind kind = function.getKind();
    if ((kind == SqlKind.SUM || kind == SqlKind.SUM0) && SqlTypeUtil.isIntType(type)) {
      return Optional.of(
          new Wide(
              function,
              calls.type(SqlTypeName.DECIMAL, type),
              calls.as(SqlTypeName.DECIMAL, terms.get(0))));
    }
    boolean exact = kind == SqlKind.AVG && SqlTypeUtil.isExactNumeric(type);
    Class<?> statistic =
        switch (kind) {
          case AVG -> exact ? Statistics.ExactMean.class : Statistics.Mean.class;
          case VAR_POP -> Statistics.Variance.class;
          case VAR_SAMP -> Statistics.SampleVariance.class;
          case STDDEV_POP -> Statistics.Deviation.class;
          case STDDEV_SAMP -> Statistics.SampleDeviation.class;
          default -> null;
        };
    if (statistic == null) {
      return Optional.empty();
    }
    SqlTypeName name = exact ? SqlTypeName.DECIMAL : SqlTypeName.DOUBLE;
    RelDataType result =
        calls.rex().getTypeFactory().createTypeWithNullability(calls.type(name, type), true);
    return Optional.of(new Wide(declared(statistic, result), result, calls.as(name, terms.get(0))));
  }

  private static SqlAggFunction declared(Class<?> statistic, RelDataType result) {
    return new SqlUserDefinedAggFunction(
        new SqlIdentifier(statistic.getSimpleName() + "_" + result, SqlParserPos.ZERO),
        SqlKind.OTHER_FUNCTION,
        ReturnTypes.explicit(result),
        null,
        null,
        Objects.requireNonNull(AggregateFunctionImpl.create(statistic)),
        false,
        false,
        Optionality.FORBIDDEN);
  }
}
