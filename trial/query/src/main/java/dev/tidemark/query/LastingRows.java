package dev.tidemark.query;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * Knows the plans from which no further event takes a row away, so that an upsert of them never
 * deletes. {@code GROUP BY card} is one. With {@code HAVING SUM(cents) < 100} it is not.
 */
final class LastingRows {
  private LastingRows() {}

  /** For a plan over inputs that only grow. A row whose key changed would be deleted too. */
  static boolean keepEachKey(RelNode plan, Collection<String> key) {
    List<String> columns = plan.getRowType().getFieldNames();
    return changing(plan)
        .filter(places -> places.asList().stream().map(columns::get).noneMatch(key::contains))
        .isPresent();
  }

  /** The columns in which a step's rows may change. Empty if a row may vanish. */
  private static Optional<ImmutableBitSet> changing(RelNode step) {
    if (step instanceof Project project) {
      List<RexNode> columns = project.getProjects();
      return changing(project.getInput())
          .filter(any -> columns.stream().allMatch(LastingRows::goesByItsRow))
          .map(
              below ->
                  ImmutableBitSet.of(
                      ImmutableBitSet.range(columns.size()).asList().stream()
                          .filter(place -> reads(columns.get(place), below))
                          .toList()));
    }
    if (step instanceof Filter filter) {
      RexNode condition = filter.getCondition();
      return changing(filter.getInput())
          .filter(below -> goesByItsRow(condition) && !reads(condition, below));
    }
    if (!step.getInputs().stream().allMatch(LastingRows::onlyGrows)) {
      return Optional.empty();
    }
    if (step instanceof Aggregate totals) {
      return Optional.of(
          ImmutableBitSet.range(totals.getGroupCount(), step.getRowType().getFieldCount()));
    }
    boolean grows =
        step instanceof TableScan
            || step instanceof Union
            || (step instanceof Join join
                && join.getJoinType() == JoinRelType.INNER
                && goesByItsRow(join.getCondition()))
            || (step instanceof TableFunctionScan windows
                && windows.getCall() instanceof RexCall call
                && List.of("TUMBLE", "HOP", "CUMULATE").contains(call.getOperator().getName()));
    return grows ? Optional.of(ImmutableBitSet.of()) : Optional.empty();
  }

  private static boolean onlyGrows(RelNode step) {
    return changing(step).filter(ImmutableBitSet::isEmpty).isPresent();
  }

  private static boolean goesByItsRow(RexNode value) {
    return !RexOver.containsOver(value) && RexUtil.SubQueryFinder.find(value) == null;
  }

  private static boolean reads(RexNode value, ImmutableBitSet columns) {
    return RelOptUtil.InputFinder.bits(value).intersects(columns);
  }
}
