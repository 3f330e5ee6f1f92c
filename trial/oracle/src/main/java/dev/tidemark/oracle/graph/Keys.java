package dev.tidemark.oracle.graph;

import it.unimi.dsi.fastutil.HashCommon;

/** Makes one number of a key's fields. A single field is its own, and several are hashed. */
final class Keys {
  private Keys() {}

  static long of(long[] record, int[] places) {
    return of(record, 0, places);
  }

  static long of(long[] record, int at, int[] places) {
    long key = places.length == 0 ? 0 : record[at + places[0]];
    for (int part = 1; part < places.length; part++) {
      key = mix(key, record[at + places[part]]);
    }
    return key;
  }

  static long mix(long hash, long more) {
    return HashCommon.murmurHash3(hash + 0x9E3779B97F4A7C15L) + more;
  }
}
