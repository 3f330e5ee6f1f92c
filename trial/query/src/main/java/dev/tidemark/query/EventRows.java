package dev.tidemark.query;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.AsofJoin;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalAsofJoin;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.rex.RexVisitorImpl;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.TimestampString;
import org.jspecify.annotations.Nullable;

/**
 * A plan whose every row stands for one event and needs no later one, as a running total's does. It
 * is final when the watermark passes that event.
 *
 * @param rows the plan, with the event's time as a further, last column
 * @param times the plan's own columns that hold that time
 * @param goesByTime false for a mere copy, which says no more of time than a stage with no rule
 */
record EventRows(RelNode rows, ImmutableBitSet times, boolean goesByTime) {
  static Optional<EventRows> of(RelNode step) {
    if (step instanceof TableScan scan) {
      InputTable table = scan.getTable().unwrap(InputTable.class);
      int time =
          table == null || !table.primaryKey().isEmpty()
              ? -1
              : scan.getRowType().getFieldNames().indexOf(table.timeColumn());
      return time < 0
          ? Optional.empty()
          : Optional.of(
              new EventRows(
                  columns(scan, IntStream.range(0, width(scan)), time),
                  ImmutableBitSet.of(time),
                  false));
    }
    if (step instanceof Filter filter && !RexUtil.SubQueryFinder.containsSubQuery(filter)) {
      return of(filter.getInput()).map(below -> below.where(filter.getCondition()));
    }
    if (step instanceof Project project && !RexUtil.SubQueryFinder.containsSubQuery(project)) {
      return of(project.getInput())
          .filter(below -> project.getProjects().stream().allMatch(below::looksOnlyBack))
          .map(below -> below.select(project));
    }
    return step instanceof AsofJoin join
        ? of(join.getLeft()).filter(left -> left.takesAnEarlier(join)).map(left -> left.join(join))
        : Optional.empty();
  }

  RelNode passedBy(long watermark) {
    RexBuilder rex = rows.getCluster().getRexBuilder();
    RexNode last = rex.makeTimestampLiteral(TimestampString.fromMillisSinceEpoch(watermark), 3);
    return where(rex.makeCall(SqlStdOperatorTable.LESS_THAN_OR_EQUAL, time(), last)).rows;
  }

  RexNode time() {
    return RexInputRef.of(width(rows) - 1, rows.getRowType());
  }

  private EventRows where(RexNode condition) {
    return new EventRows(LogicalFilter.create(rows, condition), times, goesByTime);
  }

  private EventRows select(Project project) {
    List<RexNode> columns = new ArrayList<>(project.getProjects());
    int[] copies =
        IntStream.range(0, columns.size()).filter(at -> isTime(columns.get(at))).toArray();
    columns.add(time());
    return new EventRows(
        project(rows, columns), ImmutableBitSet.of(copies), goesByTime || project.containsOver());
  }

  private EventRows join(AsofJoin join) {
    int split = width(join.getLeft());
    RelNode pairs =
        LogicalAsofJoin.create(
            rows,
            join.getRight(),
            List.of(),
            RexUtil.shift(join.getCondition(), split, 1),
            RexUtil.shift(join.getMatchCondition(), split, 1),
            join.getJoinType(),
            ImmutableList.of());
    return new EventRows(
        columns(pairs, IntStream.range(0, width(pairs)).filter(at -> at != split), split),
        times,
        true);
  }

  private boolean takesAnEarlier(AsofJoin join) {
    return join.getMatchCondition() instanceof RexCall match
        && isTime(
            match
                .getOperands()
                .get(
                    match.isA(Set.of(SqlKind.GREATER_THAN, SqlKind.GREATER_THAN_OR_EQUAL))
                        ? 0
                        : 1));
  }

  private boolean looksOnlyBack(RexNode column) {
    boolean[] back = {true};
    column.accept(
        new RexVisitorImpl<@Nullable Void>(true) {
          @Override
          public @Nullable Void visitOver(RexOver over) {
            RexWindow frame = over.getWindow();
            back[0] &=
                !frame.orderKeys.isEmpty()
                    && isTime(frame.orderKeys.get(0).left)
                    && !frame.orderKeys.get(0).getDirection().isDescending()
                    && !frame.getUpperBound().isFollowing()
                    && !over.isA(
                        Set.of(
                            SqlKind.LEAD, SqlKind.NTILE, SqlKind.CUME_DIST, SqlKind.PERCENT_RANK));
            return null;
          }
        });
    return back[0];
  }

  private boolean isTime(RexNode value) {
    return value instanceof RexInputRef column && times.get(column.getIndex());
  }

  private static RelNode columns(RelNode step, IntStream own, int time) {
    return project(
        step,
        IntStream.concat(own, IntStream.of(time))
            .<RexNode>mapToObj(at -> RexInputRef.of(at, step.getRowType()))
            .toList());
  }

  private static RelNode project(RelNode step, List<RexNode> columns) {
    return LogicalProject.create(step, List.of(), columns, (List<String>) null, Set.of());
  }

  private static int width(RelNode step) {
    return step.getRowType().getFieldCount();
  }
}
