package dev.tidemark.flink.network;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the end of a trial from overtaking a record on its way into one task.
 *
 * <p>A trial closes its last windows with a maximum watermark, which an endless source never sends.
 * Flink ignores idle channels, so one channel's maximum would end the task's time while records are
 * still to come on another. So that watermark travels with its channel's end of data, and the task
 * gets neither until all of its channels have ended. Until then, it is as if no source had ended.
 */
final class EndOfTime {
  /** A parcel, and the channel that it comes from. */
  record Delivery(int inlet, Parcel parcel) {}

  private final Runnable onReached;
  private final List<Delivery> watermarks = new ArrayList<>();
  private final List<Delivery> ends = new ArrayList<>();
  private final Queue<Delivery> due = new ArrayDeque<>();
  private int openInlets;

  EndOfTime(int inlets, Runnable onReached) {
    this.openInlets = inlets;
    this.onReached = onReached;
  }

  /** Takes a channel's end of data out of its parcel, if that must wait. */
  void hold(int inlet, Parcel ending) {
    openInlets--;
    Watermark last = ending.lastWatermark;
    if (last != null) {
      watermarks.add(new Delivery(inlet, Parcel.of(last)));
    }
    if (!watermarks.isEmpty()) {
      ends.add(new Delivery(inlet, ending.takeEvent()));
    }
    if (openInlets == 0) {
      due.addAll(watermarks);
      due.addAll(ends);
    }
  }

  /** What was held, once the last channel has ended. Null if there is nothing to deliver now. */
  @Nullable Delivery next() {
    Delivery next = due.poll();
    if (next != null) {
      onReached.run();
    }
    return next;
  }
}
