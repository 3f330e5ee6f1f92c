package dev.tidemark.api.contract;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A record format of your own. It needs a public constructor without parameters. Values are as in
 * {@link Values#get}, under the names and in the units that the spec gives the record.
 */
public interface Codec {
  /**
   * Writes an input's record as a producer version would, in at most 64 KiB. Null is a tombstone.
   */
  default byte @Nullable [] encode(
      String input, String version, Map<String, @Nullable Object> fields) {
    throw new UnsupportedOperationException(getClass().getName() + " has no encode method");
  }

  /** Reads an output's row. An exception means that the pipeline wrote a malformed one. */
  default Map<String, @Nullable Object> decode(String output, byte[] row) {
    throw new UnsupportedOperationException(getClass().getName() + " has no decode method");
  }
}
