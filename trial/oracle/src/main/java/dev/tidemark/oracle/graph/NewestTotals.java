package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Spill;
import java.util.Arrays;

/**
 * The totals of windows over earlier windows, in which each of those counts with its newest. To
 * {@code first} it is as old as its first total, and to {@code last} as new as its newest.
 *
 * <p>Each method is given the later window's {@link #width} cells, in a page that is pinned.
 */
final class NewestTotals {
  /** The row of its first part plus one, or 0. */
  private static final int HEAD = 0;

  private static final int FLAGS = 1;
  private static final int TOTALS = 2;

  /** A minimum, for one, cannot be taken out again, and must be found anew. */
  private static final long STALE = 1;

  /** Nor does a sum show whether only nulls would be left of it. */
  private static final long ANY_NULL = 2;

  // A part is found by the ids of the later window and its own. One that is taken out counts 0.
  private static final int WINDOW = 1;
  private static final int NEXT = 2;
  private static final int UPDATE = 3;
  private static final int FIRST_PLACE = 4;
  private static final int OWN = 5;

  final int width;
  private final Folds folds;
  private final KeyedRows parts;
  private final long[] newer;

  NewestTotals(Folds folds, Spill spill) {
    this.folds = folds;
    width = TOTALS + folds.width();
    parts = new KeyedRows(2, OWN + folds.width(), spill);
    newer = new long[folds.width()];
  }

  /** The row of an earlier window in the later one that has an id. */
  int partOf(long[] cells, int at, long owner, long window) {
    int part = parts.find(owner, window);
    if (part == KeyedRows.NONE) {
      part = parts.insert(owner, window);
      parts.set(part, NEXT, cells[at + HEAD] - 1);
      cells[at + HEAD] = part + 1L;
    }
    return part;
  }

  /**
   * Takes out the sessions that were merged into another, and returns the first of their places.
   */
  long takeOut(long[] cells, int at, long owner, long[] merged) {
    long firstPlace = Long.MAX_VALUE;
    for (long window : merged) {
      firstPlace = Math.min(firstPlace, takeOut(cells, at, parts.find(owner, window)));
    }
    return firstPlace;
  }

  private long takeOut(long[] cells, int at, int part) {
    if (!counts(part)) {
      return Long.MAX_VALUE;
    }
    if ((cells[at + FLAGS] & ANY_NULL) != 0
        || !folds.subtract(cells, at + TOTALS, parts.read(part), parts.start(part) + OWN)) {
      cells[at + FLAGS] |= STALE;
    }
    parts.set(part, OWN, 0);
    return parts.get(part, FIRST_PLACE);
  }

  /** Of two totals of one window, that of the later update counts, whichever came first. */
  void put(long[] cells, int at, int part, long[] own, long update, long place) {
    if (counts(part) && parts.get(part, UPDATE) > update) {
      System.arraycopy(parts.read(part), parts.start(part) + OWN, newer, 0, newer.length);
    } else {
      System.arraycopy(own, 0, newer, 0, newer.length);
      parts.set(part, UPDATE, update);
    }
    long firstPlace = Math.min(place, takeOut(cells, at, part));
    folds.backdate(newer, firstPlace);
    parts.set(part, FIRST_PLACE, firstPlace);
    System.arraycopy(newer, 0, parts.edit(part), parts.start(part) + OWN, newer.length);
    cells[at + FLAGS] |= folds.anyNull(newer) ? ANY_NULL : 0;
    folds.merge(cells, at + TOTALS, newer, 0);
  }

  void putAll(long[] cells, int at, long owner, long[] others, int from) {
    for (int part = first(others, from); part != KeyedRows.NONE; part = next(part)) {
      if (counts(part)) {
        int own = parts.start(part) + OWN;
        put(
            cells,
            at,
            partOf(cells, at, owner, parts.get(part, WINDOW)),
            Arrays.copyOfRange(parts.read(part), own, own + newer.length),
            parts.get(part, UPDATE),
            parts.get(part, FIRST_PLACE));
      }
    }
  }

  /** Where its totals begin, which are up to date now. */
  int totalsAt(long[] cells, int at) {
    if ((cells[at + FLAGS] & STALE) != 0) {
      cells[at + FLAGS] &= ~STALE;
      Arrays.fill(cells, at + TOTALS, at + width, 0);
      for (int part = first(cells, at); part != KeyedRows.NONE; part = next(part)) {
        if (counts(part)) {
          folds.merge(cells, at + TOTALS, parts.read(part), parts.start(part) + OWN);
        }
      }
    }
    return at + TOTALS;
  }

  void forget(long[] cells, int at) {
    for (int part = first(cells, at), next; part != KeyedRows.NONE; part = next) {
      next = next(part);
      parts.delete(part);
    }
  }

  private boolean counts(int part) {
    return part != KeyedRows.NONE && parts.get(part, OWN) != 0;
  }

  private static int first(long[] cells, int at) {
    return (int) cells[at + HEAD] - 1;
  }

  private int next(int part) {
    return (int) parts.get(part, NEXT);
  }
}
