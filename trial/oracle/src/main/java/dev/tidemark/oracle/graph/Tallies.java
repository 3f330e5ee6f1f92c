package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.TrueRecord.Suspect;
import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.spec.stages.WindowProjection;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A <em>tally</em> is what some records of a window add up to. Each method is given one, as {@link
 * #width} cells of a page that is pinned.
 */
final class Tallies {
  /** The same for each firing of one window. */
  static final int ID = 0;

  /** The sum over every record that was added, as the job's window has it. */
  static final int LINEAGE = 1;

  /** How many records have unknown values. */
  static final int UNKNOWN = 2;

  /** The totals with each record counted, also one that an update has replaced. */
  static final int ADDED = 3;

  final int width;
  final Folds folds;
  private final int newestAt;
  private final boolean hasFields;
  private final boolean replacesUpdates;
  private final Wiring wiring;

  /** Null unless formulas read records that can be updated. */
  private final @Nullable NewestTotals newest;

  /** By id. Only a second execution has any. */
  private final Long2ObjectOpenHashMap<Suspect> suspects = new Long2ObjectOpenHashMap<>();

  private long places;

  // The record that was added last, and its own totals. A sliding window adds it several times.
  private @Nullable TrueRecord last;
  private long[] ofLast = LongArrays.EMPTY_ARRAY;

  Tallies(StageCode code, Wiring wiring) {
    this.wiring = wiring;
    Stage stage = code.stage();
    folds =
        new Folds(
            (WindowProjection) Objects.requireNonNull(code.formulas()), wiring.values.watch());
    hasFields = code.incoming().size() > 0;
    replacesUpdates =
        Objects.requireNonNull(stage.window()).updates() == Stage.Updates.REPLACE
            && stage.from().stream().anyMatch(wiring.graph::hasUpdates);
    newest =
        replacesUpdates && !stage.fields().isEmpty() ? new NewestTotals(folds, wiring.spill) : null;
    newestAt = ADDED + folds.width();
    width = newestAt + (newest == null ? 0 : newest.width);
  }

  boolean replacesUpdates() {
    return replacesUpdates;
  }

  /** Makes it the tally of no record, with an id of its own. */
  void begin(long[] cells, int at) {
    Arrays.fill(cells, at, at + width, 0);
    cells[at + ID] = wiring.nextId();
  }

  void add(long[] cells, int at, TrueRecord record) {
    cells[at + LINEAGE] += record.lineage();
    suspect(cells[at + ID], record.suspect());
    // A stream with no fields is known well enough to be counted.
    long[] known = hasFields ? record.values() : LongArrays.EMPTY_ARRAY;
    if (known == null) {
      cells[at + UNKNOWN]++;
      return;
    }
    long[] own = totalsOf(record, known);
    folds.merge(cells, at + ADDED, own, 0);
    if (newest != null) {
      Total total = record.total();
      long id = cells[at + ID];
      long window = total == null || !total.window().hasOneRow() ? wiring.nextId() : total.id();
      long merged =
          total == null ? places : newest.takeOut(cells, at + newestAt, id, total.replaces());
      int part = newest.partOf(cells, at + newestAt, id, window);
      newest.put(
          cells,
          at + newestAt,
          part,
          own,
          total == null ? 0 : total.update(),
          Math.min(places, merged));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private long[] totalsOf(TrueRecord record, long[] values) {
    if (record != last) {
      ofLast = folds.of(values, ++places);
      last = record;
    }
    return ofLast;
  }

  /** Takes in another, which is forgotten. */
  void absorb(long[] cells, int at, long[] others, int from) {
    cells[at + LINEAGE] += others[from + LINEAGE];
    cells[at + UNKNOWN] += others[from + UNKNOWN];
    folds.merge(cells, at + ADDED, others, from + ADDED);
    suspect(cells[at + ID], suspectOf(others, from));
    if (newest != null) {
      newest.putAll(cells, at + newestAt, cells[at + ID], others, from + newestAt);
    }
    forget(others, from);
  }

  private void suspect(long id, @Nullable Suspect suspect) {
    if (suspect != null) {
      suspects.putIfAbsent(id, suspect);
    }
  }

  /** The first among its records. */
  @Nullable Suspect suspectOf(long[] cells, int at) {
    return suspects.get(cells[at + ID]);
  }

  /** Where the totals begin in which each earlier window counts with its newest. */
  int totalsAt(long[] cells, int at) {
    return newest == null ? at + ADDED : newest.totalsAt(cells, at + newestAt);
  }

  void forget(long[] cells, int at) {
    suspects.remove(cells[at + ID]);
    if (newest != null) {
      newest.forget(cells, at + newestAt);
    }
  }
}
