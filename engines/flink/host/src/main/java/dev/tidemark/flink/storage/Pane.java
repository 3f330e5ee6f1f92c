package dev.tidemark.flink.storage;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.SpentMark;
import java.util.Arrays;
import java.util.Objects;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.jspecify.annotations.Nullable;

/**
 * The live slots of one namespace. Nearly all records go to the newest window, whose small arrays
 * stay in the processor's cache while those of older windows lie cold.
 *
 * <p>A snapshot shares the arrays, and the first change to one of its slots copies them. A slot
 * keeps its number while it holds anything. An empty one keeps its key until the pane needs the
 * room.
 */
final class Pane extends SlotArray {
  /** With more, the keys are ids rather than accounts, and few come again. */
  static final int MANY_KEYS = 1 << 16;

  final Object namespace;

  // For Panes.
  final int hash;
  final long serial;

  /** The pane that was used after this one last time, as for the next of a record's windows. */
  @Nullable Pane follower;

  private int[] index = KeyIndex.NONE;
  private int slotsInUse;
  private @Nullable TimerList firstTimers;
  private @Nullable TimerList secondTimers;
  private int firstTimerCount;
  private int secondTimerCount;

  /** The slots that have lost their keys are linked through their numbers. */
  private int firstFree = KeyIndex.ABSENT;

  private boolean dropped;

  /** Snapshots read the slots before this one in the very same arrays. */
  private int sharedSlots;

  private boolean sharesTimers;

  Pane(Object namespace, int hash, long serial) {
    super(new long[WORDS]);
    this.namespace = namespace;
    this.hash = hash;
    this.serial = serial;
  }

  boolean isEmpty() {
    return slotsInUse == 0;
  }

  boolean hasIndex() {
    return index.length > 0;
  }

  boolean isDropped() {
    return dropped;
  }

  /** Lets go of the arrays, since a list of timers may still name the pane. */
  void drop() {
    dropped = true;
    words = NO_WORDS;
    refs = NO_REFS;
    index = KeyIndex.NONE;
    used = 0;
    follower = null;
  }

  SlotArray snapshot() {
    sharedSlots = used;
    sharesTimers = true;
    return share();
  }

  /**
   * Takes over saved slots that {@link #holdOnlyNumbers hold only numbers}, in a new pane. It ends
   * up as if they had been added one by one.
   */
  void adopt(SlotArray saved) {
    int capacity = capacity();
    while (capacity < saved.used) {
      capacity = grown(capacity);
    }
    width = saved.width;
    places = saved.places;
    refsPerSlot = saved.refsPerSlot;
    used = saved.used;
    slotsInUse = used;
    words = new long[capacity * width];
    System.arraycopy(saved.words, 0, words, 0, used * width);
    refs = refsPerSlot == 0 ? NO_REFS : new Object[capacity * refsPerSlot];
    for (int slot = 0; slot < used && refsPerSlot > 0; slot++) {
      refs[slot * refsPerSlot] = saved.refs[slot * refsPerSlot];
    }
    packed = saved.packed;
    makeIndex();
  }

  private void beforeChange(int slot) {
    if (slot < sharedSlots) {
      resize(Math.min(capacity(), used + used / 16 + 1));
    }
  }

  private @Nullable TimerSet unsharedTimers() {
    if (sharesTimers) {
      otherTimers = otherTimers == null ? null : otherTimers.copy();
      sharesTimers = false;
    }
    return otherTimers;
  }

  private int capacity() {
    return words.length / width;
  }

  private void resize(int capacity) {
    words = Arrays.copyOf(words, capacity * width);
    sharedSlots = 0;
    refs = refsPerSlot == 0 ? NO_REFS : Arrays.copyOf(refs, capacity * refsPerSlot);
  }

  /** The start counts only among {@link Sessions}. */
  int find(long keyBits, @Nullable Object key, long start) {
    return KeyIndex.find(index, this, keyBits, key, start);
  }

  Object namespace(int slot) {
    return Sessions.namespaceOf(this, slot, namespace);
  }

  /** Adds an empty slot for a key that has none. */
  int add(long keyBits, @Nullable Object key) {
    if (used == capacity() && firstFree == KeyIndex.ABSENT) {
      makeRoom();
    }
    int slot = firstFree;
    if (slot == KeyIndex.ABSENT) {
      slot = used++;
    } else {
      firstFree = (int) words[slot * width + NUMBER];
    }
    beforeChange(slot);
    words[slot * width + KEY] = keyBits;
    if (key != null || refsPerSlot > 0) {
      setRef(
          slot,
          0,
          slot >= MANY_KEYS && key != null && PackedKeys.takes(key) ? stored(slot, key) : key);
    }
    KeyIndex.add(index, this, slot);
    return slot;
  }

  /** What stands for a key. The packed keys only grow, so they take only a slot's first. */
  private Object stored(int slot, Object key) {
    if (slot < used - 1) {
      return key;
    }
    if (packed == null) {
      packed = new PackedKeys(key);
    }
    long place = packed.add(key);
    setExtra(slot, PACKED_AT, place);
    return place == PackedKeys.UNFIT ? key : packed;
  }

  private static int grown(int capacity) {
    return capacity < 256
        ? capacity * 4
        : capacity < 4_096 ? capacity * 2 : capacity + capacity / 2;
  }

  private void makeRoom() {
    if (used <= KeyIndex.MOST_SLOTS_WITHOUT || slotsInUse >= used - used / 4) {
      resize(grown(used));
    }
    if (slotsInUse < used || !KeyIndex.hasRoomFor(index, capacity())) {
      makeIndex();
    }
  }

  /** Frees the empty slots, and enters the others. */
  private void makeIndex() {
    index = KeyIndex.withRoomFor(capacity());
    for (int slot = used - 1; slot >= 0; slot--) {
      if (flags(slot) != 0 || !hasIndex()) {
        KeyIndex.add(index, this, slot);
      } else {
        beforeChange(slot);
        words[slot * width + NUMBER] = firstFree;
        firstFree = slot;
      }
    }
  }

  private void setRef(int slot, int place, @Nullable Object ref) {
    if (place >= refsPerSlot) {
      @Nullable Object[] wider = new Object[capacity() * (place + 1)];
      for (int each = 0; each < used && refsPerSlot > 0; each++) {
        System.arraycopy(refs, each * refsPerSlot, wider, each * (place + 1), refsPerSlot);
      }
      refs = wider;
      refsPerSlot = place + 1;
    }
    refs[slot * refsPerSlot + place] = ref;
  }

  private void setFlags(int slot, int flags) {
    beforeChange(slot);
    long before = words[slot * width + FLAGS];
    slotsInUse += (flags != 0 ? 1 : 0) - ((int) before != 0 ? 1 : 0);
    words[slot * width + FLAGS] = (before & -1L << Integer.SIZE) | Integer.toUnsignedLong(flags);
  }

  /** Adds to what a slot holds. One that holds nothing may be given to another key. */
  void hold(int slot, int more) {
    setFlags(slot, flags(slot) + more * ONE_HOLDING);
  }

  /** The number of snapshots that had been taken when the slot's cells last became its own. */
  int epoch(int slot) {
    return (int) (words[slot * width + FLAGS] >>> Integer.SIZE);
  }

  void setEpoch(int slot, int epoch) {
    beforeChange(slot);
    words[slot * width + FLAGS] =
        (long) epoch << Integer.SIZE | Integer.toUnsignedLong(flags(slot));
  }

  void setCell(int slot, int table, @Nullable Cell<?> cell) {
    int more = (cell == null ? 0 : 1) - (cell(slot, table) == null ? 0 : 1);
    setFlags(slot, (flags(slot) & (table == 0 ? ~KIND_MASK : -1)) + more * ONE_HOLDING);
    if (cell != null || more != 0) {
      setRef(slot, table + 1, cell);
    }
  }

  /** Sets the first table's value, where it has no cell. */
  void setNumber(int slot, int type, Cell<?> cell) {
    beforeChange(slot);
    int kind = cell.hasMarks() ? type | NumberKind.MARKED : type;
    if ((flags(slot) & KIND_MASK) != kind << KIND_SHIFT) {
      setFlags(slot, (flags(slot) & ~KIND_MASK) | kind << KIND_SHIFT);
    }
    Object number = cell.value;
    if (number instanceof TtlValue<?> timed) {
      setExtra(slot, USED_AT, timed.getLastAccessTimestamp());
      number = timed.getUserValue();
    }
    if (cell.hasMarks()) {
      setExtra(slot, MARK_AT, SpentMark.timestampOn(cell));
    }
    words[slot * width + NUMBER] = NumberKind.bits(kind, Objects.requireNonNull(number));
    words[slot * width + LINEAGE] = cell.hasMarks() ? SpentMark.lineageOn(cell) : cell.lineage();
  }

  void setExtra(int slot, int which, long value) {
    if (placeOf(which) == 0) {
      widen(which);
    }
    beforeChange(slot);
    words[slot * width + placeOf(which)] = value;
  }

  private void widen(int extra) {
    long[] wider = new long[capacity() * (width + 1)];
    for (int slot = 0; slot < used; slot++) {
      System.arraycopy(words, slot * width, wider, slot * (width + 1), width);
    }
    words = wider;
    places |= width++ << (extra * PLACE_BITS);
  }

  /** The list for a time, if the pane knows it. */
  @Nullable TimerList timersAt(int queue, long time) {
    int flag = timerFlag(queue, time);
    return flag == 0 ? null : flag == FIRST_TIMER ? firstTimers : secondTimers;
  }

  boolean hasFlagToSpare() {
    return firstTimers == null || secondTimers == null;
  }

  /** Notes a timer that the slot does not have, whose list has a flag or can get one. */
  @SuppressWarnings("ReferenceEquality")
  void addFlaggedTimer(int slot, TimerList list) {
    if (list == firstTimers || (firstTimers == null && list != secondTimers)) {
      if (firstTimerCount++ == 0) {
        firstTimers = list;
        firstQueue = list.queue;
        firstTime = list.time;
      }
      setFlags(slot, flags(slot) | FIRST_TIMER);
    } else {
      if (secondTimerCount++ == 0) {
        secondTimers = list;
        secondQueue = list.queue;
        secondTime = list.time;
      }
      setFlags(slot, flags(slot) | SECOND_TIMER);
    }
  }

  /** Notes any other timer that the slot does not have. */
  void addTimer(int slot, int queue, long time) {
    if ((flags(slot) & OWN_TIMER) == 0 && (ownQueue == queue || ownQueue == NO_QUEUE)) {
      ownQueue = queue;
      setExtra(slot, TIMER_AT, time);
      setFlags(slot, flags(slot) | OWN_TIMER);
      return;
    }
    TimerSet others = unsharedTimers();
    if (others == null) {
      others = new TimerSet();
      otherTimers = others;
    }
    others.add(slot, queue, time);
    hold(slot, 1);
  }

  /** False if the slot had no such timer. */
  boolean removeTimer(int slot, int queue, long time) {
    int flag = hasOwnTimer(slot, queue, time) ? OWN_TIMER : flags(slot) & timerFlag(queue, time);
    if (flag == 0) {
      return otherTimers != null && removeOtherTimer(slot, queue, time);
    }
    setFlags(slot, flags(slot) & ~flag);
    if (flag == FIRST_TIMER && --firstTimerCount == 0) {
      firstTimers = null;
      firstQueue = NO_QUEUE;
    } else if (flag == SECOND_TIMER && --secondTimerCount == 0) {
      secondTimers = null;
      secondQueue = NO_QUEUE;
    }
    return true;
  }

  private boolean removeOtherTimer(int slot, int queue, long time) {
    TimerSet others = unsharedTimers();
    if (others == null || !others.remove(slot, queue, time)) {
      return false;
    }
    hold(slot, -1);
    otherTimers = others.isEmpty() ? null : others;
    return true;
  }

  /** Writes the slots that keys with these hash codes most likely have, and returns how many. */
  int guessSlots(int[] keyHashes, int from, int to, int[] slots) {
    int count = hasIndex() ? Math.min(to - from, slots.length) : 0;
    for (int i = 0; i < count; i++) {
      slots[i] = KeyIndex.firstEntry(index, keyHashes[from + i]);
    }
    for (int i = 0; i < count; i++) {
      slots[i] = KeyIndex.guess(index, keyHashes[from + i], slots[i]);
    }
    return count;
  }
}
