package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.ListedSet;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The predicted rows that have yet to come, in flat columns that spill. Each waits at an
 * <em>address</em>: its lineage, or a hash of its values. An entry is a small number, which is
 * given out again once the row is removed. A contract may keep the row's values in further columns.
 */
public final class Entries {
  public static final int NONE = KeyedRows.NONE;

  private static final int ADDRESS = 0;
  private static final int SERIAL = 1;

  /** The epoch, above the flags and three bits for the need. */
  private static final int STATE = 2;

  /**
   * Those at one address are linked in the order in which they were made. This is the last of them
   * above the next. Only the first's last is kept up.
   */
  private static final int LINKS = 3;

  private static final int TERMS = 4;
  private static final int VALUES = TERMS + Expected.COLUMNS;

  private static final long NEED_MASK = 7;
  private static final long TWIN = 8;

  /** It was not the first at its address when it was added. */
  private static final long FOLLOWED = 16;

  private static final long REMOVED = -1;
  private static final Need[] NEEDS = Need.values();

  private final KeyedRows rows;

  private final Expected cursor = new Expected();

  /** The next serial at each complete checkpoint. */
  private final LongArrayList serialByEpoch = new LongArrayList();

  /** Their addresses, as of each record that a filter has dropped. */
  private final ListedSet forgotten;

  private long serials;
  private int owed;

  /**
   * @param valueColumns how many the contract wants
   */
  public Entries(int valueColumns, Spill spill) {

    rows = new KeyedRows(1, VALUES + valueColumns, spill);
    forgotten = new ListedSet(spill);
  }

  /** For an entry that is made now, whenever it is added. */
  public long nextSerial() {
    return serials++;
  }

  public int add(long address, Need need, Expected terms, long serial) {
    int first = first(address);
    Invariant.check(
        first == NONE || serial(last(first)) < serial,
        "those at one address keep their order",
        "a serial");
    int entry = first == NONE ? rows.insert(address) : rows.add();
    long[] page = rows.edit(entry);
    int at = rows.start(entry);
    page[at + ADDRESS] = address;
    page[at + SERIAL] = serial;
    page[at + STATE] =
        (long) terms.epoch << Integer.SIZE | (first == NONE ? 0 : FOLLOWED) | need.ordinal();
    page[at + LINKS] = links(entry, NONE);
    terms.write(page, at + TERMS);
    if (first != NONE) {
      rows.set(last(first), LINKS, links(entry, entry));
      rows.set(first, LINKS, links(entry, next(first)));
    }
    owed += need == Need.OWED ? 1 : 0;
    return entry;
  }

  private static long links(int last, int next) {
    return (long) last << Integer.SIZE | Integer.toUnsignedLong(next);
  }

  /** The page that holds the contract's columns, as {@link KeyedRows#read}. */
  public long[] read(int entry) {
    return rows.read(entry);
  }

  /** The same, as {@link KeyedRows#edit}. */
  public long[] edit(int entry) {
    return rows.edit(entry);
  }

  /** Where they begin in it. */
  public int valuesAt(int entry) {
    return rows.start(entry) + VALUES;
  }

  /** As {@link KeyedRows#foresee}. */
  public void foresee(long address) {
    rows.foresee(address, 0);
  }

  public int size() {
    return rows.size();
  }

  public int first(long address) {
    return rows.find(address);
  }

  public int next(int entry) {
    return (int) rows.get(entry, LINKS);
  }

  private int last(int first) {
    return (int) (rows.get(first, LINKS) >> Integer.SIZE);
  }

  public long address(int entry) {
    return rows.get(entry, ADDRESS);
  }

  /** Its place among all that were ever added, or -1 once it is removed. */
  public long serial(int entry) {
    return rows.has(entry) ? rows.get(entry, SERIAL) : REMOVED;
  }

  public Need need(int entry) {
    return NEEDS[(int) (rows.get(entry, STATE) & NEED_MASK)];
  }

  /** It need not come after all. */
  void excuse(int entry) {
    owed -= need(entry) == Need.OWED ? 1 : 0;
    rows.set(entry, STATE, (rows.get(entry, STATE) & ~NEED_MASK) | Need.OPTIONAL.ordinal());
  }

  /** Valid until the next call. */
  public Expected terms(int entry) {
    long[] page = rows.read(entry);
    int at = rows.start(entry);
    long state = page[at + STATE];
    cursor.read(page, at + TERMS, (int) (state >> Integer.SIZE));
    cursor.due = need(entry).hasADeadline() ? cursor.due : Expected.NEVER_DUE;
    return cursor;
  }

  /** A row has fitted another entry as well, so that it is unknown which is its own. */
  void markTwin(int entry) {
    rows.set(entry, STATE, rows.get(entry, STATE) | TWIN);
  }

  boolean hasTwin(int entry) {
    return (rows.get(entry, STATE) & TWIN) != 0;
  }

  public void remove(int entry) {
    Invariant.check(rows.has(entry), "an entry is removed once", "a free entry");
    long state = rows.get(entry, STATE);
    owed -= (state & NEED_MASK) == Need.OWED.ordinal() ? 1 : 0;
    int first = (state & FOLLOWED) == 0 ? entry : first(address(entry));
    int next = next(entry);
    if (entry != first) {
      int before = first;
      while (next(before) != entry) {
        before = next(before);
      }
      int last = next == NONE ? before : last(first);
      rows.set(before, LINKS, links(last, next));
      rows.set(first, LINKS, links(last, next(first)));
      rows.remove(entry);
    } else {
      removeFirst(entry, next);
    }
  }

  private void removeFirst(int entry, int next) {
    if (next != NONE) {
      rows.set(next, LINKS, links(last(entry), next(next)));
    }
    if (next == NONE) {
      rows.delete(entry);
    } else {
      rows.replace(entry, next);
    }
  }

  /** A checkpoint is complete. Forgets what is not owed, and was made before so many of them. */
  public void beginEpoch(int forgetBefore) {
    serialByEpoch.add(serials);
    if (forgetBefore >= 0 && owed < rows.size()) {
      long bound = serialByEpoch.getLong(Math.min(forgetBefore, serialByEpoch.size() - 1));
      for (int entry : select(each -> need(each) != Need.OWED && serial(each) < bound)) {
        forgotten.add(address(entry));
        remove(entry);
      }
    }
  }

  public boolean hasForgotten(long address) {
    return forgotten.contains(address);
  }

  /** In the order in which they were made. */
  public int[] owed() {
    int[] found = select(entry -> need(entry) == Need.OWED);
    Invariant.check(
        found.length == owed, "what was owed is paid, excused or owed still", found.length - owed);
    Invariant.check(
        IntStream.of(found).allMatch(entry -> first(address(entry)) != NONE),
        "an entry that is called missing could have been found",
        found.length);
    return found;
  }

  private int[] select(IntPredicate test) {
    IntArrayList selected = new IntArrayList();
    rows.forEach(
        entry -> {
          if (test.test(entry)) {
            selected.add(entry);
          }
        });
    long[] order = selected.intStream().mapToLong(this::serial).toArray();
    int[] places = IntStream.range(0, order.length).toArray();
    LongArrays.radixSortIndirect(places, order, false);
    return IntStream.of(places).map(selected::getInt).toArray();
  }
}
