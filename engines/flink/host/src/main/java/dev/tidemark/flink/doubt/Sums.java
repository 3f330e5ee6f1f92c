package dev.tidemark.flink.doubt;

import dev.tidemark.sim.spi.SumsSeen;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The records that keyed functions have added up before a window, in one trial. A sum has a name in
 * the place of a lineage, so it passes through state, checkpoints and channels as any record does.
 */
public final class Sums {
  private static final int COUNT_BITS = 24;

  /** No total of a trial has so many events. */
  private static final long NAME_COUNT = (1 << COUNT_BITS) - 1;

  private Set<String> operators = Set.of();

  /** For each sum: the one that it extends, or 0, and the record that it adds, or 0. */
  private long[] steps = {};

  private int size;
  private boolean reachedWindow;
  private boolean leftOut;
  private boolean laterAssigner;

  public static boolean isName(long lineage) {
    return (lineage & NAME_COUNT) == NAME_COUNT;
  }

  /** Call it before the job starts. */
  public void follow(Set<String> operatorIds) {
    operators = operatorIds;
  }

  public boolean follows(TracedOperator operator) {
    return operators.contains(operator.id());
  }

  /** The name of a sum, or of none if it is 0, with one more record. */
  public long plus(long sum, long record) {
    if (size == steps.length) {
      steps = Arrays.copyOf(steps, Math.max(2, 2 * size));
    }
    long name = (long) size << COUNT_BITS | NAME_COUNT;
    steps[size++] = sum;
    steps[size++] = record;
    return name;
  }

  /** Takes back a sum's last record, while no other task has seen that sum. */
  public void dropLast(long sum) {
    steps[placeOf(sum) + 1] = 0;
  }

  /** The lineages of all that was added, oldest first. Any other record stands for itself. */
  public long[] recordsOf(long lineage) {
    if (!isKnown(lineage)) {
      return new long[] {lineage};
    }
    LongStream.Builder newestFirst = LongStream.builder();
    for (long sum = lineage; sum != 0; sum = steps[placeOf(sum)]) {
      newestFirst.add(steps[placeOf(sum) + 1]);
    }
    long[] added = newestFirst.build().filter(record -> record != 0).toArray();
    return LongStream.range(0, added.length)
        .flatMap(i -> Arrays.stream(recordsOf(added[added.length - 1 - (int) i])))
        .toArray();
  }

  /** The lineage of a record that one of Flink's windows takes. */
  public long atWindow(long lineage) {
    reachedWindow |= isKnown(lineage);
    return Arrays.stream(recordsOf(lineage)).sum();
  }

  public void noteLeftOut() {
    leftOut = true;
  }

  public void noteLaterAssigner() {
    laterAssigner = true;
  }

  public SumsSeen seen() {
    return new SumsSeen(reachedWindow, leftOut, laterAssigner);
  }

  private boolean isKnown(long lineage) {
    return isName(lineage) && lineage >>> COUNT_BITS < size;
  }

  private static int placeOf(long sum) {
    return (int) (sum >>> COUNT_BITS);
  }
}
