package dev.tidemark.workload.format;

import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Gives the key and the headers of an input's record, from its event's values. */
public interface Envelopes {
  byte @Nullable [] key(long[] values);

  Map<String, byte[]> headers(long[] values);

  /** With repeated names and null values, which only a log's records have. */
  default void forEachHeader(long[] values, BiConsumer<String, byte @Nullable []> action) {
    headers(values).forEach(action);
  }
}
