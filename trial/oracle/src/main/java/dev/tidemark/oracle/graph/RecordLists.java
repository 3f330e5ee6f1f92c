package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Pages;
import dev.tidemark.oracle.model.Spill;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A list of records for each key, each list in one page that spills. It is a cursor: most methods
 * speak of the list that was sought last.
 */
final class RecordLists {
  private static final int KEY = 0;
  private static final int SIZE = 1;
  private static final int BOOKMARK = 2;

  /** For {@link #firstFrom}: all records before the bookmark are earlier. */
  private static final int BOOKMARK_TIME = 3;

  /** Fewer are gone through sooner than a bookmark is moved. */
  private static final int FEW_RECORDS = 8;

  // What a list holds of each record.
  private static final int PLACE = 0;
  private static final int MET = 1;
  private static final int RECORD = 2;

  private final RecordColumns columns;
  private final int width;
  private final KeyedRows keys;

  /** By a key's row. */
  private final Pages lists;

  /** By their places, the records that hold more than their columns. */
  private final Long2ObjectOpenHashMap<TrueRecord> whole = new Long2ObjectOpenHashMap<>();

  private long key;
  private int row;
  private int size;
  private long[] list = LongArrays.EMPTY_ARRAY;

  RecordLists(RecordColumns columns, Spill spill) {
    this.columns = columns;
    width = RECORD + columns.width;
    keys = new KeyedRows(1, BOOKMARK_TIME + 1, spill);
    lists = spill.newPages();
    keys.fetchWith(lists);
  }

  void foresee(long wanted) {
    keys.foresee(wanted, 0);
  }

  /** Moves to a key's list, which may be empty. */
  void seek(long wanted) {
    key = wanted;
    moveTo(keys.find(wanted));
  }

  private void moveTo(int found) {
    row = found;
    size = row == KeyedRows.NONE ? 0 : (int) keys.get(row, SIZE);
    list = row == KeyedRows.NONE ? LongArrays.EMPTY_ARRAY : lists.read(row);
  }

  int size() {
    return size;
  }

  /** An index at which a search may begin. */
  int bookmark() {
    return row == KeyedRows.NONE ? 0 : (int) keys.get(row, BOOKMARK);
  }

  void bookmark(int index) {
    if (index != bookmark()) {
      keys.set(row, BOOKMARK, index);
    }
  }

  /**
   * An index before which all records are earlier than a time, in a list that grows at its end.
   *
   * @param usual few later calls will ask for an earlier time
   */
  int firstFrom(long time, long usual) {
    if (size < FEW_RECORDS) {
      return 0;
    }
    int start = bookmark();
    long reached = start == 0 ? Long.MIN_VALUE : keys.get(row, BOOKMARK_TIME);
    if (time < reached) {
      return 0;
    }
    long limit = Math.min(time, usual);
    int index = start;
    while (index < size && time(index) < limit) {
      index++;
    }
    if (index > start) {
      keys.set(row, BOOKMARK, index);
      keys.set(row, BOOKMARK_TIME, Math.max(reached, limit));
    }
    return index;
  }

  long place(int index) {
    return list[index * width + PLACE];
  }

  long met(int index) {
    return list[index * width + MET];
  }

  long time(int index) {
    return list[index * width + RECORD + RecordColumns.TIME];
  }

  long value(int index, int field) {
    return list[index * width + RECORD + RecordColumns.VALUES + field];
  }

  TrueRecord record(int index) {
    TrueRecord kept = whole.isEmpty() ? null : whole.get(place(index));
    return kept != null ? kept : columns.read(list, index * width + RECORD);
  }

  /**
   * @param place among all records that the operator has taken
   * @param met the watermark that it met
   */
  void insert(int index, TrueRecord record, long place, long met) {
    row = row == KeyedRows.NONE ? keys.insert(key) : row;
    if (size * width == list.length) {
      lists.put(row, Arrays.copyOf(list, (size + size / 2 + 1) * width));
    }
    list = lists.edit(row);
    int at = index * width;
    System.arraycopy(list, at, list, at + width, size * width - at);
    list[at + PLACE] = place;
    list[at + MET] = met;
    columns.write(record, list, at + RECORD);
    if (!RecordColumns.holdAllOf(record)) {
      whole.put(place, record);
    }
    keys.set(row, SIZE, ++size);
  }

  /** Removes from all lists the records whose times pass a test. */
  void removeIf(LongPredicate isOver) {
    keys.forEach(
        each -> {
          key = keys.get(each, KEY);
          moveTo(each);
          removeFromList(isOver);
        });
  }

  private void removeFromList(LongPredicate isOver) {
    list = lists.edit(row);
    int kept = 0;
    for (int index = 0; index < size; index++) {
      if (isOver.test(time(index))) {
        whole.remove(place(index));
      } else if (kept++ < index) {
        System.arraycopy(list, index * width, list, (kept - 1) * width, width);
      }
    }
    if (kept == 0) {
      lists.clear(row);
      keys.delete(row);
    } else {
      keys.set(row, SIZE, kept);
      keys.set(row, BOOKMARK, 0);
    }
  }
}
