package dev.tidemark.query.sql;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelHomogeneousShuttle;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalAsofJoin;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSnapshot;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * {@code FOR SYSTEM_TIME AS OF}. Calcite reads it only on a table, so it passes Calcite as a mark
 * in the join's condition, and then becomes an as-of join with the table's {@link Versions}.
 */
final class TemporalJoins extends RelHomogeneousShuttle {
  static final SqlOperator MARK =
      SqlBasicFunction.create("FOR SYSTEM_TIME AS OF", ReturnTypes.BOOLEAN, OperandTypes.TIMESTAMP);

  static SqlNode marked(SqlNode query) {
    return Objects.requireNonNull(
        query.accept(
            new SqlShuttle() {
              @Override
              public @Nullable SqlNode visit(SqlCall call) {
                if (call instanceof SqlJoin join
                    && SqlUtil.stripAs(join.getRight()) instanceof SqlSnapshot snapshot) {
                  mark(join, snapshot);
                }
                return super.visit(call);
              }
            }));
  }

  /** Calcite would move a bare call out of the condition, and leaves one under NOT. */
  private static void mark(SqlJoin join, SqlSnapshot snapshot) {
    if (join.getConditionType() != JoinConditionType.ON
        || (join.getJoinType() != JoinType.INNER && join.getJoinType() != JoinType.LEFT)) {
      throw new IllegalArgumentException(MARK + " needs JOIN or LEFT JOIN, with ON");
    }
    if (join.getRight().getKind() == SqlKind.AS) {
      ((SqlCall) join.getRight()).setOperand(0, snapshot.getTableRef());
    } else {
      join.setRight(snapshot.getTableRef());
    }
    SqlParserPos place = snapshot.getParserPosition();
    SqlNode mark =
        SqlStdOperatorTable.NOT.createCall(place, MARK.createCall(place, snapshot.getPeriod()));
    join.setOperand(
        join.operandCount() - 1,
        SqlStdOperatorTable.AND.createCall(place, join.getCondition(), mark));
  }

  @Override
  public RelNode visit(RelNode original) {
    RelNode step = super.visit(original);
    if (step instanceof Join join) {
      RexCall mark = RexUtil.findOperatorCall(MARK, join.getCondition());
      return mark == null ? join : asOf(join, mark.getOperands().get(0));
    }
    return step.accept(
        new RexShuttle() {
          @Override
          public RexNode visitSubQuery(RexSubQuery inner) {
            return inner.clone(inner.rel.accept(TemporalJoins.this));
          }
        });
  }

  /** Only the key finds the version. The rest of the condition is then asked of that one. */
  private static RelNode asOf(Join join, RexNode time) {
    RexBuilder rex = join.getCluster().getRexBuilder();
    Versions versions = Versions.of(join.getRight());
    int split = join.getLeft().getRowType().getFieldCount();
    int width = join.getRowType().getFieldCount();
    List<RexNode> rest = new ArrayList<>(RelOptUtil.conjunctions(join.getCondition()));
    rest.removeIf(term -> RexUtil.findOperatorCall(MARK, term) != null);
    List<RexNode> onKey =
        versions.key().stream().map(part -> equalityOf(part.shift(split), rest, split)).toList();
    rest.removeAll(onKey);

    List<RelDataType> types =
        new ArrayList<>(RelOptUtil.getFieldTypeList(join.getLeft().getRowType()));
    types.addAll(RelOptUtil.getFieldTypeList(versions.rows().getRowType()));
    RelNode pairs =
        LogicalAsofJoin.create(
            join.getLeft(),
            versions.rows(),
            List.of(),
            RexUtil.composeConjunction(rex, RexUtil.fixUp(rex, onKey, types)),
            rex.makeCall(
                SqlStdOperatorTable.LESS_THAN_OR_EQUAL,
                rex.makeInputRef(types.get(width), width),
                time),
            JoinRelType.LEFT_ASOF,
            ImmutableList.of());
    rest.add(0, rex.makeInputRef(pairs, width + 1));
    RexNode holds =
        RexUtil.composeConjunction(
            rex, RexUtil.fixUp(rex, rest, RelOptUtil.getFieldTypeList(pairs.getRowType())));
    boolean inner = join.getJoinType() == JoinRelType.INNER;
    List<RexNode> columns = new ArrayList<>(rex.identityProjects(join.getLeft().getRowType()));
    for (RelDataTypeField column : join.getRowType().getFieldList().subList(split, width)) {
      RexNode value = rex.makeInputRef(pairs, column.getIndex());
      columns.add(
          inner
              ? rex.makeAbstractCast(column.getType(), value, false)
              : rex.makeCall(
                  column.getType(),
                  SqlStdOperatorTable.CASE,
                  List.of(holds, value, rex.makeNullLiteral(column.getType()))));
    }
    return LogicalProject.create(
        inner ? LogicalFilter.create(pairs, holds) : pairs,
        List.of(),
        columns,
        join.getRowType(),
        Set.of());
  }

  private static RexNode equalityOf(ImmutableBitSet keyPart, List<RexNode> terms, int split) {
    for (RexNode term : terms) {
      for (int side = 0; side < 2 && term.isA(SqlKind.EQUALS); side++) {
        List<RexNode> sides = ((RexCall) term).getOperands();
        if (RexUtil.removeCast(sides.get(side)) instanceof RexInputRef column
            && keyPart.get(column.getIndex())
            && RelOptUtil.InputFinder.bits(sides.get(1 - side)).length() <= split) {
          return term;
        }
      }
    }
    throw new IllegalArgumentException(MARK + " needs an = for each column of the primary key");
  }
}
