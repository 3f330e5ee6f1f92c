package dev.tidemark.query.run;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** A step that another query may have too, as when both begin with the same {@code WITH}. */
final class CommonStep implements Rows {
  final ImmutableBitSet read;
  final Rows own;
  private final Function<ImmutableBitSet, Rows> compiler;
  private final RelNode step;
  private final Map<ImmutableBitSet, Rows> byColumns = new HashMap<>();

  /** Equal for two steps that give the same rows. Most plans never run beside another. */
  final Supplier<String> meaning;

  /** Null unless its own query has it in another place too. */
  @Nullable Recurrence recurrence;

  /**
   * @param compiler makes the step for a reader of some columns
   */
  CommonStep(RelNode step, ImmutableBitSet read, Function<ImmutableBitSet, Rows> compiler) {
    this.step = step;
    this.read = read;
    this.compiler = compiler;
    own = withColumns(read);
    meaning = Suppliers.memoize(() -> RelOptUtil.toString(step) + typesIn(step));
  }

  /** To read a table twice costs less than to keep two queries' state at once. */
  static boolean suits(RelNode step) {
    return combinesRows(step) && RelOptUtil.getVariablesUsed(step).isEmpty();
  }

  /** The same step by itself, for a reader of other columns. */
  CommonStep reading(ImmutableBitSet columns) {
    return new CommonStep(step, columns, this::withColumns);
  }

  /** Far cheaper than its meaning, and equal wherever that is. */
  List<Object> outline() {
    return List.of(step.getClass(), step.getRowType());
  }

  Rows withColumns(ImmutableBitSet columns) {
    return byColumns.computeIfAbsent(columns, compiler);
  }

  @Override
  public void forEach(Shelf shelf, RowSink out) {
    if (recurrence != null) {
      recurrence.forEach(shelf, out);
    } else if (shelf.company == null) {
      own.forEach(shelf, out);
    } else {
      shelf.company.forEach(this, shelf, out);
    }
  }

  private static boolean combinesRows(RelNode step) {
    return step instanceof Join
        || step instanceof Aggregate
        || (step instanceof Project project && project.containsOver())
        || step.getInputs().stream().anyMatch(CommonStep::combinesRows);
  }

  /** A plan's text leaves out its columns' types, and two queries may declare a table otherwise. */
  private static String typesIn(RelNode step) {
    return step.getRowType().getFullTypeString()
        + step.getInputs().stream().map(CommonStep::typesIn).toList();
  }
}
