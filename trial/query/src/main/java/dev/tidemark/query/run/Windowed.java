package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Projections and filters over windows that overlap, which treat an event alike in all its windows.
 * So they can run once for each event.
 *
 * @param bySlices the same steps, over slices in the place of the windows
 * @param ofWindow the columns that depend on the window alone, over its start and its end
 * @param mixed the columns that depend on both the window and the event
 * @param conditions what the filters ask of a window, over its start and its end
 */
record Windowed(
    TimeWindows windows,
    RelNode bySlices,
    Map<Integer, RexNode> ofWindow,
    ImmutableBitSet mixed,
    List<RexNode> conditions) {
  static final int START = 0;
  static final int END = 1;

  /** Null if the step is anything else. */
  static @Nullable Windowed of(RelNode step, Steps steps) {
    if (step instanceof TableFunctionScan scan) {
      TimeWindows windows = new TimeWindows(scan, steps);
      int start = Steps.widthOf(scan.getInput(0));
      var type = scan.getRowType().getFieldList().get(start).getType();
      return windows.overlap()
          ? new Windowed(
              windows,
              windows.slices(steps.rex),
              Map.of(start, new RexInputRef(START, type), start + 1, new RexInputRef(END, type)),
              ImmutableBitSet.of(),
              List.of())
          : null;
    } else if (step instanceof Project project && !project.containsOver()) {
      Windowed below = of(project.getInput(), steps);
      return below == null ? null : below.select(project);
    } else if (step instanceof Filter filter) {
      Windowed below = of(filter.getInput(), steps);
      return below == null ? null : below.where(filter);
    }
    return null;
  }

  /** Whether these columns are the same in each of an event's windows. */
  boolean areOfTheEvent(ImmutableBitSet columns) {
    return !columns.intersects(mixed.union(ImmutableBitSet.of(ofWindow.keySet())));
  }

  /** Whether a column is the window's {@link #START} or {@link #END} as it is. */
  boolean is(int column, int bound) {
    return ofWindow.get(column) instanceof RexInputRef own && own.getIndex() == bound;
  }

  private Windowed select(Project project) {
    Map<Integer, RexNode> theirs = new HashMap<>();
    ImmutableBitSet.Builder both = ImmutableBitSet.builder();
    for (int column = 0; column < Steps.widthOf(project); column++) {
      RexNode value = project.getProjects().get(column);
      if (isOfTheWindow(value)) {
        theirs.put(column, overBounds(value));
      } else if (!areOfTheEvent(RelOptUtil.InputFinder.bits(value))) {
        both.set(column);
      }
    }
    return new Windowed(
        windows,
        project.copy(project.getTraitSet(), List.of(bySlices)),
        theirs,
        both.build(),
        conditions);
  }

  private @Nullable Windowed where(Filter filter) {
    RexNode condition = filter.getCondition();
    if (areOfTheEvent(RelOptUtil.InputFinder.bits(condition))) {
      return new Windowed(
          windows, LogicalFilter.create(bySlices, condition), ofWindow, mixed, conditions);
    } else if (!isOfTheWindow(condition)) {
      return null;
    }
    List<RexNode> all = new ArrayList<>(conditions);
    all.add(overBounds(condition));
    return new Windowed(windows, bySlices, ofWindow, mixed, all);
  }

  private boolean isOfTheWindow(RexNode value) {
    ImmutableBitSet read = RelOptUtil.InputFinder.bits(value);
    return !read.isEmpty() && ofWindow.keySet().containsAll(read.asList());
  }

  private RexNode overBounds(RexNode value) {
    return value.accept(
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            return ofWindow.getOrDefault(column.getIndex(), column);
          }
        });
  }
}
