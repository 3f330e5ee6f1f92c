package dev.tidemark.flink.storage;

import org.jspecify.annotations.Nullable;

/**
 * Lets the panes of an operator hold one instance of each key, which must be immutable. A record of
 * sliding windows then reads the bytes of one key and not of five, and the collector moves fewer.
 */
final class KeyInstances {
  private static final int PLACES = 1 << 16;

  /** By the hash. Of two keys with one place, the later stays. */
  private @Nullable Object[] keys = SlotArray.NO_REFS;

  Object like(Object key, int hash) {
    if (keys.length == 0) {
      keys = new Object[PLACES];
    }
    int at = KeyIndex.spread(hash) & (PLACES - 1);
    Object known = keys[at];
    if (known != null && known.equals(key)) {
      return known;
    }
    keys[at] = key;
    return key;
  }
}
