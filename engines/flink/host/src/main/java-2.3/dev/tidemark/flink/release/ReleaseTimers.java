package dev.tidemark.flink.release;

import org.apache.flink.streaming.api.operators.InternalTimeServiceManager;

/** What only Flink 2 asks of an operator's timer services. */
public interface ReleaseTimers<K> extends InternalTimeServiceManager<K> {
  /**
   * Flink 2.4 asks this between the timers of one watermark, to send a part of it on. No trial
   * interrupts timers, so none has been reached.
   */
  default long getReachedWatermark() {
    return Long.MIN_VALUE;
  }
}
