package dev.tidemark.flink.storage;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.SpentMark;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one namespace, as rows of two arrays. A slot holds all that an operator keeps under
 * one key there: a cell for each table, and its timers. This class only reads, so an instance that
 * is not a {@link Pane} is a pane as it was at a barrier.
 *
 * <pre>
 * words  KEY      a Long key itself, or any other key's hash code
 *        FLAGS    epoch (32 bits), cells and other timers (24), kind of number (5), timers (3)
 *        NUMBER   the first table's value, if it is a plain number
 *        LINEAGE  that value's lineage, or its mark's
 * and, from when some slot needs one, these extras:
 *        USED_AT  when that value was last used, if it has a time to live
 *        MARK_AT  its mark's timestamp
 *        PACKED_AT where the key lies, if the packed keys stand in its place among the refs
 *        TIMER_AT the time of the slot's own timer
 *        START_AT where its window starts, among {@link Sessions}
 * refs   the key unless it is in the words, then each table's cell
 * </pre>
 *
 * <p>So a window that sums under a {@code Long} key takes 32 bytes a slot, and no object.
 */
class SlotArray {
  interface TimerVisitor<E extends Exception> {
    void visit(int slot, int queue, long time) throws E;
  }

  static final int WORDS = 4;
  static final int KEY = 0;
  static final int FLAGS = 1;
  static final int NUMBER = 2;
  static final int LINEAGE = 3;

  static final int USED_AT = 0;
  static final int MARK_AT = 1;
  static final int PACKED_AT = 2;
  static final int TIMER_AT = 3;
  static final int START_AT = 4;
  static final int PLACE_BITS = 4;
  static final long[] NO_WORDS = {};

  static final int FIRST_TIMER = 1;
  static final int SECOND_TIMER = 2;
  static final int OWN_TIMER = 4;
  static final int KIND_SHIFT = 3;
  static final int KIND_MASK = ((1 << NumberKind.BITS) - 1) << KIND_SHIFT;
  private static final int HOLDING_SHIFT = KIND_SHIFT + NumberKind.BITS;
  static final int ONE_HOLDING = 1 << HOLDING_SHIFT;

  static final int NO_QUEUE = -1;
  static final @Nullable Object[] NO_REFS = {};

  long[] words;
  int width = WORDS;

  /** For each extra its place in a row, or zero. */
  int places;

  @Nullable Object[] refs = NO_REFS;
  int refsPerSlot;
  @Nullable PackedKeys packed;

  /** The slots from here on have never held anything. Some before may be empty. */
  int used;

  /** Most slots of a pane have timers for the same two times, and need only a bit for each. */
  long firstTime;

  long secondTime;
  int firstQueue = NO_QUEUE;
  int secondQueue = NO_QUEUE;

  /** Of the timers that lie in the rows. A key seldom has a second with a time of its own. */
  int ownQueue = NO_QUEUE;

  @Nullable TimerSet otherTimers;

  SlotArray(long[] words) {
    this.words = words;
  }

  /** Shares the arrays, which nobody may change from now on. */
  final SlotArray share() {
    SlotArray same = new SlotArray(words);
    same.width = width;
    same.places = places;
    same.ownQueue = ownQueue;
    same.refs = refs;
    same.packed = packed;
    same.refsPerSlot = refsPerSlot;
    same.used = used;
    same.firstTime = firstTime;
    same.secondTime = secondTime;
    same.firstQueue = firstQueue;
    same.secondQueue = secondQueue;
    same.otherTimers = otherTimers;
    return same;
  }

  final SlotArray withoutObjects() {
    SlotArray numbers = share();
    numbers.refs = NO_REFS;
    numbers.refsPerSlot = 0;
    numbers.packed = null;
    return numbers;
  }

  /** Whether every slot has a plain number of this kind, and neither a cell nor a timer. */
  final boolean holdOnlyNumbers(int kind) {
    int unlike = 0;
    for (int slot = 0; slot < used; slot++) {
      unlike |= (flags(slot) & ~(NumberKind.MARKED << KIND_SHIFT)) ^ kind << KIND_SHIFT;
    }
    return kind != NumberKind.NONE && unlike == 0 && !Sessions.areIn(this);
  }

  @SuppressWarnings("ReferenceEquality")
  final boolean haveKeysThatPack() {
    for (int slot = 0; slot < used; slot++) {
      Object key = refsPerSlot == 0 ? null : refs[slot * refsPerSlot];
      if (key == null || (key != packed && !PackedKeys.takes(key))) {
        return false;
      }
    }
    return true;
  }

  /** Zero if the slot is empty. */
  final int flags(int slot) {
    return (int) words[slot * width + FLAGS];
  }

  final long keyBits(int slot) {
    return words[slot * width + KEY];
  }

  final int placeOf(int extra) {
    return places >> (extra * PLACE_BITS) & ((1 << PLACE_BITS) - 1);
  }

  final long extra(int slot, int which) {
    return words[slot * width + placeOf(which)];
  }

  /** Null if the key is in the words. */
  @SuppressWarnings("ReferenceEquality")
  final @Nullable Object keyObject(int slot) {
    Object key = refsPerSlot == 0 ? null : refs[slot * refsPerSlot];
    return packed != null && key == packed ? packed.get(extra(slot, PACKED_AT)) : key;
  }

  final Object key(int slot) {
    Object key = keyObject(slot);
    return key == null ? (Object) keyBits(slot) : key;
  }

  /** Null if the table has nothing here, or a plain number. */
  @SuppressWarnings("unchecked")
  final @Nullable Cell<Object> cell(int slot, int table) {
    return table + 1 < refsPerSlot ? (Cell<Object>) refs[slot * refsPerSlot + table + 1] : null;
  }

  final boolean hasNumber(int slot, int table) {
    return table == 0 && (flags(slot) & KIND_MASK) != 0;
  }

  final boolean has(int slot, int table) {
    return hasNumber(slot, table) || cell(slot, table) != null;
  }

  /** Fills a cell with the slot's number, and returns it. */
  final Cell<Object> readNumber(int slot, Cell<Object> into) {
    int kind = (flags(slot) & KIND_MASK) >> KIND_SHIFT;
    Object number = NumberKind.box(kind, words[slot * width + NUMBER]);
    into.assign(null);
    into.value =
        (kind & NumberKind.EXPIRES) == 0 ? number : new TtlValue<>(number, extra(slot, USED_AT));
    if ((kind & NumberKind.MARKED) == 0) {
      into.setLineage(words[slot * width + LINEAGE]);
    } else {
      SpentMark.putOn(into, words[slot * width + LINEAGE], extra(slot, MARK_AT));
    }
    return into;
  }

  /** The flag that stands for this timer in each slot, or zero. */
  final int timerFlag(int queue, long time) {
    if (time == firstTime && queue == firstQueue) {
      return FIRST_TIMER;
    }
    return time == secondTime && queue == secondQueue ? SECOND_TIMER : 0;
  }

  final boolean hasTimer(int slot, int queue, long time) {
    return (flags(slot) & timerFlag(queue, time)) != 0
        || hasOwnTimer(slot, queue, time)
        || (otherTimers != null
            && flags(slot) >>> HOLDING_SHIFT != 0
            && otherTimers.contains(slot, queue, time));
  }

  final boolean hasOwnTimer(int slot, int queue, long time) {
    return (flags(slot) & OWN_TIMER) != 0 && queue == ownQueue && extra(slot, TIMER_AT) == time;
  }

  final <E extends Exception> void forEachTimer(TimerVisitor<E> visitor) throws E {
    forEachFlagged(FIRST_TIMER, firstQueue, firstTime, visitor);
    forEachFlagged(SECOND_TIMER, secondQueue, secondTime, visitor);
    for (int slot = 0; ownQueue != NO_QUEUE && slot < used; slot++) {
      if ((flags(slot) & OWN_TIMER) != 0) {
        visitor.visit(slot, ownQueue, extra(slot, TIMER_AT));
      }
    }
    if (otherTimers != null) {
      otherTimers.forEach(visitor);
    }
  }

  private <E extends Exception> void forEachFlagged(
      int flag, int queue, long time, TimerVisitor<E> visitor) throws E {
    for (int slot = 0; queue != NO_QUEUE && slot < used; slot++) {
      if ((flags(slot) & flag) != 0) {
        visitor.visit(slot, queue, time);
      }
    }
  }
}
