package dev.tidemark.flink.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.util.StateMigrationException;
import org.jspecify.annotations.Nullable;

/**
 * One operator's slots at a barrier. Most are never restored, so their objects become bytes only
 * when one is. Their words stay as they are, and so do the keys of a {@link Layout#isPlain plain}
 * pane.
 *
 * <pre>
 * bytes  layout, then for each pane: header, then an entry for each slot in use
 * header whether it has entries; unless it is of sessions, its namespace's column and namespace
 * entry  length of the rest; key group, or KEY_IN_WORDS; key; (table, cell)*; NO_MORE
 * </pre>
 *
 * <p>The bytes are cut into chunks before a header or an entry.
 */
final class SlotArchive {
  static final int NO_MORE = -1;
  static final int KEY_IN_WORDS = -1;

  private static final int CHUNK_BYTES = 32 * 1024;

  private final List<SlotArray> words = new ArrayList<>();
  private final List<byte[]> chunks = new ArrayList<>();
  private final KeyGroupRange written;
  private final Layout layout;
  private @Nullable List<Slots.Saved> unwritten;

  /** A serializer's failure is kept for the task that restores. */
  private @Nullable Exception failure;

  SlotArchive(List<Slots.Saved> panes, KeyGroupRange written, Layout layout) {
    this.written = written;
    this.unwritten = panes;
    this.layout = layout;
  }

  /** Lets go of the job's objects. */
  void write() {
    List<Slots.Saved> panes = unwritten;
    if (panes == null) {
      return;
    }
    unwritten = null;
    DataOutputSerializer out = new DataOutputSerializer(256);
    try {
      layout.write(out);
      for (Slots.Saved pane : panes) {
        writePane(pane.namespace(), pane.slots(), out);
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    chunks.add(out.getCopyOfBuffer());
  }

  private void writePane(Object namespace, SlotArray slots, DataOutputSerializer out)
      throws IOException {
    int column = anyColumnOf(slots);
    if (column < 0) {
      return;
    }
    boolean plain = layout.isPlain(slots);
    boolean hasEntries = slots.refsPerSlot > 0 && !plain;
    words.add(plain ? slots : slots.withoutObjects());
    cutIfFull(out);
    out.writeBoolean(hasEntries);
    if (!Sessions.areIn(slots)) {
      out.writeShort(column);
      layout.namespaces(column).serialize(namespace, out);
    }
    for (int slot = 0; hasEntries && slot < slots.used; slot++) {
      if (slots.flags(slot) != 0) {
        cutIfFull(out);
        int lengthAt = out.length();
        out.writeInt(0);
        writeEntry(slots, slot, out);
        out.writeIntUnsafe(out.length() - lengthAt - Integer.BYTES, lengthAt);
      }
    }
  }

  /** One whose serializer can write the pane's namespace, or -1 if the pane is empty. */
  private int anyColumnOf(SlotArray slots) {
    for (int slot = 0; slot < slots.used; slot++) {
      for (int table = 0; table < layout.tables().size(); table++) {
        if (slots.has(slot, table)) {
          return table;
        }
      }
    }
    int[] column = {-1};
    slots.<RuntimeException>forEachTimer(
        (slot, queue, time) -> column[0] = layout.tables().size() + queue / 2);
    return column[0];
  }

  private void writeEntry(SlotArray slots, int slot, DataOutputSerializer out) throws IOException {
    Object key = slots.keyObject(slot);
    if (key == null) {
      out.writeShort(KEY_IN_WORDS);
    } else {
      out.writeShort(KeyGroupRangeAssignment.assignToKeyGroup(key, layout.keyGroups()));
      layout.keys().serialize(key, out);
    }
    for (int table = 0; table < layout.tables().size(); table++) {
      var cell = slots.cell(slot, table);
      if (cell != null) {
        out.writeShort(table);
        FrozenValue.write(cell, layout.tables().get(table).values(), out);
      }
    }
    out.writeShort(NO_MORE);
  }

  private void cutIfFull(DataOutputSerializer out) {
    if (out.length() >= CHUNK_BYTES) {
      chunks.add(out.getCopyOfBuffer());
      out.clear();
    }
  }

  void restore(KeyGroupRange range, SlotStorage<?> storage, ClassLoader userCode)
      throws IOException, StateMigrationException {
    write();
    if (failure != null) {
      throw new IOException("Keyed state could not be written to the checkpoint.", failure);
    }
    ArchiveReader reader = new ArchiveReader(chunks, range, storage, userCode);
    for (SlotArray pane : words) {
      reader.readPane(pane, range.equals(written));
    }
  }
}
