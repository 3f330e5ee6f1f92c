package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Timeline;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records that an operator has taken and may yet emit, by their lineage. */
final class HeldRecords {
  /** One of them. Those with one lineage leave in the order in which they came. */
  static final class Held {
    final TrueRecord record;

    /** Its place among all that the operator has taken. */
    final long place;

    /** The watermark that it met. */
    final long met;

    /** The {@link Timeline#epoch} in which it was taken. */
    final int since;

    /** What to report if it is emitted. */
    final @Nullable Runnable objection;

    private @Nullable Held next;

    private Held(TrueRecord record, long place, long met, int since, @Nullable Runnable objection) {
      this.since = since;
      this.met = met;
      this.record = record;
      this.place = place;
      this.objection = objection;
    }
  }

  private final Long2ObjectOpenHashMap<Held> byLineage = new Long2ObjectOpenHashMap<>();
  private final Timeline timeline;

  HeldRecords(Timeline timeline) {
    this.timeline = timeline;
  }

  void add(TrueRecord record, long place, long met, @Nullable Runnable objection) {
    Held held = new Held(record, place, met, timeline.playing(), objection);
    Held before = byLineage.putIfAbsent(record.lineage(), held);
    while (before != null && before.next != null) {
      before = before.next;
    }
    if (before != null) {
      before.next = held;
    }
  }

  /** Of several with one lineage, the first with this time, or else the first. */
  @Nullable Held take(long lineage, long time) {
    Held first = byLineage.remove(lineage);
    if (first == null || first.next == null) {
      return first;
    }
    Held before = first;
    while (first.record.time() != time && before.next != null) {
      Held next = before.next;
      if (next.record.time() == time) {
        before.next = next.next;
        byLineage.put(lineage, first);
        return next;
      }
      before = next;
    }
    byLineage.put(lineage, first.next);
    return first;
  }

  /** Those that the operator should have emitted, in the order in which they came. */
  List<Held> unobjected() {
    List<Held> all = new ArrayList<>();
    for (Held first : byLineage.values()) {
      for (Held held = first; held != null; held = held.next) {
        if (held.objection == null) {
          all.add(held);
        }
      }
    }
    all.sort(Comparator.comparingLong(held -> held.place));
    return all;
  }
}
