package dev.tidemark.flink.storage;

import static dev.tidemark.flink.storage.KeyIndex.ABSENT;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.SpentMark;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One table's column of the slots. */
@SuppressWarnings("unchecked")
final class SlotTable<N, V> implements Table<N, V> {
  private final Slots slots;
  private final CopyOnUse snapshots;
  private final int place;
  private final int numberKind;

  /** Lent out for whichever plain number was last looked up. */
  private Cell<Object> lent = new Cell<>(0);

  /** Where a number was last kept in a cell, as its mark might still change. */
  private @Nullable Pane lastPane;

  private int lastSlot;

  SlotTable(Slots slots, CopyOnUse snapshots, int place, Column column) {
    this.slots = slots;
    this.snapshots = snapshots;
    this.place = place;
    numberKind = place == 0 ? column.numberKind() : NumberKind.NONE;
  }

  /** The kind of the values that it keeps in the words of its slots. */
  int numberKind() {
    return numberKind;
  }

  @Override
  public @Nullable Cell<V> get(N namespace) {
    int slot = slots.find(namespace);
    if (slot == ABSENT) {
      return null;
    }
    Pane pane = slots.pane();
    if (pane.hasNumber(slot, place)) {
      return (Cell<V>) pane.readNumber(slot, lent);
    }
    if (pane.cell(slot, place) == null) {
      return null;
    }
    // A function may change what it has only read.
    snapshots.beforeUse(pane, slot);
    return (Cell<V>) pane.cell(slot, place);
  }

  @Override
  public void put(N namespace, Cell<V> cell) {
    int slot = slots.findOrAdd(namespace);
    set(slots.pane(), slot, cell);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void changed(N namespace, Cell<V> cell) {
    if (numberKind != NumberKind.NONE || cell == lent) {
      put(namespace, cell);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  void set(Pane pane, int slot, Cell<V> cell) {
    if (fitsInWords(cell) && pane.cell(slot, place) == null) {
      pane.setNumber(slot, numberKind, cell);
      return;
    }
    if (numberKind != NumberKind.NONE) {
      lastPane = pane;
      lastSlot = slot;
    }
    snapshots.beforeUse(pane, slot);
    pane.setCell(slot, place, cell);
    if (cell == lent) {
      lent = new Cell<>(0);
    }
  }

  private boolean fitsInWords(Cell<?> cell) {
    return numberKind != NumberKind.NONE
        && NumberKind.of(cell.value) == numberKind
        && (!cell.hasMarks() || SpentMark.isOn(cell));
  }

  /** Call it between two calls into the operator. The record of a number may have had its row. */
  void packLast() {
    Pane pane = lastPane;
    if (pane == null) {
      return;
    }
    lastPane = null;
    Cell<Object> cell = pane.isDropped() ? null : pane.cell(lastSlot, place);
    if (cell != null && fitsInWords(cell)) {
      pane.setCell(lastSlot, place, null);
      pane.setNumber(lastSlot, numberKind, cell);
    }
  }

  @Override
  public <U, W> Map<U, W> compacted(Map<U, W> map) {
    return map instanceof CompactMap ? map : CompactMap.of(map);
  }

  @Override
  public void remove(N namespace) {
    int slot = slots.find(namespace);
    Pane pane = slots.pane();
    if (slot != ABSENT && pane.has(slot, place)) {
      if (pane.refsPerSlot > 2) {
        // The job may still reach the value through another of the slot's cells.
        snapshots.beforeUse(pane, slot);
      }
      Cell<Object> cell = pane.cell(slot, place);
      if (cell != null && snapshots.isUnshared(pane, slot)) {
        // A tracer that still holds the cell then has nothing to settle.
        cell.assign(null);
      }
      pane.setCell(slot, place, null);
      slots.release(pane);
    }
  }
}
