package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.claims.StepListener.Seen;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.Timeline;
import dev.tidemark.taps.TaskView;
import dev.tidemark.workload.EventIds;

/**
 * The step that is being played, and what follows from it for each record that it makes. Flink
 * keeps the order of what one task makes under one key, and of what a source reads from one
 * partition.
 */
final class StepInHand {
  private final Timeline timeline;
  private final Expected terms = new Expected();
  private long lane;
  private long rank;
  private long watermark;

  /** No watermark can be ahead of it. */
  private long newestRead = Long.MIN_VALUE;

  StepInHand(Timeline timeline) {
    this.timeline = timeline;
  }

  void read(long id, long time) {
    newestRead = Math.max(newestRead, time);
    next(Keys.mix(-1, id - EventIds.offset(id)), newestRead);
  }

  /** Of the operator that takes the step. No later operator's is higher. */
  long watermark() {
    return watermark;
  }

  long newestRead() {
    return newestRead;
  }

  void stepped(TaskView task, Seen seen) {
    next(Keys.mix(Keys.mix(seen.stage, task.subtask()), seen.key), seen.watermark);
  }

  private void next(long way, long met) {
    lane = way;
    watermark = met;
    rank++;
  }

  /** The streams of a union are ways of their own. */
  void onBranch(int branch, Runnable offer) {
    on(lane == Expected.UNORDERED ? lane : Keys.mix(Keys.mix(lane, branch), 0), watermark, offer);
  }

  /** For a record that an earlier step has made. */
  void belatedly(Runnable offer) {
    on(Expected.UNORDERED, newestRead, offer);
  }

  private void on(long way, long met, Runnable offer) {
    long ownLane = lane;
    long ownWatermark = watermark;
    lane = way;
    watermark = met;
    offer.run();
    lane = ownLane;
    watermark = ownWatermark;
  }

  /** For a record that this step makes. It is valid until the next call. */
  Expected predict(TrueRecord record) {
    terms.of(record.time(), Math.max(record.time(), watermark), timeline.playing());
    terms.lane = lane;
    terms.rank = rank;
    return terms;
  }
}
