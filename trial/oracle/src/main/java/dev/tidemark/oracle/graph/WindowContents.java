package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.spec.stages.StageCode;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import java.util.stream.LongStream;

/** What the windows of one stage hold, each in a row that spills. It is a cursor on one of them. */
final class WindowContents {
  /** It has changed since it last fired. */
  static final long OWED = 1;

  /** A record came before it was due, so that it must fire when it is. */
  static final long TIMED = 2;

  /** A record came after it was purged. */
  static final long MISSED_ONE = 4;

  /** A firing has emptied it, or a session that it has merged. */
  static final long EMPTIED = 8;

  /** A record that its function must skip has come since it last fired. */
  static final long SKIPS_ONE = 16;

  static final int JOB_KEY = 0;
  static final int END = 1;
  static final int START = 2;

  /** For whoever finds the rows. */
  static final int LINK = 3;

  /** How often it has fired, above the flags. */
  private static final int STATE = 4;

  /** Its lineage when it last fired. */
  private static final int FIRED_WITH = 5;

  /** If a firing may empty it, the tally of what came since the last one follows its own. */
  private static final int TALLY = 6;

  final KeyedRows rows;
  final Tallies tallies;
  private final int unfiredAt;
  private final boolean purges;

  /** By row, the ids of the sessions that had fired when it merged them. */
  private final Int2ObjectOpenHashMap<long[]> replaces = new Int2ObjectOpenHashMap<>();

  /** By row, its last firing or those of the sessions that it has merged since, if followed. */
  private final Int2ObjectOpenHashMap<long[]> lastFirings = new Int2ObjectOpenHashMap<>();

  /** By row, the watermark that the first late record since its last firing met. */
  private final Int2LongOpenHashMap updatesDue = new Int2LongOpenHashMap();

  int row;
  long[] cells = LongArrays.EMPTY_ARRAY;
  private int at;

  WindowContents(StageCode code, Wiring wiring) {
    tallies = new Tallies(code, wiring);
    purges = Objects.requireNonNull(code.stage().window()).purges();
    unfiredAt = TALLY + tallies.width;
    rows = new KeyedRows(2, unfiredAt + (purges ? tallies.width : 0), wiring.spill);
    replaces.defaultReturnValue(LongArrays.EMPTY_ARRAY);
    lastFirings.defaultReturnValue(LongArrays.EMPTY_ARRAY);
  }

  void moveTo(int window) {
    row = window;
    cells = rows.pin(window);
    at = rows.start(window);
  }

  /** Moves to a new row, and makes it an empty window. */
  void open(int window, long jobKey, long start, long end) {
    moveTo(window);
    cells[at + JOB_KEY] = jobKey;
    cells[at + START] = start;
    cells[at + END] = end;
    tallies.begin(cells, tally());
    if (purges) {
      tallies.begin(cells, at + unfiredAt);
    }
  }

  long jobKey() {
    return cells[at + JOB_KEY];
  }

  long start() {
    return cells[at + START];
  }

  long end() {
    return cells[at + END];
  }

  long stamp() {
    return end() - 1;
  }

  /** Where its tally begins in the {@link #cells}. */
  int tally() {
    return at + TALLY;
  }

  long lineage() {
    return cells[tally() + Tallies.LINEAGE];
  }

  long firedWith() {
    return cells[at + FIRED_WITH];
  }

  int firings() {
    return (int) (cells[at + STATE] >> Integer.SIZE);
  }

  long[] replaces() {
    return replaces.get(row);
  }

  boolean is(long flag) {
    return (cells[at + STATE] & flag) != 0;
  }

  void mark(long flags, boolean on) {
    cells[at + STATE] = on ? cells[at + STATE] | flags : cells[at + STATE] & ~flags;
  }

  void add(TrueRecord record) {
    if (purges) {
      tallies.add(cells, at + unfiredAt, record);
    }
    tallies.add(cells, tally(), record);
    mark(OWED, true);
  }

  /** It holds the record, which counts in none of its totals. */
  void carry(TrueRecord record) {
    cells[tally() + Tallies.LINEAGE] += record.lineage();
    mark(SKIPS_ONE, true);
  }

  boolean countsNothing() {
    return cells[tally() + Tallies.ADDED] == 0 && cells[tally() + Tallies.UNKNOWN] == 0;
  }

  void oweUpdateAt(long watermark) {
    updatesDue.putIfAbsent(row, watermark);
  }

  /** The watermark at which it should fire with what it has not shown yet. */
  long due() {
    return is(TIMED) ? stamp() : Math.max(stamp(), updatesDue.getOrDefault(row, Long.MIN_VALUE));
  }

  /** A session grows. One that ends later has another timer. */
  void cover(long start, long end) {
    cells[at + START] = Math.min(start(), start);
    if (end > end()) {
      cells[at + END] = end;
      mark(TIMED, false);
    }
  }

  /** Takes in a later session that a record has joined to this one, and removes its row. */
  void absorb(int later) {
    long[] others = rows.read(later);
    int from = rows.start(later);
    long state = others[from + STATE];
    cover(others[from + START], others[from + END]);
    mark(TIMED, (state & TIMED) != 0);
    mark(state & EMPTIED, true);
    append(lastFirings, lastFirings.remove(later));
    append(replaces, replaces.remove(later));
    if (state >> Integer.SIZE > 0) {
      append(replaces, others[from + TALLY + Tallies.ID]);
    }
    tallies.absorb(cells, tally(), others, from + TALLY);
    if (purges) {
      tallies.absorb(cells, at + unfiredAt, others, from + unfiredAt);
    }
    updatesDue.remove(later);
    rows.remove(later);
  }

  private void append(Int2ObjectOpenHashMap<long[]> byRow, long... more) {
    if (more.length > 0) {
      byRow.put(
          row, LongStream.concat(LongStream.of(byRow.get(row)), LongStream.of(more)).toArray());
    }
  }

  /** If it fires with what came since its last firing, that emptied it, and is not replaced. */
  void emptyIfFiredWith(long lineage) {
    if (purges && lineage != lineage() && lineage == cells[at + unfiredAt + Tallies.LINEAGE]) {
      forgetFired();
      System.arraycopy(cells, at + unfiredAt, cells, tally(), tallies.width);
      tallies.begin(cells, at + unfiredAt);
      mark(EMPTIED, true);
    }
  }

  /** Tells the firings whose records it holds that this one replaces them. */
  void succeed(Total total) {
    for (long earlier : lastFirings.put(row, new long[] {total.firing()})) {
      total.window().firings.replace((int) earlier, total);
    }
  }

  /** What is added from now on is for its next firing. */
  void fired() {
    mark(OWED | TIMED | SKIPS_ONE, false);
    updatesDue.remove(row);
    cells[at + STATE] += 1L << Integer.SIZE;
    cells[at + FIRED_WITH] = lineage();
    if (purges) {
      tallies.forget(cells, at + unfiredAt);
      tallies.begin(cells, at + unfiredAt);
    }
  }

  /** Forgets all that is kept of it beside its row. */
  void forget() {
    updatesDue.remove(row);
    forgetFired();
    if (purges) {
      tallies.forget(cells, at + unfiredAt);
    }
  }

  private void forgetFired() {
    tallies.forget(cells, tally());
    replaces.remove(row);
    lastFirings.remove(row);
  }
}
