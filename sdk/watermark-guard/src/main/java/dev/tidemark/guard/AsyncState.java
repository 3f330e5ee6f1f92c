package dev.tidemark.guard;

import java.lang.reflect.Method;
import org.apache.flink.streaming.api.datastream.KeyedStream;

/** The mark that {@code enableAsyncState()} leaves on a stream. Flink 1.20 has neither. */
final class AsyncState {
  private AsyncState() {}

  static void copy(KeyedStream<?, ?> from, KeyedStream<?, ?> to) {
    Method enable;
    try {
      enable = KeyedStream.class.getMethod("enableAsyncState");
    } catch (NoSuchMethodException beforeFlink2) {
      return;
    }
    try {
      Method isEnabled = KeyedStream.class.getDeclaredMethod("isEnableAsyncState");
      isEnabled.setAccessible(true);
      if ((Boolean) isEnabled.invoke(from)) {
        enable.invoke(to);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "WatermarkGuard cannot tell whether this stream has asynchronous state, in this release"
              + " of Flink. Use a newer guard.",
          e);
    }
  }
}
