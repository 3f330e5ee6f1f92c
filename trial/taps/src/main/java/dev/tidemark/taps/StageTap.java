package dev.tidemark.taps;

import org.jspecify.annotations.Nullable;

/**
 * What an engine reports of one task, in the order in which it happens. Watermarks and idleness are
 * claims, which the oracle checks and then combines for itself.
 */
public interface StageTap {
  /** In the place of a subtask, for a record that no checkpoint held. */
  int FRESH = -1;

  /** Said as the task starts. An engine whose tasks all have the usual duty need not say it. */
  void watermarkDuty(WatermarkDuty duty);

  /**
   * Said as the task starts, if it does not move on to the highest of its inputs' watermarks once
   * they are all idle. That still happens among the channels of each input.
   */
  default void staysWhileAllInputsAreIdle() {}

  /**
   * Said as the task starts, if it runs a stage's join and cannot restore that one's watermark.
   *
   * @param input as in {@link TaskView#channelInputs}
   */
  default void takesPartnersFrom(int input) {}

  /** Said after that, if the trial may give an interval join its watermark back for a straggler. */
  default void mayRegainItsWatermark() {}

  /** Said as the task starts, if it may drop or hold records before it makes watermarks of them. */
  default void dropsBeforeItsAssigner() {}

  /** In such a task, a record has come as far as the assigner. */
  default void reachedAssigner(long lineage) {}

  /** In a comparison, the job has given a record the event time that its watermarks go by. */
  default void stamped(long lineage, long timestamp) {}

  /**
   * The next watermark was in flight at the restored checkpoint, from a sender of another
   * parallelism. Its channel may still bring records that are behind it.
   */
  default void inherited(long watermark) {}

  /** A record is taken from an input channel. Report it before the task's code sees it. */
  void arrived(long lineage);

  /**
   * The arrivals that follow were in flight to this subtask at the restored checkpoint, which was
   * unaligned. With {@link #FRESH}, they come from the channels again.
   */
  default void replaying(int oldSubtask) {}

  /**
   * While true, the steps are those of a record that the task has held back. It lets that go before
   * it acts on the last watermark or idleness that it took.
   */
  default void releasing(boolean held) {}

  /** A watermark is taken from an input channel. Report it before the task acts on it. */
  void watermarkIn(int channel, long watermark);

  void idleIn(int channel, boolean idle);

  /** The task sends a watermark downstream. Reporting it once for each output is harmless. */
  void watermarkOut(long watermark);

  void idleOut(boolean idle);

  /**
   * Under a contract of stages, the operator of one has taken a step.
   *
   * @param stage its place among those that stand for an operator
   * @param key the same number for equal keys of the job, and another for any other
   * @param record what it emits, which is valid only during the call
   */
  default void stepped(
      int stage, Step step, long lineage, long time, long key, @Nullable Object record) {}

  /** The task sends a record, though it last said that it was idle. */
  default void sentWhileIdle(long lineage) {}
}
