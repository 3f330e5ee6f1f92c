package dev.tidemark.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.TimeUnitRange;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelHomogeneousShuttle;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.rex.RexVisitorImpl;
import org.apache.calcite.sql.SqlHopTableFunction;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlWindowTableFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.TimestampString;
import org.jspecify.annotations.Nullable;

/**
 * Knows the plans whose every row stems from windows of event time, and so is final when those
 * close.
 *
 * <p>A step's <em>bounds</em> are the columns that say when: a row is final once the watermark is
 * at the column's time plus some milliseconds. For a window's end those are 0, and for its start
 * its size. A step may combine rows only if they agree in such a column.
 */
final class ClosedWindows {
  private ClosedWindows() {}

  static boolean settleAllRowsOf(RelNode plan) {
    return bounds(plan).isPresent();
  }

  /** Leaves out the outermost windows that are not final at a watermark. */
  static RelNode only(RelNode plan, long watermark) {
    RexBuilder rex = plan.getCluster().getRexBuilder();
    return plan.accept(
        new RelHomogeneousShuttle() {
          @Override
          public RelNode visit(RelNode step) {
            if (!(step instanceof TableFunctionScan)) {
              return super.visit(step);
            }
            int end = width(step) - 1;
            long last = watermark - bounds(step).map(known -> known.get(end)).orElseThrow();
            return LogicalFilter.create(
                step,
                rex.makeCall(
                    SqlStdOperatorTable.LESS_THAN_OR_EQUAL,
                    rex.makeInputRef(step, end),
                    rex.makeTimestampLiteral(TimestampString.fromMillisSinceEpoch(last), 3)));
          }
        });
  }

  /** The milliseconds of each bound, by column. Empty if a row may never be final. */
  static Optional<Map<Integer, Long>> bounds(RelNode step) {
    if (step instanceof TableFunctionScan windows) {
      return ofWindows(windows);
    }
    if (step instanceof Filter filter) {
      return (filter.getInput() instanceof Join join && join.getJoinType() == JoinRelType.INNER
              ? ofJoin(join, filter.getCondition())
              : bounds(filter.getInput()))
          .filter(below -> staysWithin(filter.getCondition(), below));
    }
    if (step instanceof Project project) {
      List<RexNode> columns = project.getProjects();
      return bounds(project.getInput())
          .filter(below -> columns.stream().allMatch(column -> staysWithin(column, below)))
          .map(below -> byColumn(columns.size(), place -> ofValue(columns.get(place), below)));
    }
    if (step instanceof Aggregate totals && totals.getGroupType() == Aggregate.Group.SIMPLE) {
      List<Integer> keys = totals.getGroupSet().asList();
      return bounds(totals.getInput())
          .map(below -> byColumn(keys.size(), place -> below.get(keys.get(place))))
          .filter(kept -> !kept.isEmpty());
    }
    if (step instanceof Join join) {
      return ofJoin(join, join.getCondition());
    }
    return step instanceof SetOp sets ? ofSets(sets) : Optional.empty();
  }

  /** Windows over the rows of others are final only once those are. */
  private static Optional<Map<Integer, Long>> ofWindows(TableFunctionScan windows) {
    if (!(windows.getCall() instanceof RexCall call
        && call.getOperator() instanceof SqlWindowTableFunction)) {
      return Optional.empty();
    }
    RelNode rows = windows.getInput(0);
    int time = timeColumnOf(windows);
    // The start of a session or a cumulating window does not tell its end.
    Long size =
        !List.of("TUMBLE", "HOP").contains(call.getOperator().getName())
            ? null
            : millis(
                call.getOperands().get(call.getOperator() instanceof SqlHopTableFunction ? 2 : 1));
    int end = width(windows) - 1;
    return (isEventTime(rows, time) ? Optional.of(0L) : bounds(rows).map(below -> below.get(time)))
        .map(wait -> Math.max(0, wait))
        .map(wait -> size == null ? Map.of(end, wait) : Map.of(end, wait, end - 1, wait + size));
  }

  /** The place of the input's column that its {@code DESCRIPTOR} names, or -1. */
  static int timeColumnOf(TableFunctionScan windows) {
    if (!(windows.getCall() instanceof RexCall call
        && call.getOperands().get(0) instanceof RexCall descriptor)) {
      return -1;
    }
    RexNode column = descriptor.getOperands().get(0);
    return column instanceof RexLiteral name
        ? windows.getInput(0).getRowType().getFieldNames().indexOf(name.getValueAs(String.class))
        : source(column);
  }

  /** A pair is final when both its rows are. That a row has no partner is known only by window. */
  private static Optional<Map<Integer, Long>> ofJoin(Join join, RexNode further) {
    Map<Integer, Long> left = bounds(join.getLeft()).orElse(null);
    Map<Integer, Long> right = bounds(join.getRight()).orElse(null);
    if (left == null || right == null || RexUtil.SubQueryFinder.containsSubQuery(join)) {
      return Optional.empty();
    }
    int split = width(join.getLeft());
    Map<Integer, Long> ofRight = byColumn(width(join), place -> right.get(place - split));
    JoinRelType type = join.getJoinType();
    if (Stream.of(join.getCondition(), further)
        .noneMatch(
            on -> equatesBounds(on, one -> ofValue(one, left), other -> ofValue(other, ofRight)))) {
      return type == JoinRelType.INNER ? Optional.of(Map.of()) : Optional.empty();
    }
    Map<Integer, Long> both = new HashMap<>(type.generatesNullsOnLeft() ? Map.of() : left);
    both.putAll(type.generatesNullsOnRight() ? Map.of() : ofRight);
    return Optional.of(both);
  }

  private static Optional<Map<Integer, Long>> ofSets(SetOp sets) {
    List<Map<Integer, Long>> inputs =
        sets.getInputs().stream().flatMap(input -> bounds(input).stream()).toList();
    if (inputs.size() < sets.getInputs().size()) {
      return Optional.empty();
    }
    Map<Integer, Long> shared = new HashMap<>(inputs.get(0));
    inputs.forEach(input -> shared.entrySet().retainAll(input.entrySet()));
    return Optional.of(shared)
        .filter(kept -> !kept.isEmpty() || (sets instanceof Union && sets.all));
  }

  /** Whether a condition holds only for rows that become final together. */
  private static boolean equatesBounds(
      RexNode condition,
      Function<RexNode, @Nullable Long> one,
      Function<RexNode, @Nullable Long> other) {
    for (RexNode term : RelOptUtil.conjunctions(condition)) {
      for (int side = 0; side < 2 && term.isA(SqlKind.EQUALS); side++) {
        List<RexNode> sides = ((RexCall) term).getOperands();
        Long wait = one.apply(sides.get(side));
        if (wait != null && wait.equals(other.apply(sides.get(1 - side)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The milliseconds of an expression that is a bound, or one moved by an interval. */
  private static @Nullable Long ofValue(RexNode value, Map<Integer, Long> bounds) {
    if (value instanceof RexCall sum && sum.isA(List.of(SqlKind.PLUS, SqlKind.MINUS))) {
      Long wait = ofValue(sum.getOperands().get(0), bounds);
      Long moved = millis(sum.getOperands().get(1));
      if (wait == null || moved == null) {
        return null;
      }
      return sum.isA(SqlKind.PLUS) ? wait - moved : wait + moved;
    }
    return bounds.get(source(value));
  }

  private static @Nullable Long millis(RexNode interval) {
    return interval instanceof RexLiteral literal
            && SqlTypeName.DAY_INTERVAL_TYPES.contains(literal.getType().getSqlTypeName())
        ? literal.getValueAs(Long.class)
        : null;
  }

  private static Map<Integer, Long> byColumn(int width, Function<Integer, @Nullable Long> waits) {
    Map<Integer, Long> bounds = new HashMap<>();
    for (int place = 0; place < width; place++) {
      Long wait = waits.apply(place);
      if (wait != null) {
        bounds.put(place, wait);
      }
    }
    return bounds;
  }

  /** Whether each {@code OVER} and subquery in an expression looks only at the row's window. */
  private static boolean staysWithin(RexNode expression, Map<Integer, Long> bounds) {
    boolean[] within = {true};
    expression.accept(
        new RexVisitorImpl<@Nullable Void>(true) {
          @Override
          public @Nullable Void visitOver(RexOver over) {
            within[0] &=
                over.getWindow().partitionKeys.stream()
                    .anyMatch(key -> ofValue(key, bounds) != null);
            return null;
          }

          @Override
          public @Nullable Void visitSubQuery(RexSubQuery inner) {
            within[0] &= readsOneWindow(inner.rel, bounds);
            return super.visitSubQuery(inner);
          }
        });
    return within[0];
  }

  private static boolean readsOneWindow(RelNode inner, Map<Integer, Long> outer) {
    if (inner instanceof Aggregate
        || (inner instanceof Project project
            && !RexUtil.SubQueryFinder.containsSubQuery(project))) {
      return readsOneWindow(inner.getInput(0), outer);
    }
    return inner instanceof Filter filter
        && bounds(filter)
            .filter(
                own ->
                    equatesBounds(
                        filter.getCondition(),
                        one -> ofValue(one, own),
                        other ->
                            other instanceof RexFieldAccess field
                                    && field.getReferenceExpr() instanceof RexCorrelVariable
                                ? outer.get(field.getField().getIndex())
                                : null))
            .isPresent();
  }

  /** Whether each row is one event, and this column is its time. */
  private static boolean isEventTime(RelNode step, int column) {
    if (column < 0) {
      return false;
    }
    if (EventRows.of(step).filter(rows -> rows.times().get(column)).isPresent()) {
      return true;
    }
    if (step instanceof TableScan scan) {
      InputTable table = scan.getTable().unwrap(InputTable.class);
      return table != null && table.isEventTime(step.getRowType().getFieldNames().get(column));
    }
    if (step instanceof Project project) {
      return !project.containsOver()
          && !RexUtil.SubQueryFinder.containsSubQuery(project)
          && isEventTime(project.getInput(), source(uncut(project.getProjects().get(column))));
    }
    return ((step instanceof Filter filter && !RexUtil.SubQueryFinder.containsSubQuery(filter))
            || step instanceof Union)
        && step.getInputs().stream().allMatch(input -> isEventTime(input, column));
  }

  /** An event time that is cut to its second stays in its window. */
  private static RexNode uncut(RexNode time) {
    return time instanceof RexCall cut
            && cut.isA(SqlKind.FLOOR)
            && cut.getOperands().get(cut.getOperands().size() - 1) instanceof RexLiteral unit
            && unit.getValue() == TimeUnitRange.SECOND
        ? cut.getOperands().get(0)
        : time;
  }

  /** The input's column that an expression copies, or -1. */
  private static int source(RexNode expression) {
    return expression instanceof RexInputRef column ? column.getIndex() : -1;
  }

  private static int width(RelNode step) {
    return step.getRowType().getFieldCount();
  }
}
