package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** Turns each step of a plan into its {@link Rows}. Only the columns that are read get values. */
final class Steps {
  final RexBuilder rex;
  final Formulas formulas;
  final List<CommonStep> common = new ArrayList<>();

  /** Stands for a column that nobody reads. */
  private final RexNode unread;

  Steps(RexBuilder rex) {
    this.rex = rex;
    unread = rex.makeNullLiteral(rex.getTypeFactory().createSqlType(SqlTypeName.VARCHAR));
    formulas = new Formulas(rex);
  }

  static int widthOf(RelNode step) {
    return step.getRowType().getFieldCount();
  }

  static ImmutableBitSet allOf(RelNode step) {
    return ImmutableBitSet.range(widthOf(step));
  }

  Rows of(RelNode step, ImmutableBitSet read) {
    if (!CommonStep.suits(step)) {
      return compiled(step, read);
    }
    CommonStep rows = new CommonStep(step, read, columns -> compiled(step, columns));
    common.add(rows);
    return rows;
  }

  private Rows compiled(RelNode step, ImmutableBitSet read) {
    if (step instanceof TableScan scan) {
      Scannable table = scan.getTable().unwrapOrThrow(Scannable.class);
      return Effort.counted((shelf, out) -> table.scan(read, out), 1);
    } else if (step instanceof Project project) {
      return projected(project, read, null);
    } else if (step instanceof Filter filter) {
      return filtered(filter, read);
    } else if (step instanceof Aggregate totals) {
      return Objects.requireNonNullElseGet(
          SlicedGroups.of(totals, this), () -> Groups.of(totals, this));
    } else if (step instanceof Join join) {
      return new HashJoin(join, read, null, this);
    } else if (step instanceof TableFunctionScan windows) {
      return Effort.counted(new TimeWindows(windows, this).rows(read, this), 1);
    } else if (step instanceof SetOp sets) {
      return SetOperations.of(sets, read, this);
    } else if (step instanceof Sort sort) {
      return Limit.of(sort, read, this);
    } else if (step instanceof Correlate join) {
      return LateralJoin.of(join, read, this);
    } else if (step instanceof Uncollect items && widthOf(items) == 1) {
      Rows arrays = of(items.getInput(), allOf(items.getInput()));
      return (shelf, out) -> arrays.forEach(shelf, row -> itemsOf(row[0], out));
    } else if (step instanceof Values values) {
      List<@Nullable Object[]> rows =
          values.tuples.stream()
              .map(
                  tuple -> formulas.of(typed(tuple, values), values.getRowType()).of(new Object[0]))
              .toList();
      return (shelf, out) -> rows.forEach(out::accept);
    }
    throw new IllegalArgumentException(
        step.getRelTypeName() + " is not known to mean what it means in Flink");
  }

  private List<RexNode> typed(List<RexLiteral> tuple, Values values) {
    return values.getRowType().getFieldList().stream()
        .map(column -> rex.ensureType(column.getType(), tuple.get(column.getIndex()), true))
        .toList();
  }

  private static void itemsOf(@Nullable Object array, RowSink out) {
    if (array instanceof List<?> items) {
      items.forEach(item -> out.accept(new Object[] {item}));
    }
  }

  /** A step's rows, each followed by the values of some expressions. */
  Rows extended(RelNode step, ImmutableBitSet read, List<RexNode> more) {
    return extended(step, read, more, columns -> of(step, columns));
  }

  Rows extended(
      RelNode step,
      ImmutableBitSet read,
      List<RexNode> more,
      Function<ImmutableBitSet, Rows> rowsWith) {
    List<RexNode> all = only(read, rex.identityProjects(step.getRowType()));
    all.addAll(more);
    Rows rows = rowsWith.apply(RelOptUtil.InputFinder.bits(all, null));
    return more.isEmpty() ? rows : mapped(rows, all, step.getRowType());
  }

  Rows mapped(Rows rows, List<RexNode> expressions, RelDataType type) {
    if (leaveEachColumn(expressions, type)) {
      return rows;
    }
    Formula formula = formulas.of(expressions, type);
    return (shelf, out) -> rows.forEach(shelf, row -> out.accept(formula.of(row)));
  }

  @SuppressWarnings("ReferenceEquality") // A NULL that the query selects is read.
  private boolean leaveEachColumn(List<RexNode> expressions, RelDataType type) {
    return expressions.size() == type.getFieldCount()
        && IntStream.range(0, expressions.size())
            .allMatch(
                at ->
                    expressions.get(at) == unread
                        || (expressions.get(at) instanceof RexInputRef column
                            && column.getIndex() == at));
  }

  private List<RexNode> only(ImmutableBitSet read, List<? extends RexNode> columns) {
    List<RexNode> kept = new ArrayList<>();
    columns.forEach(column -> kept.add(read.get(kept.size()) ? column : unread));
    return kept;
  }

  private Rows projected(Project project, ImmutableBitSet read, @Nullable Top top) {
    List<RexNode> columns = only(read, project.getProjects());
    RelNode input = project.getInput();
    if (RexOver.containsOver(columns, null)) {
      return Overs.of(columns, input, top, this);
    }
    // Of two projections, one that only picks columns need not copy the row.
    while (input instanceof Project below
        && !below.containsOver()
        && (Formulas.onlyPick(columns) || areColumns(below.getProjects()))) {
      columns = RelOptUtil.pushPastProject(columns, below);
      input = below.getInput();
    }
    return mapped(
        of(input, RelOptUtil.InputFinder.bits(columns, null)), columns, input.getRowType());
  }

  private static boolean areColumns(List<RexNode> expressions) {
    return expressions.stream().allMatch(RexInputRef.class::isInstance);
  }

  private Rows filtered(Filter filter, ImmutableBitSet read) {
    ImmutableBitSet all = read.union(RelOptUtil.InputFinder.bits(filter.getCondition()));
    Rows rows =
        filter.getInput() instanceof Project project
            ? projected(project, all, Top.of(filter, project))
            : of(filter.getInput(), all);
    Formula condition = formulas.of(List.of(filter.getCondition()), filter.getRowType());
    return (shelf, out) ->
        rows.forEach(
            shelf,
            row -> {
              if (condition.holdsFor(row)) {
                out.accept(row);
              }
            });
  }
}
