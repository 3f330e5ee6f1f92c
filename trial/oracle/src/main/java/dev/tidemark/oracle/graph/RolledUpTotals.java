package dev.tidemark.oracle.graph;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.WRONG_TOTAL;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.verdict.FindingKind;
import java.util.EnumMap;
import java.util.Map;

/**
 * Where each earlier window's total has counted in a roll-up. A window can replace only what it
 * holds itself. So if an update goes to another key or window, or a filter drops it, the old total
 * stays counted whatever the roll-up's function does.
 */
final class RolledUpTotals {
  // By the id of an earlier window. Its firings are numbered from 1 here, and 0 is none.
  private static final int COUNTED = 1;
  private static final int WITHDRAWN = 2;
  private static final int JOB_KEY = 3;
  private static final int TIME = 4;
  private static final int FIRST_END = 5;
  private static final int KEPT_UNTIL = 6;

  private final String stage;
  private final boolean intoSessions;
  private final KeyedRows totals;
  private final Map<FindingKind, Evidence> found = new EnumMap<>(FindingKind.class);

  RolledUpTotals(String stage, boolean intoSessions, Spill spill) {
    this.stage = stage;
    this.intoSessions = intoSessions;
    totals = new KeyedRows(1, KEPT_UNTIL + 1, spill);
  }

  /** As {@link KeyedRows#foresee}. */
  void foresee(Total total) {
    totals.foresee(total.id(), 0);
  }

  /**
   * A total was added to some windows of the roll-up.
   *
   * @param firstStart the earliest of them begins here, and ends at {@code firstEnd}
   */
  void counted(Total total, long jobKey, long time, long firstStart, long firstEnd, long lastEnd) {
    if (total.isUpdate()) {
      total.forEachId(
          id -> {
            int old = totals.find(id);
            if (old == KeyedRows.NONE || !isOlder(old, total)) {
              return;
            }
            if (totals.get(old, JOB_KEY) != jobKey) {
              moved(total, "key", "Group by a field that no update can change");
            } else if (intoSessions
                ? firstStart > totals.get(old, TIME)
                : time >= totals.get(old, FIRST_END)) {
              moved(total, "window", "Let each session fire only once, or roll up the events");
            }
          });
    }
    int row = rowOf(total.id(), total, lastEnd);
    if (totals.get(row, WITHDRAWN) > total.firing() + 1) {
      dropped(total);
    }
    if (totals.get(row, COUNTED) <= total.firing()) {
      totals.set(row, COUNTED, total.firing() + 1L);
      totals.set(row, JOB_KEY, jobKey);
      totals.set(row, TIME, time);
      totals.set(row, FIRST_END, firstEnd);
    }
  }

  /** A filter has dropped an update that would have been in time for a window with that end. */
  void withdrawn(Total update, long end) {
    update.forEachId(
        id -> {
          int row = rowOf(id, update, end);
          totals.set(row, WITHDRAWN, update.firing() + 1L);
          if (isOlder(row, update)) {
            dropped(update);
          }
        });
  }

  /** A session may grow for longer than any window of the roll-up lasts. */
  private int rowOf(long id, Total total, long lastEnd) {
    int row = totals.findOrInsert(id);
    totals.set(row, KEPT_UNTIL, total.window().hasSessions() ? Long.MAX_VALUE : lastEnd);
    return row;
  }

  private boolean isOlder(int row, Total update) {
    return totals.get(row, COUNTED) != 0 && totals.get(row, COUNTED) <= update.firing();
  }

  private void moved(Total update, String place, String cure) {
    found.computeIfAbsent(
        DUPLICATE,
        first ->
            update
                .window()
                .about(
                    update,
                    "An update went to another %s of %s than the total that it replaces, so their events count in both. %s. If that is meant, say 'updates: add'."
                        .formatted(place, stage, cure)));
  }

  private void dropped(Total total) {
    found.computeIfAbsent(
        WRONG_TOTAL,
        first ->
            total
                .window()
                .about(
                    total,
                    "A filter dropped an update, so the total that it replaces still counts in %s. Let every total reach that window, and test the condition in its function and its formulas."
                        .formatted(stage)));
  }

  void forget(long endingBy) {
    totals.forEachFetched(row -> totals.get(row, KEPT_UNTIL) <= endingBy, totals::delete);
  }

  void report(Reports reports) {
    found.forEach((kind, evidence) -> reports.add(kind, stage, () -> evidence));
  }
}
