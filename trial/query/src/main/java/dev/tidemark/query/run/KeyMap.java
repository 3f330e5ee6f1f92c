package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A value for each key, in the order in which the keys came. A key is looked up where it lies in a
 * row, so that no object is made for it.
 */
final class KeyMap<V> {
  private static final int FEWEST_SLOTS = 8;

  private final Key own;
  private final List<@Nullable Object[]> rows = new ArrayList<>();
  private final List<V> values = new ArrayList<>();

  /** Each is 0, or has a key's hash in its upper half, and one more than its place in the lower. */
  private long[] slots = new long[FEWEST_SLOTS];

  private int missedHash;

  /**
   * @param own where the key lies in the rows that are put
   */
  KeyMap(Key own) {
    this.own = own;
  }

  /**
   * @param key where the key lies in this row
   */
  @Nullable V get(@Nullable Object[] row, Key key) {
    int hash = key.hashInThisJvm(row);
    int mask = slots.length - 1;
    for (int at = hash & mask; slots[at] != 0; at = (at + 1) & mask) {
      int place = (int) slots[at] - 1;
      if (hashIn(slots[at]) == hash && key.matches(row, own, rows.get(place))) {
        return values.get(place);
      }
    }
    missedHash = hash;
    return null;
  }

  /** Adds the key that {@link #get} has just missed, with a row that has it. */
  void putMissed(@Nullable Object[] row, V value) {
    rows.add(row);
    values.add(value);
    if (2 * size() > slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long slot : old) {
        if (slot != 0) {
          insert(slot);
        }
      }
    }
    insert((long) missedHash << Integer.SIZE | size());
  }

  int size() {
    return values.size();
  }

  /** Hands over each key's row and value, and is then empty. */
  void drain(BiConsumer<@Nullable Object[], V> action) {
    for (int place = 0; place < size(); place++) {
      action.accept(rows.get(place), values.get(place));
    }
    // The next keys are about as many. One hot bucket must not leave a wide table to all the
    // others.
    slots = new long[Math.max(FEWEST_SLOTS, 4 * Integer.highestOneBit(size()))];
    rows.clear();
    values.clear();
  }

  private void insert(long slot) {
    int mask = slots.length - 1;
    int at = hashIn(slot) & mask;
    while (slots[at] != 0) {
      at = (at + 1) & mask;
    }
    slots[at] = slot;
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }
}
