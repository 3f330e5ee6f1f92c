package dev.tidemark.query;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.RelHomogeneousShuttle;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindowBounds;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSessionTableFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.tools.RelBuilder;

/**
 * Takes the rows that tie out of each top-N of a plan. Whatever is then missing from its result
 * depends on how a job breaks ties. Equal rows do not tie, since either is as good.
 *
 * <p>It also parts the rows of a session that are just the gap apart. Flink does, if the watermark
 * is 1 ms before the later one when that arrives.
 */
final class Ties extends RelHomogeneousShuttle {
  private final RexBuilder rex;

  private Ties(RexBuilder rex) {
    this.rex = rex;
  }

  static RelNode leftOutOf(RelNode plan) {
    return plan.accept(new Ties(plan.getCluster().getRexBuilder()));
  }

  @Override
  public RelNode visit(RelNode original) {
    RelNode step = super.visit(original);
    if (step instanceof TableFunctionScan scan
        && scan.getCall() instanceof RexCall call
        && call.getOperator() instanceof SqlSessionTableFunction) {
      List<RexNode> operands = new ArrayList<>(call.getOperands());
      operands.add(
          rex.makeIntervalLiteral(
              BigDecimal.ONE, new SqlIntervalQualifier(TimeUnit.SECOND, null, SqlParserPos.ZERO)));
      return scan.copy(
          scan.getTraitSet(),
          scan.getInputs(),
          call.clone(call.getType(), operands),
          scan.getElementType(),
          scan.getRowType(),
          scan.getColumnMappings());
    }
    if (step instanceof Sort sort && sort.fetch != null) {
      RelBuilder rows = RelFactories.LOGICAL_BUILDER.create(step.getCluster(), null);
      List<RexNode> columns = rows.push(sort.getInput()).fields();
      rows.projectPlus(ties(sort.getInput(), sort.getSortExps()));
      rows.filter(rows.not(rows.field(columns.size()))).project(columns);
      return sort.copy(sort.getTraitSet(), List.of(rows.build()));
    }
    return step instanceof Project project ? project.accept(unranking(project.getInput())) : step;
  }

  /** A row that ties gets a place that no limit reaches. */
  private RexShuttle unranking(RelNode input) {
    return new RexShuttle() {
      @Override
      public RexNode visitOver(RexOver over) {
        if (!over.isA(SqlKind.ROW_NUMBER)) {
          return over;
        }
        List<RexNode> keys = new ArrayList<>(over.getWindow().partitionKeys);
        over.getWindow().orderKeys.forEach(key -> keys.add(key.left));
        RexNode last = rex.makeLiteral(Integer.MAX_VALUE, over.getType());
        return rex.makeCall(SqlStdOperatorTable.CASE, ties(input, keys), last, over);
      }
    };
  }

  private RexNode ties(RelNode input, List<RexNode> keys) {
    List<RexNode> columns = List.copyOf(rex.identityProjects(input.getRowType()));
    return rex.makeCall(SqlStdOperatorTable.GREATER_THAN, alikeIn(keys), alikeIn(columns));
  }

  private RexNode alikeIn(List<RexNode> keys) {
    return rex.makeOver(
        rex.getTypeFactory().createSqlType(SqlTypeName.BIGINT),
        SqlStdOperatorTable.COUNT,
        List.of(),
        keys,
        ImmutableList.of(),
        RexWindowBounds.UNBOUNDED_PRECEDING,
        RexWindowBounds.UNBOUNDED_FOLLOWING,
        /* rows= */ true,
        /* allowPartial= */ true,
        /* nullWhenCountZero= */ false,
        /* distinct= */ false,
        /* ignoreNulls= */ false);
  }
}
