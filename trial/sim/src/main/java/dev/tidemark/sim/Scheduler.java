package dev.tidemark.sim;

import static dev.tidemark.taps.Invariant.check;

import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The clock, and what is due when. Things due at the same time run in the order they were set.
 *
 * <p>Nine in ten are due within a second. Those wait on a wheel with a slot for each millisecond,
 * and the rest in a heap. At one time the heap's come first, since they were set earlier.
 */
final class Scheduler {
  private static final int SLOTS = 1024;

  /** On the wheel, the entries of a slot form a ring. */
  private static final class Near {
    final Runnable action;
    Near next = this;

    Near(Runnable action) {
      this.action = action;
    }
  }

  private record Far(long atMillis, long order, Runnable action) implements Comparable<Far> {
    @Override
    public int compareTo(Far other) {
      return atMillis == other.atMillis
          ? Long.compare(order, other.order)
          : Long.compare(atMillis, other.atMillis);
    }
  }

  private final @Nullable Near[] lastInSlot = new Near[SLOTS];

  /** A bit for each slot that has entries, and one for each word of those that has any. */
  private final long[] slotsInUse = new long[SLOTS / Long.SIZE];

  private int wordsInUse;
  private final PriorityQueue<Far> far = new PriorityQueue<>();
  private long firstFarMillis = Long.MAX_VALUE;
  private long farOrder;
  private long nowMillis;

  long nowMillis() {
    return nowMillis;
  }

  void at(long atMillis, Runnable action) {
    long dueMillis = Math.max(atMillis, nowMillis);
    if (dueMillis - nowMillis >= SLOTS - Long.SIZE) {
      far.add(new Far(dueMillis, farOrder++, action));
      firstFarMillis = Math.min(firstFarMillis, dueMillis);
      return;
    }
    int slot = (int) dueMillis & (SLOTS - 1);
    Near entry = new Near(action);
    Near last = lastInSlot[slot];
    if (last != null) {
      entry.next = last.next;
      last.next = entry;
    }
    lastInSlot[slot] = entry;
    slotsInUse[slot >> 6] |= 1L << slot;
    wordsInUse |= 1 << (slot >> 6);
  }

  /** A delay so long that it overflows means never. */
  void after(long delayMillis, Runnable action) {
    if (delayMillis < Long.MAX_VALUE - nowMillis) {
      at(nowMillis + delayMillis, action);
    }
  }

  /** Moves the clock to the next thing that is due, and runs it. */
  void runNext() {
    long firstNearMillis = wordsInUse == 0 ? Long.MAX_VALUE : firstNearMillis();
    (firstNearMillis < firstFarMillis ? takeNear(firstNearMillis) : takeFar()).run();
  }

  /** The wheel is never filled to within a word of the clock, so no word holds two of its turns. */
  private long firstNearMillis() {
    int nowSlot = (int) nowMillis & (SLOTS - 1);
    int twice = wordsInUse | wordsInUse << slotsInUse.length;
    int word = (nowSlot >> 6) + Integer.numberOfTrailingZeros(twice >>> (nowSlot >> 6));
    long bits = slotsInUse[word & (slotsInUse.length - 1)];
    return nowMillis - nowSlot + (long) word * Long.SIZE + Long.numberOfTrailingZeros(bits);
  }

  private Runnable takeNear(long dueMillis) {
    check(dueMillis >= nowMillis, "the clock never goes back", "on the wheel");
    nowMillis = dueMillis;
    int slot = (int) dueMillis & (SLOTS - 1);
    Near last = Objects.requireNonNull(lastInSlot[slot]);
    Near first = last.next;
    last.next = first.next;
    if (first == last) {
      lastInSlot[slot] = null;
      long left = slotsInUse[slot >> 6] &= ~(1L << slot);
      wordsInUse ^= (Long.numberOfTrailingZeros(left) >> 6) << (slot >> 6);
    }
    return first.action;
  }

  private Runnable takeFar() {
    check(!far.isEmpty(), "something is always due", nowMillis);
    Far first = far.remove();
    check(first.atMillis >= nowMillis, "the clock never goes back", first);
    nowMillis = first.atMillis;
    firstFarMillis = far.isEmpty() ? Long.MAX_VALUE : far.element().atMillis;
    return first.action;
  }
}
