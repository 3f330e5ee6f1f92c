package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * {@code GROUP BY} one set of columns. The first groups are totalled as their rows come, and any
 * further ones are {@link WaitingGroups}.
 */
final class Groups {
  /** In rows. Such a value stays on the heap until its group ends. */
  private static final int COST_OF_A_DISTINCT_VALUE = 4;

  /** The distinct values that the heap may hold, for each row that it may. */
  private static final int VALUES_PER_ROW = 8;

  private static final int FEW_GROUPS = 16;

  private final List<Measure> measures;

  /** For each column of the result's key, the input's, or -1 if this set lacks it. */
  private final List<Integer> sources;

  private final boolean isOneGroup;

  /**
   * The column that alone chooses the first bucket of a {@code DISTINCT}, if it has an input's key.
   * Later steps mostly join and group by that key, and then find their state in the cache.
   */
  private final @Nullable Key leadOfRows;

  private final @Nullable Key leadOfResults;

  /**
   * @param leading the place in the key of the column that leads, or -1
   */
  private Groups(List<Integer> sources, List<Measure> measures, int leading) {
    this.sources = sources;
    this.measures = measures;
    isOneGroup = sources.stream().allMatch(column -> column < 0);
    leadOfRows = leading < 0 ? null : new Key(List.of(sources.get(leading)));
    leadOfResults = leading < 0 ? null : new Key(List.of(leading));
  }

  private static Groups by(ImmutableBitSet columns, Aggregate step, Steps steps) {
    List<Measure> measures =
        step.getAggCallList().stream()
            .map(call -> measureOf(call, columns, step, steps).where(call.filterArg))
            .toList();
    List<Integer> sources =
        step.getGroupSet().asList().stream()
            .map(column -> columns.get(column) ? column : -1)
            .toList();
    int leading =
        IntStream.range(0, measures.isEmpty() ? sources.size() : 0)
            .filter(at -> sources.get(at) >= 0 && isAnInputsKey(step.getInput(), sources.get(at)))
            .findFirst()
            .orElse(-1);
    return new Groups(sources, measures, leading);
  }

  private static boolean isAnInputsKey(RelNode step, int column) {
    if (step instanceof Project project) {
      return project.getProjects().get(column) instanceof RexInputRef same
          && isAnInputsKey(project.getInput(), same.getIndex());
    } else if (step instanceof Filter filter) {
      return isAnInputsKey(filter.getInput(), column);
    }
    return step instanceof TableScan scan
        && scan.getTable()
            .unwrapOrThrow(Scannable.class)
            .isKey(scan.getRowType().getFieldNames().get(column));
  }

  static Rows of(Aggregate step, Steps steps) {
    Rows rows =
        counted(step, steps.of(step.getInput(), ImmutableBitSet.of(RelOptUtil.getAllFields(step))));
    if (gainsByParts(step)) {
      Parts parts = new Parts(step.getGroupSet().asList(), step.getAggCallList(), false);
      Groups wholes =
          new Groups(ImmutableBitSet.range(step.getGroupCount()).asList(), parts.wholes(), -1);
      return (shelf, out) -> wholes.total(parts.of(rows, 2), shelf, out);
    }
    List<Groups> sets = step.getGroupSets().stream().map(set -> by(set, step, steps)).toList();
    return (shelf, out) -> sets.forEach(set -> set.total(rows, shelf, out));
  }

  /**
   * The rows of a group mostly come close together, so far fewer of its parts have to wait than of
   * its rows. A sum of doubles would then depend on where the parts end.
   */
  private static boolean gainsByParts(Aggregate step) {
    return step.getGroupType() == Aggregate.Group.SIMPLE
        && step.getGroupCount() > 0
        && !step.getAggCallList().isEmpty()
        && step.getAggCallList().stream()
            .allMatch(
                call ->
                    Parts.suit(call)
                        && !call.isDistinct()
                        && !SqlTypeUtil.isApproximateNumeric(call.getType()));
  }

  /** The step's input, which pays for its distinct totals. */
  static Rows counted(Aggregate step, Rows input) {
    int distinct = (int) step.getAggCallList().stream().filter(AggregateCall::isDistinct).count();
    return distinct == 0 ? input : Effort.counted(input, distinct * COST_OF_A_DISTINCT_VALUE);
  }

  private static Measure measureOf(
      AggregateCall call, ImmutableBitSet columns, Aggregate step, Steps steps) {
    SqlKind kind = call.getAggregation().getKind();
    if (kind == SqlKind.GROUPING || kind == SqlKind.LITERAL_AGG) {
      Total constant =
          new Choices.Constant(
              kind == SqlKind.GROUPING
                  ? (Object)
                      call.getArgList().stream()
                          .mapToLong(column -> columns.get(column) ? 0 : 1)
                          .reduce(0, (bits, bit) -> 2 * bits + bit)
                  : steps.formulas.of(call.rexList, step.getRowType()).of(new Object[0])[0]);
      return new Measure(new int[0], () -> constant);
    }
    Measure plain = Measure.of(call.getAggregation(), call.getArgList(), call.isDistinct(), false);
    Comparator<@Nullable Object[]> order = Order.by(call.collation.getFieldCollations());
    return call.collation.getKeys().isEmpty()
        ? plain
        : new Measure(
            plain.terms(),
            plain.filters(),
            () -> new Choices.Sorted(plain.totals(), order, new ArrayList<>()));
  }

  private void total(Rows rows, Shelf shelf, RowSink out) {
    Table table = new Table(shelf, 0, new Tally(sources, measures));
    if (isOneGroup) {
      table.groups.startTheOnlyGroup();
    }
    rows.forEach(shelf, table::add);
    table.finish(out);
  }

  /** The groups that are on the heap, and the buckets of those that have no room there. */
  private final class Table {
    final Tally groups;
    private final @Nullable WaitingGroups[] waiting = new WaitingGroups[Buckets.COUNT];
    private final Shelf shelf;
    private final int depth;
    private final int mostOnTheHeap;
    private boolean isFull;
    private long rows;

    /**
     * @param depth how often its rows have been put in buckets. At the most, it keeps all groups.
     */
    Table(Shelf shelf, int depth, Tally empty) {
      this.shelf = shelf;
      this.depth = depth;
      groups = empty;
      mostOnTheHeap = groups.mostOn(shelf);
    }

    void add(@Nullable Object[] row) {
      rows++;
      if (!isFull && maySpill() && groups.size() >= mostOnTheHeap) {
        isFull = true;
        // Groups that get few rows are not worth a look for each further row.
        if (rows < 2L * groups.size() && !isOneGroup) {
          groups.drainStates(saved -> bucket(numberOf(saved, true)).keep(saved));
        }
      }
      if (!groups.add(row, !isFull)) {
        putOff(row);
      } else if (groups.heldValues() > (long) VALUES_PER_ROW * shelf.mostRows
          // The buckets could not part the values of a few groups.
          && groups.size() > Math.min(FEW_GROUPS, mostOnTheHeap / 2)
          && !isOneGroup
          && maySpill()) {
        groups.drainStates(saved -> bucket(numberOf(saved, true)).keep(saved));
        isFull = true;
      }
    }

    private boolean maySpill() {
      return depth < Buckets.MOST_DEPTH;
    }

    private void putOff(@Nullable Object[] row) {
      WaitingGroups bucket = bucket(numberOf(row, false));
      bucket.add(row);
      if (bucket.isDue(mostOnTheHeap)) {
        Tally whole = new Tally(sources, measures);
        bucket.drain(whole::restore, waited -> whole.add(waited, true));
        whole.drainStates(bucket::keep);
      }
    }

    private int numberOf(@Nullable Object[] row, boolean isAResult) {
      if (depth > 0 || leadOfResults == null || leadOfRows == null) {
        return groups.bucketOf(row, isAResult, depth);
      }
      return Buckets.numberOf(row, isAResult ? leadOfResults : leadOfRows, depth);
    }

    private WaitingGroups bucket(int number) {
      WaitingGroups bucket = waiting[number];
      if (bucket == null) {
        bucket = new WaitingGroups(shelf);
        waiting[number] = bucket;
      }
      return bucket;
    }

    void finish(RowSink out) {
      groups.drainResults(out);
      Tally ofABucket = null;
      for (WaitingGroups bucket : waiting) {
        if (bucket != null) {
          ofABucket = ofABucket == null ? new Tally(sources, measures) : ofABucket;
          Table next = new Table(shelf, depth + 1, ofABucket);
          bucket.drain(ofABucket::restore, next::add);
          next.finish(out);
        }
      }
    }
  }
}
