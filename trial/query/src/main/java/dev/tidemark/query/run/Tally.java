package dev.tidemark.query.run;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups on the heap, in the order of their first rows. A group's result has the columns of its
 * key, and then a value for each measure.
 */
final class Tally {
  private static final Total[] NO_TOTALS = {};

  private final int[] sources;
  private final Measure[] measures;
  private final Key ofRows;
  private final Key ofResults;
  private final KeyMap<Total[]> groups;
  private long heldValues;

  /**
   * @param sources for each column of the result's key, the input's, or -1 for one that is null
   */
  Tally(List<Integer> sources, List<Measure> measures) {
    this.sources = sources.stream().mapToInt(Integer::intValue).toArray();
    this.measures = measures.toArray(Measure[]::new);
    ofRows = new Key(sources.stream().filter(column -> column >= 0).toList());
    ofResults =
        new Key(
            IntStream.range(0, sources.size()).filter(at -> sources.get(at) >= 0).boxed().toList());
    groups = new KeyMap<>(ofResults);
  }

  int size() {
    return groups.size();
  }

  /** How many groups of its kind a step may hold. */
  int mostOn(Shelf shelf) {
    return shelf.mostRows / (1 + measures.length / 4);
  }

  /** How many values of their rows the totals hold. */
  long heldValues() {
    return heldValues;
  }

  /** Returns false if the row's group is new, and may not start. */
  boolean add(@Nullable Object[] row, boolean mayStart) {
    if (!mayStart && size() == 0) {
      return false;
    }
    Total[] totals = groups.get(row, ofRows);
    if (totals == null) {
      if (!mayStart) {
        return false;
      }
      totals = start(resultOf(row));
    }
    for (int i = 0; i < totals.length; i++) {
      if (measures[i].takes(row)) {
        heldValues -= totals[i].heldValues();
        totals[i].add(row);
        heldValues += totals[i].heldValues();
      }
    }
    return true;
  }

  /** Starts the group of a key without columns, which has a result even if no row comes. */
  void startTheOnlyGroup() {
    @Nullable Object[] result = resultOf(new Object[0]);
    if (groups.get(result, ofResults) == null) {
      start(result);
    }
  }

  /** Goes on with a group that {@link #drainStates} gave, and that is not here. */
  void restore(@Nullable Object[] saved) {
    if (groups.get(saved, ofResults) != null) {
      throw new IllegalStateException("a group was saved twice");
    }
    Total[] totals = start(saved);
    for (int i = 0; i < totals.length; i++) {
      totals[i].restore((@Nullable Object[]) Objects.requireNonNull(saved[sources.length + i]));
      heldValues += totals[i].heldValues();
    }
  }

  void drainResults(RowSink out) {
    drain(true, out);
  }

  /** Gives each result with its totals' states in the place of their values. */
  void drainStates(RowSink out) {
    drain(false, out);
  }

  /** It is the same for a row and for the result of its group. */
  int bucketOf(@Nullable Object[] row, boolean isAResult, int depth) {
    return Buckets.numberOf(row, isAResult ? ofResults : ofRows, depth);
  }

  private void drain(boolean values, RowSink out) {
    groups.drain(
        (result, totals) -> {
          for (int i = 0; i < totals.length; i++) {
            result[sources.length + i] = values ? totals[i].result() : totals[i].saved();
          }
          out.accept(result);
        });
    heldValues = 0;
  }

  private @Nullable Object[] resultOf(@Nullable Object[] row) {
    @Nullable Object[] result = new Object[sources.length + measures.length];
    for (int i = 0; i < sources.length; i++) {
      result[i] = sources[i] < 0 ? null : row[sources[i]];
    }
    return result;
  }

  private Total[] start(@Nullable Object[] result) {
    Total[] totals = measures.length == 0 ? NO_TOTALS : new Total[measures.length];
    for (int i = 0; i < totals.length; i++) {
      totals[i] = measures[i].totals().get();
    }
    groups.putMissed(result, totals);
    return totals;
  }
}
