package dev.tidemark.dist.flink.jobs;

import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import org.apache.flink.streaming.api.datastream.KeyedStream;

/** The test jobs' guard, which keeps the watermark through deployments too. */
final class Guards {
  private Guards() {}

  static <T, K> KeyedStream<T, K> of(KeyedStream<T, K> keyed) {
    return WatermarkGuard.of(keyed, timeline());
  }

  static <T, K> KeyedStream<T, K> of(KeyedStream<T, K> keyed, String uid) {
    return WatermarkGuard.of(keyed, uid, timeline());
  }

  private static Timeline timeline() {
    return Timeline.named("first").droppingLate();
  }
}
