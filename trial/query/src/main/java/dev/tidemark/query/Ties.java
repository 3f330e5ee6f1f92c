package dev.tidemark.query;

import com.google.common.collect.ImmutableList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.RelHomogeneousShuttle;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBounds;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSessionTableFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.tools.RelBuilder;

/**
 * Takes the rows that tie out of each top-N and each frame of a plan. Whatever is then missing from
 * its result depends on how a job breaks ties. Equal rows do not tie, since either is as good.
 *
 * <p>It also parts the rows of a session that are just the gap apart. Flink does, if the watermark
 * is 1 ms before the later one when that arrives.
 */
final class Ties extends RelHomogeneousShuttle {
  private static final Set<SqlKind> OF_ONE_ROW =
      Set.of(SqlKind.LAG, SqlKind.LEAD, SqlKind.FIRST_VALUE, SqlKind.LAST_VALUE);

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
    return step instanceof Project project
        ? withSettledFrames((Project) project.accept(unranking(project.getInput())))
        : step;
  }

  /** Leaves out each row for which a tie decides what its frame holds, or who its neighbour is. */
  private RelNode withSettledFrames(Project project) {
    RelBuilder rows = RelFactories.LOGICAL_BUILDER.create(project.getCluster(), null);
    List<RexNode> marked = new ArrayList<>(rows.push(project.getInput()).fields());
    List<RexNode> open = new ArrayList<>();
    project.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            if (goesByOrder(over)) {
              // Flink gives all rows of one time the same neighbour, so even equal ones tie.
              RexNode ties =
                  over.isA(OF_ONE_ROW)
                      ? rex.makeCall(
                          SqlStdOperatorTable.GREATER_THAN,
                          alikeIn(keysOf(over)),
                          rex.makeBigintLiteral(BigDecimal.ONE))
                      : ties(project.getInput(), keysOf(over));
              open.addAll(tiesThatDecide(over, rex.makeInputRef(ties.getType(), marked.size())));
              marked.add(ties);
            }
            return over;
          }
        });
    if (open.isEmpty()) {
      return project;
    }
    List<RexNode> columns = new ArrayList<>(project.getProjects());
    columns.add(
        rex.makeCall(SqlStdOperatorTable.IS_NOT_TRUE, RexUtil.composeDisjunction(rex, open)));
    int width = project.getProjects().size();
    rows.push(projected(projected(project.getInput(), marked), columns));
    return rows.filter(rows.field(width))
        .project(rows.fields().subList(0, width), project.getRowType().getFieldNames())
        .build();
  }

  private static RelNode projected(RelNode input, List<RexNode> columns) {
    return LogicalProject.create(input, List.of(), columns, (List<String>) null, Set.of());
  }

  private static boolean goesByOrder(RexOver over) {
    RexWindow frame = over.getWindow();
    return !frame.orderKeys.isEmpty()
        && (over.isA(OF_ONE_ROW)
            || (frame.isRows()
                && over.getAggOperator().allowsFraming()
                && !(frame.getLowerBound().isUnbounded() && frame.getUpperBound().isUnbounded())));
  }

  /** Whether the row itself ties, or one at an edge of its frame, or the one that it picks. */
  private List<RexNode> tiesThatDecide(RexOver over, RexNode ties) {
    List<RexNode> all = new ArrayList<>(List.of(ties));
    RexWindow frame = over.getWindow();
    List<RexNode> terms = over.getOperands();
    if (over.isA(List.of(SqlKind.LAG, SqlKind.LEAD))) {
      all.add(
          in(
              frame,
              over.getAggOperator(),
              terms.size() > 1 ? List.of(ties, terms.get(1)) : List.of(ties)));
      return all;
    }
    if (over.isA(OF_ONE_ROW)) {
      RexNode ofAValue =
          rex.makeCall(
              SqlStdOperatorTable.CASE,
              rex.makeCall(SqlStdOperatorTable.IS_NULL, terms.get(0)),
              rex.makeNullLiteral(ties.getType()),
              ties);
      all.add(in(frame, over.getAggOperator(), List.of(ofAValue)));
    }
    if (frame.isRows() && frame.getLowerBound().getOffset() != null) {
      all.add(in(frame, SqlStdOperatorTable.FIRST_VALUE, List.of(ties)));
    }
    if (frame.isRows() && frame.getUpperBound().getOffset() != null) {
      all.add(in(frame, SqlStdOperatorTable.LAST_VALUE, List.of(ties)));
    }
    return all;
  }

  private RexNode in(RexWindow frame, SqlAggFunction function, List<RexNode> terms) {
    return over(
        rex.getTypeFactory().createTypeWithNullability(terms.get(0).getType(), true),
        function,
        terms,
        frame);
  }

  private static List<RexNode> keysOf(RexOver over) {
    List<RexNode> keys = new ArrayList<>(over.getWindow().partitionKeys);
    over.getWindow().orderKeys.forEach(key -> keys.add(key.left));
    return keys;
  }

  /** A row that ties gets a place that no limit reaches. */
  private RexShuttle unranking(RelNode input) {
    return new RexShuttle() {
      @Override
      public RexNode visitOver(RexOver over) {
        if (!over.isA(SqlKind.ROW_NUMBER)) {
          return over;
        }
        RexNode last = rex.makeLiteral(Integer.MAX_VALUE, over.getType());
        return rex.makeCall(SqlStdOperatorTable.CASE, ties(input, keysOf(over)), last, over);
      }
    };
  }

  private RexNode ties(RelNode input, List<RexNode> keys) {
    List<RexNode> columns = List.copyOf(rex.identityProjects(input.getRowType()));
    return rex.makeCall(SqlStdOperatorTable.GREATER_THAN, alikeIn(keys), alikeIn(columns));
  }

  private RexNode alikeIn(List<RexNode> keys) {
    return over(
        rex.getTypeFactory().createSqlType(SqlTypeName.BIGINT),
        SqlStdOperatorTable.COUNT,
        List.of(),
        rex.makeWindow(
            keys,
            ImmutableList.of(),
            RexWindowBounds.UNBOUNDED_PRECEDING,
            RexWindowBounds.UNBOUNDED_FOLLOWING,
            true));
  }

  private RexNode over(
      RelDataType type, SqlAggFunction function, List<RexNode> terms, RexWindow frame) {
    return rex.makeOver(
        type,
        function,
        terms,
        frame.partitionKeys,
        frame.orderKeys,
        frame.getLowerBound(),
        frame.getUpperBound(),
        frame.isRows(),
        /* allowPartial= */ true,
        /* nullWhenCountZero= */ false,
        /* distinct= */ false,
        /* ignoreNulls= */ false);
  }
}
