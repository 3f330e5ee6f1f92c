package dev.tidemark.flink.storage;

import static dev.tidemark.flink.storage.KeyIndex.ABSENT;

import dev.tidemark.flink.lineage.Cell;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.util.StateMigrationException;

/** Puts some key groups of a {@link SlotArchive} into a new task's storage. */
final class ArchiveReader {
  private final Iterator<byte[]> chunks;
  private final KeyGroupRange range;
  private final SlotStorage<?> storage;
  private final Slots slots;
  private final DataInputDeserializer in = new DataInputDeserializer();
  private final Layout layout;
  private final List<SlotTable<Object, Object>> tables = new ArrayList<>();
  private final List<Integer> servicePlaces = new ArrayList<>();

  ArchiveReader(
      List<byte[]> chunks, KeyGroupRange range, SlotStorage<?> storage, ClassLoader userCode)
      throws IOException, StateMigrationException {
    this.chunks = chunks.iterator();
    this.range = range;
    this.storage = storage;
    slots = storage.slots();
    in.setBuffer(this.chunks.next());
    layout = Layout.read(in, userCode);
    storage.restoreKeys(layout.keyFormat());
    for (Column table : layout.tables()) {
      tables.add(storage.restoreTable(table));
    }
    for (Column service : layout.services()) {
      servicePlaces.add(storage.restoreService(service));
    }
  }

  /**
   * @param whole whether all of its keys are this task's
   */
  void readPane(SlotArray saved, boolean whole) throws IOException {
    nextChunkIfDue();
    boolean hasEntries = in.readBoolean();
    Object namespace =
        Sessions.areIn(saved)
            ? Sessions.NAMESPACE
            : layout.namespaces(in.readShort()).deserialize(in);
    if (whole && !hasEntries && fitsAsItIs(saved) && slots.adopt(namespace, saved)) {
      return;
    }
    int[] newSlots = new int[saved.used];
    Pane[] newPanes = new Pane[saved.used];
    for (int slot = 0; slot < saved.used; slot++) {
      boolean ours = saved.flags(slot) != 0 && readKey(saved, slot, hasEntries);
      newSlots[slot] =
          ours ? slots.findOrAdd(Sessions.namespaceOf(saved, slot, namespace)) : ABSENT;
      if (ours) {
        newPanes[slot] = slots.pane();
        slots.pane().hold(newSlots[slot], 1);
        readCells(saved, slot, newSlots[slot], hasEntries);
      }
    }
    saved.<RuntimeException>forEachTimer(
        (slot, queue, time) -> {
          int newQueue = 2 * servicePlaces.get(queue / 2) + queue % 2;
          if (newSlots[slot] != ABSENT) {
            storage.queue(newQueue).add(newPanes[slot], newSlots[slot], time);
          }
        });
    for (int slot = 0; slot < saved.used; slot++) {
      if (newSlots[slot] != ABSENT) {
        newPanes[slot].hold(newSlots[slot], -1);
      }
    }
  }

  private boolean fitsAsItIs(SlotArray saved) {
    return !tables.isEmpty() && saved.holdOnlyNumbers(tables.get(0).numberKind());
  }

  /** Makes the slot's key the current one, or skips the slot if it is another task's. */
  private boolean readKey(SlotArray saved, int slot, boolean hasEntry) throws IOException {
    int rest = 0;
    int group = SlotArchive.KEY_IN_WORDS;
    if (hasEntry) {
      nextChunkIfDue();
      rest = in.readInt() - Short.BYTES;
      group = in.readShort();
    }
    boolean inWords = group == SlotArchive.KEY_IN_WORDS;
    if (inWords) {
      int hash = Long.hashCode(saved.keyBits(slot));
      group = KeyGroupRangeAssignment.computeKeyGroupForKeyHash(hash, layout.keyGroups());
    }
    if (!range.contains(group)) {
      in.skipBytesToRead(rest);
      return false;
    }
    slots.setKey(inWords ? saved.key(slot) : layout.keys().deserialize(in));
    return true;
  }

  @SuppressWarnings("unchecked")
  private void readCells(SlotArray saved, int slot, int newSlot, boolean hasEntry)
      throws IOException {
    Pane pane = slots.pane();
    if (saved.hasNumber(slot, 0)) {
      tables.get(0).set(pane, newSlot, saved.readNumber(slot, new Cell<>(0)));
    }
    for (int table; hasEntry && (table = in.readShort()) != SlotArchive.NO_MORE; ) {
      Object cell = layout.tables().get(table).values().deserialize(in);
      tables.get(table).set(pane, newSlot, (Cell<Object>) cell);
    }
  }

  private void nextChunkIfDue() {
    if (in.available() == 0) {
      in.setBuffer(chunks.next());
    }
  }
}
