package dev.tidemark.flink.kafka.source;

import dev.tidemark.flink.bind.RunningTask;
import java.util.List;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.core.io.InputStatus;

/** Ends a reader that has read all it will get. In a trial an endless one ends too, but gently. */
final class ReaderEnd {
  private final RunningTask task;
  private final List<String> inputs;
  private final Lifetime lifetime;
  private long asksAgainAtMillis;
  private long endsAtMillis;
  private int waitsBegun;

  ReaderEnd(RunningTask task, List<String> inputs, Lifetime lifetime) {
    this.task = task;
    this.inputs = inputs;
    this.lifetime = lifetime;
  }

  /** Flink drops the final watermark of an idle source, and the last windows would never fire. */
  InputStatus endInput(ReaderOutput<?> output) {
    if (waitsForOtherReaders() || lingers()) {
      return InputStatus.NOTHING_AVAILABLE;
    }
    if (lifetime == Lifetime.BOUNDED) {
      task.host().beforeEndOfInput();
    } else if (lifetime == Lifetime.ENDLESS && task.host().offsets().anyTopicMayGoIdle()) {
      task.endTime();
    }
    output.markActive();
    return InputStatus.END_OF_INPUT;
  }

  /**
   * While the others are idle, one reader's end would be the end of time for the whole job, with
   * events still to come. No endless source does that.
   */
  boolean endsWithOtherReaders() {
    return lifetime == Lifetime.ENDLESS
        && inputs.stream().allMatch(task.host().offsets()::mayGoIdle);
  }

  private boolean waitsForOtherReaders() {
    if (!endsWithOtherReaders()) {
      return false;
    }
    long nowMillis = task.host().nowMillis();
    if (nowMillis >= asksAgainAtMillis) {
      long millis = task.host().offsets().millisUntilAllIsRead();
      asksAgainAtMillis = nowMillis + millis;
      if (millis > 0) {
        task.host().schedule(millis, task.host()::wake);
      }
    }
    return nowMillis < asksAgainAtMillis;
  }

  private boolean lingers() {
    long nowMillis = task.host().nowMillis();
    while (lifetime == Lifetime.ENDLESS
        && nowMillis >= endsAtMillis
        && waitsBegun < task.lingering().size()) {
      long millis = task.lingering().get(waitsBegun++).getAsLong();
      endsAtMillis = nowMillis + millis;
      if (millis > 0) {
        task.host().schedule(millis, task.host()::wake);
      }
    }
    return nowMillis < endsAtMillis;
  }
}
