package dev.tidemark.taps;

import org.jspecify.annotations.Nullable;

/**
 * Where a record stands in the order in which the job made its records. It travels with the record,
 * but is not checkpointed.
 *
 * @param maker the number of the source or keyed operator that made it
 * @param lane one input partition, or one key of one task of a keyed operator
 * @param rank rises within a lane
 * @param call equal for the rows that one record or one timer caused
 * @param cause of the record that a keyed operator had in hand
 */
public record Place(int maker, long lane, long rank, long call, @Nullable Place cause) {
  /** Of a record that was restored from a checkpoint, or broadcast. */
  public static final Place UNKNOWN = new Place(-1, 0, 0, 0, null);

  public boolean isKnown() {
    return maker >= 0;
  }

  /** After one of several edges into a task, among which Flink keeps no order. */
  public Place via(int edge) {
    return new Place(maker, (lane + edge + 1) * 0x9E3779B97F4A7C15L, rank, call, cause);
  }
}
