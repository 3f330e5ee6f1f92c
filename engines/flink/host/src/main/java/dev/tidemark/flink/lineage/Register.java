package dev.tidemark.flink.lineage;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.doubt.Doubts;
import dev.tidemark.taps.StageTap;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the record that is passing through a task. A chain of operators is a chain of
 * calls, so one register follows a record through maps, filters and side outputs at no cost.
 */
public final class Register {
  private final RunningTask task;

  /** Set if the task holds an operator that stands for a stage of the contract. */
  @Nullable StageProbe probe;

  private long timestamp;
  private boolean fromPartner;
  private int replayedFrom = StageTap.FRESH;

  public Register(RunningTask task) {
    this.task = task;
  }

  public long lineage() {
    return task.lineage();
  }

  public Doubts doubts() {
    return task.doubts();
  }

  public long timestamp() {
    return timestamp;
  }

  /** Whether the record came to a join on the input that does not hold window results. */
  boolean fromPartner() {
    return fromPartner;
  }

  public void set(long lineage, long recordTimestamp, boolean partner) {
    task.setLineage(lineage);
    timestamp = recordTimestamp;
    fromPartner = partner;
  }

  /** Takes up a record again, or none, after a row that it caused has passed down the chain. */
  void resume(boolean inRecord, long lineage, long recordTimestamp, boolean partner) {
    if (inRecord) {
      set(lineage, recordTimestamp, partner);
    } else {
      clear();
    }
  }

  /** Returns what takes the record in hand up again, after others have passed. */
  public Runnable keep() {
    boolean inRecord = inRecord();
    long lineage = lineage();
    long time = timestamp;
    boolean partner = fromPartner;
    var place = task.place();
    long key = probe == null ? 0 : probe.key;
    return () -> {
      resume(inRecord, lineage, time, partner);
      task.setPlace(place);
      if (probe != null) {
        probe.key = key;
      }
    };
  }

  /** As {@link StageTap#replaying}, which it calls. */
  public void replaying(int oldSubtask) {
    replayedFrom = oldSubtask;
    task.host().tap().replaying(oldSubtask);
  }

  public int replayedFrom() {
    return replayedFrom;
  }

  public boolean inRecord() {
    return task.inRecord();
  }

  /** Nothing that a watermark, a timer or a barrier causes stems from the record before it. */
  public void clear() {
    timestamp = Long.MIN_VALUE;
    fromPartner = false;
    task.clearLineage();
  }
}
