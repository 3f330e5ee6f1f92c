package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.model.Spill;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records as {@link Entries}: those that an output has yet to get, or that were {@link InFlight}.
 */
final class Awaited {
  /** The number of the stage to name, above the owner's note. */
  private static final int ORIGIN = 0;

  private static final int RECORD = 1;

  final Entries entries;
  final RecordColumns columns;
  private final List<String> stages = new ArrayList<>();

  /** By entry, the records that hold more than their columns. */
  private final Int2ObjectOpenHashMap<TrueRecord> whole = new Int2ObjectOpenHashMap<>();

  Awaited(RecordColumns columns, Spill spill) {
    this.columns = columns;
    entries = new Entries(RECORD + columns.width, spill);
  }

  /**
   * @param stage the one to name if the record comes though it must not, or fails to come
   * @param note for the owner, and not negative
   */
  void put(int entry, TrueRecord record, String stage, int note) {
    long[] page = entries.edit(entry);
    int at = entries.valuesAt(entry);
    page[at + ORIGIN] = (long) numberOf(stage) << Integer.SIZE | note;
    columns.write(record, page, at + RECORD);
    if (!RecordColumns.holdAllOf(record)) {
      whole.put(entry, record);
    } else if (!whole.isEmpty()) {
      whole.remove(entry);
    }
  }

  private int numberOf(String stage) {
    int number = stages.indexOf(stage);
    if (number >= 0) {
      return number;
    }
    stages.add(stage);
    return stages.size() - 1;
  }

  TrueRecord record(int entry) {
    TrueRecord kept = whole.isEmpty() ? null : whole.get(entry);
    return kept != null
        ? kept
        : columns.read(entries.read(entry), entries.valuesAt(entry) + RECORD);
  }

  /** Those of its {@link #record}. */
  long @Nullable [] values(int entry) {
    return columns.values(entries.read(entry), entries.valuesAt(entry) + RECORD);
  }

  String stage(int entry) {
    return stages.get((int) (origin(entry) >> Integer.SIZE));
  }

  int note(int entry) {
    return (int) origin(entry);
  }

  private long origin(int entry) {
    return entries.read(entry)[entries.valuesAt(entry) + ORIGIN];
  }
}
