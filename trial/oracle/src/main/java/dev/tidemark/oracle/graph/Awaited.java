package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Expected;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The records that are on their way to one operator or output, by their lineage or a hash. */
final class Awaited {
  /** One of them. Those with one address are linked in the order in which they were made. */
  static final class Entry {
    final long address;
    final TrueRecord record;
    final String stage;
    final long serial;
    Need need;

    final Expected terms = new Expected();

    /** The place of its stream in a union. */
    int source;

    /** Whether a row has fitted another record as well, so that it is unknown which is its own. */
    boolean hasTwin;

    @Nullable Entry next;

    /** Only the first's is kept up. */
    private Entry last = this;

    private Entry(long address, TrueRecord record, Need need, String stage, long serial) {
      this.address = address;
      this.record = record;
      this.need = need;
      this.stage = stage;
      this.serial = serial;
    }
  }

  private final Long2ObjectOpenHashMap<Entry> byAddress = new Long2ObjectOpenHashMap<>(1024, 0.5f);

  /** The next entry's serial at each complete checkpoint. */
  private final List<Long> serialByEpoch = new ArrayList<>();

  private final LongOpenHashSet forgotten = new LongOpenHashSet();
  private long serial;

  Entry add(long address, TrueRecord record, Need need, String stage) {
    Entry entry = new Entry(address, record, need, stage, serial++);
    link(entry);
    return entry;
  }

  private void link(Entry entry) {
    Entry first = byAddress.putIfAbsent(entry.address, entry);
    if (first != null) {
      first.last.next = entry;
      first.last = entry;
    }
  }

  @Nullable Entry first(long address) {
    return byAddress.get(address);
  }

  @SuppressWarnings("ReferenceEquality")
  void remove(Entry first, Entry entry) {
    if (entry != first) {
      Entry before = first;
      while (before.next != entry && before.next != null) {
        before = before.next;
      }
      before.next = entry.next;
      first.last = entry.next == null ? before : first.last;
    } else if (entry.next == null) {
      byAddress.remove(entry.address);
    } else {
      entry.next.last = first.last;
      byAddress.put(entry.address, entry.next);
    }
  }

  /** A checkpoint is complete. Forgets what is not owed, and was made before so many of them. */
  void beginEpoch(int forgetBefore) {
    serialByEpoch.add(serial);
    if (forgetBefore < 0) {
      return;
    }
    long bound = serialByEpoch.get(Math.min(forgetBefore, serialByEpoch.size() - 1));
    for (Entry entry : select(each -> each.need != Need.OWED && each.serial < bound)) {
      remove(byAddress.get(entry.address), entry);
      forgotten.add(entry.address);
    }
  }

  boolean hasForgotten(long address) {
    return forgotten.contains(address);
  }

  /** In the order in which they were made. */
  List<Entry> owed() {
    return select(entry -> entry.need == Need.OWED);
  }

  private List<Entry> select(Predicate<Entry> test) {
    List<Entry> selected = new ArrayList<>();
    for (Entry first : byAddress.values()) {
      for (Entry entry = first; entry != null; entry = entry.next) {
        if (test.test(entry)) {
          selected.add(entry);
        }
      }
    }
    selected.sort(Comparator.comparingLong(entry -> entry.serial));
    return selected;
  }
}
