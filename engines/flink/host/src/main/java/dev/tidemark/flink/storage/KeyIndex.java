package dev.tidemark.flink.storage;

import org.jspecify.annotations.Nullable;

/**
 * Finds a pane's slots by key, by open addressing in an {@code int[]} that is at most half full. An
 * entry is a slot's number plus one, under the bits of its key's hash that did not choose the
 * place. So a look-up seldom reads any slot but the right one. Entries are never removed.
 */
final class KeyIndex {
  static final int ABSENT = -1;

  /** Stands for the index of a pane so small that its slots are searched in turn. */
  static final int[] NONE = {};

  static final int MOST_SLOTS_WITHOUT = 4;

  private KeyIndex() {}

  static int[] withRoomFor(int slots) {
    return slots <= MOST_SLOTS_WITHOUT ? NONE : new int[Integer.highestOneBit(slots - 1) << 2];
  }

  static boolean hasRoomFor(int[] index, int slots) {
    return index.length >= 2 * slots;
  }

  /** Takes a key as a slot holds it. */
  static int find(int[] index, SlotArray slots, long bits, @Nullable Object key, long start) {
    if (index.length == 0) {
      return search(slots, bits, key, start);
    }
    int mask = index.length - 1;
    int hash = spread(Long.hashCode(bits));
    for (int at = hash & mask; index[at] != 0; at = (at + 1) & mask) {
      int slot = (index[at] ^ (hash & ~mask)) - 1;
      if ((slot & ~mask) == 0 && holds(slots, slot, bits, key, start)) {
        return slot;
      }
    }
    return ABSENT;
  }

  private static int search(SlotArray slots, long bits, @Nullable Object key, long start) {
    for (int slot = 0; slot < slots.used; slot++) {
      if (holds(slots, slot, bits, key, start)) {
        return slot;
      }
    }
    return ABSENT;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean holds(
      SlotArray slots, int slot, long bits, @Nullable Object key, long start) {
    if (slots.keyBits(slot) != bits
        || (Sessions.areIn(slots) && slots.extra(slot, SlotArray.START_AT) != start)) {
      return false;
    }
    Object held = slots.keyObject(slot);
    return held == key || (held != null && held.equals(key));
  }

  static void add(int[] index, SlotArray slots, int slot) {
    if (index.length == 0) {
      return;
    }
    int mask = index.length - 1;
    int hash = spread(Long.hashCode(slots.keyBits(slot)));
    int at = hash & mask;
    while (index[at] != 0) {
      at = (at + 1) & mask;
    }
    index[at] = (hash & ~mask) | (slot + 1);
  }

  /** Reading these in a loop of their own lets them wait for memory together. */
  static int firstEntry(int[] index, int keyHash) {
    return index[spread(keyHash) & (index.length - 1)];
  }

  /** The slot that a key with this hash code most likely has, or else any. */
  static int guess(int[] index, int keyHash, int first) {
    int mask = index.length - 1;
    int hash = spread(keyHash);
    int entry = first;
    for (int at = hash; entry != 0 && ((entry ^ hash) & ~mask) != 0; ) {
      entry = index[++at & mask];
    }
    return Math.max(0, (entry & mask) - 1);
  }

  /** A key's bits in a slot, if they are not the key itself. They hash as the key does. */
  static long bitsOf(Object key) {
    return Integer.toUnsignedLong(key.hashCode());
  }

  static int spread(int keyHash) {
    int hash = keyHash * 0x9E3779B1;
    return hash ^ hash >>> 15;
  }
}
