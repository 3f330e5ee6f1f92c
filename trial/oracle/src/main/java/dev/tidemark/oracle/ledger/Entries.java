package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.model.PagedRows;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The predicted rows that have yet to come, in flat columns that spill. Each waits at an
 * <em>address</em>: its lineage, or a hash of its values. An entry is a small number, under which a
 * contract keeps the row's values. It is given out again once the row is removed.
 */
public final class Entries {
  public static final int NONE = -1;

  private static final int ADDRESS = 0;
  private static final int SERIAL = 1;
  private static final int NEED = 2;
  private static final int EPOCH = 3;
  private static final int TIME = 4;
  private static final int DUE = 5;
  private static final int LANE = 6;
  private static final int RANK = 7;
  private static final int HAS_TWIN = 8;

  /** Those at one address are linked in the order in which they were made. */
  private static final int NEXT = 9;

  /** Only the first's is kept up. */
  private static final int LAST = 10;

  private static final long REMOVED = -1;
  private static final Need[] NEEDS = Need.values();

  private final PagedRows rows;
  private final Long2IntOpenHashMap firstByAddress = new Long2IntOpenHashMap(1024, 0.5f);
  private final IntArrayList free = new IntArrayList();
  private final Expected cursor = new Expected();

  /** The next serial at each complete checkpoint. */
  private final LongArrayList serialByEpoch = new LongArrayList();

  private final LongOpenHashSet forgotten = new LongOpenHashSet();
  private long serials;

  public Entries(Spill spill) {
    rows = new PagedRows(LAST + 1, spill);
    firstByAddress.defaultReturnValue(NONE);
  }

  public int add(long address, Need need, Expected terms) {
    int entry = free.isEmpty() ? rows.add() : free.popInt();
    rows.set(entry, ADDRESS, address);
    rows.set(entry, SERIAL, serials++);
    rows.set(entry, NEED, need.ordinal());
    rows.set(entry, EPOCH, terms.epoch);
    rows.set(entry, TIME, terms.time);
    rows.set(entry, DUE, terms.due);
    rows.set(entry, LANE, terms.lane);
    rows.set(entry, RANK, terms.rank);
    rows.set(entry, HAS_TWIN, 0);
    rows.set(entry, NEXT, NONE);
    int first = firstByAddress.putIfAbsent(address, entry);
    if (first != NONE) {
      rows.set((int) rows.get(first, LAST), NEXT, entry);
    }
    rows.set(first == NONE ? entry : first, LAST, entry);
    return entry;
  }

  public int first(long address) {
    return firstByAddress.get(address);
  }

  public int next(int entry) {
    return (int) rows.get(entry, NEXT);
  }

  public long address(int entry) {
    return rows.get(entry, ADDRESS);
  }

  /** Its place among all that were ever added. */
  public long serial(int entry) {
    return rows.get(entry, SERIAL);
  }

  public Need need(int entry) {
    return NEEDS[(int) rows.get(entry, NEED)];
  }

  /** It need not come after all. */
  void excuse(int entry) {
    rows.set(entry, NEED, Need.OPTIONAL.ordinal());
  }

  /** Valid until the next call. Only a row that is owed is ever due. */
  public Expected terms(int entry) {
    long due = need(entry) == Need.OWED ? rows.get(entry, DUE) : Expected.NEVER_DUE;
    cursor.of(rows.get(entry, TIME), due, (int) rows.get(entry, EPOCH));
    cursor.lane = rows.get(entry, LANE);
    cursor.rank = rows.get(entry, RANK);
    return cursor;
  }

  /** A row has fitted another entry as well, so that it is unknown which is its own. */
  void markTwin(int entry) {
    rows.set(entry, HAS_TWIN, 1);
  }

  boolean hasTwin(int entry) {
    return rows.get(entry, HAS_TWIN) != 0;
  }

  public void remove(int entry) {
    Invariant.check(serial(entry) != REMOVED, "an entry is removed once", entry);
    int first = first(address(entry));
    int next = next(entry);
    if (entry != first) {
      int before = first;
      while (next(before) != entry) {
        before = next(before);
      }
      rows.set(before, NEXT, next);
      rows.set(first, LAST, next == NONE ? before : rows.get(first, LAST));
    } else if (next == NONE) {
      firstByAddress.remove(address(entry));
    } else {
      rows.set(next, LAST, rows.get(first, LAST));
      firstByAddress.put(address(entry), next);
    }
    rows.set(entry, SERIAL, REMOVED);
    free.add(entry);
  }

  /** A checkpoint is complete. Forgets what is not owed, and was made before so many of them. */
  public void beginEpoch(int forgetBefore) {
    serialByEpoch.add(serials);
    if (forgetBefore >= 0) {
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
    return select(entry -> need(entry) == Need.OWED);
  }

  private int[] select(IntPredicate test) {
    int[] live = IntStream.range(0, rows.size()).filter(each -> serial(each) != REMOVED).toArray();
    Invariant.check(
        live.length + free.size() == rows.size(), "an entry is live or free", live.length);
    int[] selected = IntStream.of(live).filter(test).toArray();
    long[] order = IntStream.of(selected).mapToLong(this::serial).toArray();
    int[] places = IntStream.range(0, selected.length).toArray();
    LongArrays.radixSortIndirect(places, order, false);
    return IntStream.of(places).map(place -> selected[place]).toArray();
  }
}
