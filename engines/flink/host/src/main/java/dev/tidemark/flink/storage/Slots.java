package dev.tidemark.flink.storage;

import static dev.tidemark.flink.storage.KeyIndex.ABSENT;

import dev.tidemark.flink.internals.TableInternals;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.jspecify.annotations.Nullable;

/**
 * An operator's panes, and its place among them. A window's record needs its contents and two
 * timers, and finds all three with one look-up.
 */
final class Slots {
  /** A pane as it was at some moment. */
  record Saved(Object namespace, SlotArray slots) {
    Object namespace(int slot) {
      return Sessions.namespaceOf(slots, slot, namespace);
    }
  }

  private static final int NOT_LOOKED_UP = -2;
  private static final long NOT_HASHED = -1;

  private final Panes panes = new Panes();
  private final ReadAhead readAhead = new ReadAhead();
  private final boolean longKeys;
  private final boolean immutableKeys;

  /** Stands for a namespace that has no slots. */
  private final Pane noPane = new Pane(new Object(), 0, 0);

  /** Null if the bits are the key. */
  private @Nullable Object key;

  private @Nullable Object vouchedFor;
  private boolean keepsSessions;
  private long keyBits;
  private Pane pane = noPane;

  /** Of the current key, in that pane. */
  private int slot = NOT_LOOKED_UP;

  /** The large panes in which the current key has been looked up. */
  private final Pane[] route = new Pane[16];

  private int routeLength;

  Slots(TypeSerializer<?> keys) {
    longKeys = NumberKind.writtenBy(keys) == NumberKind.LONG;
    immutableKeys =
        longKeys || keys instanceof StringSerializer || TableInternals.isRowSerializer(keys);
  }

  /** Windows that were restored into panes of their own stay there, and so do all others. */
  void keepSessions() {
    keepsSessions |= panes.isEmpty();
  }

  void setKey(Object current) {
    if (longKeys && current instanceof Long number) {
      key = null;
      keyBits = number;
    } else {
      key = current;
      keyBits = NOT_HASHED;
    }
    slot = NOT_LOOKED_UP;
    routeLength = 0;
  }

  /** Flink asks a key of the job's own class for its hash, since that may depend on who asks. */
  int keyGroup(int keyGroups) {
    return immutableKeys
        ? KeyGroupRangeAssignment.computeKeyGroupForKeyHash(Long.hashCode(keyBits()), keyGroups)
        : KeyGroupRangeAssignment.assignToKeyGroup(key, keyGroups);
  }

  /** Says that the next key is a slot's own, so that it need not be checked. */
  void vouchFor(Object next) {
    vouchedFor = immutableKeys ? next : null;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isVouchedFor(Object next) {
    return next == vouchedFor;
  }

  /** Spares the look-up of a slot that is known to be under the current key. */
  void expect(Pane known, int knownSlot) {
    pane = known;
    slot = knownSlot;
    if (immutableKeys && !Sessions.areIn(known)) {
      keyBits = known.keyBits(knownSlot);
    }
  }

  /** The next records will most likely go where the last one went. */
  void prefetch(int[] keyHashes, int from, int to) {
    for (int i = 0; i < routeLength; i++) {
      readAhead.keys(route[i], keyHashes, from, to);
    }
  }

  void timersWillFire(Pane owner, int[] slots, long[] times, int count) {
    readAhead.timers(owner, slots, times, count);
    readKeysElsewhere(owner, slots, count);
  }

  /** Sessions and interval joins keep state in another namespace than their timers. */
  @SuppressWarnings("ReferenceEquality")
  private void readKeysElsewhere(Pane owner, int[] slots, int count) {
    Pane plain = panes.get(VoidNamespace.INSTANCE);
    if (plain != null && plain != owner) {
      int[] keyHashes = new int[count];
      int live = 0;
      for (int i = 0; i < count; i++) {
        keyHashes[live] =
            Sessions.areIn(owner)
                ? Sessions.keyHashAt(owner, slots[i])
                : Long.hashCode(owner.keyBits(slots[i]));
        live += owner.flags(slots[i]) == 0 ? 0 : 1;
      }
      readAhead.keys(plain, keyHashes, 0, live);
    }
  }

  ReadAhead readAhead() {
    return readAhead;
  }

  /** The pane of the slot that was last found. */
  Pane pane() {
    return pane;
  }

  /** The current key's slot in a namespace, which may be empty, or {@link KeyIndex#ABSENT}. */
  @SuppressWarnings("ReferenceEquality")
  int find(Object namespace) {
    if (isSession(namespace)) {
      return findSession((TimeWindow) namespace);
    }
    if (namespace != pane.namespace && !namespace.equals(pane.namespace)) {
      turnTo(namespace);
    }
    if (slot == NOT_LOOKED_UP) {
      lookUp();
    }
    return slot;
  }

  private boolean isSession(Object namespace) {
    return keepsSessions && Sessions.fits(namespace);
  }

  @SuppressWarnings("ReferenceEquality")
  private int findSession(TimeWindow window) {
    if (pane.namespace != Sessions.NAMESPACE) {
      turnTo(Sessions.NAMESPACE);
    }
    if (slot < 0 || !Sessions.isAt(pane, slot, window)) {
      slot = pane.find(Sessions.bitsOf(keyBits(), window), keyObject(), window.getStart());
    }
    return slot;
  }

  private Object keyObject() {
    return key == null ? (Object) keyBits : key;
  }

  private long keyBits() {
    if (key != null && keyBits == NOT_HASHED) {
      keyBits = KeyIndex.bitsOf(key);
    }
    return keyBits;
  }

  @SuppressWarnings("ReferenceEquality")
  private void lookUp() {
    slot = pane.find(keyBits(), key, 0);
    if (slot != ABSENT && key instanceof String) {
      // The key's next slots then share one instance, and compare without reading it.
      key = pane.keyObject(slot);
    }
    if (routeLength < route.length && pane.hasIndex()) {
      if (route[routeLength] != pane) {
        route[routeLength] = pane;
      }
      routeLength++;
    }
  }

  private void turnTo(Object namespace) {
    Pane next = pane.follower;
    if (next == null || next.isDropped() || !namespace.equals(next.namespace)) {
      next = panes.get(namespace);
      // A small pane is seldom used twice, and asking it would only wait for memory.
      pane.follower = next != null && next.hasIndex() ? next : null;
    }
    pane = next == null ? noPane : next;
    slot = NOT_LOOKED_UP;
  }

  int findOrAdd(Object namespace) {
    return find(namespace) == ABSENT ? add(namespace) : slot;
  }

  @SuppressWarnings("ReferenceEquality")
  private int add(Object namespace) {
    if (pane == noPane) {
      pane = panes.add(isSession(namespace) ? Sessions.NAMESPACE : namespace);
    }
    if (isSession(namespace)) {
      TimeWindow window = (TimeWindow) namespace;
      slot = pane.add(Sessions.bitsOf(keyBits, window), keyObject());
      pane.setExtra(slot, SlotArray.START_AT, window.getStart());
    } else {
      slot = pane.add(keyBits, key);
    }
    return slot;
  }

  /** Makes saved slots the pane of a namespace, and returns false if that has one already. */
  boolean adopt(Object namespace, SlotArray saved) {
    if (isSession(namespace) || panes.get(namespace) != null) {
      return false;
    }
    panes.add(namespace).adopt(saved);
    pane = noPane;
    slot = NOT_LOOKED_UP;
    return true;
  }

  /** Drops a pane if it is empty. */
  void release(Pane used) {
    if (used.isEmpty() && !used.isDropped()) {
      panes.remove(used);
      used.drop();
      pane = noPane;
      slot = NOT_LOOKED_UP;
    }
  }

  /** All slots, in arrays that will not change. The cells in them still may. */
  List<Saved> asTheyAre() {
    return panes.oldestFirst().stream()
        .map(each -> new Saved(each.namespace, each.snapshot()))
        .toList();
  }
}
