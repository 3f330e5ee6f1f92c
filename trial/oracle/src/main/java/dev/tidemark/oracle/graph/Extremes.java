package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.spec.stages.WindowProjection;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Each key's minima and maxima over a whole trial, for a window that shows nothing else. A job may
 * rightly keep from such a window the records that others outrank. Windows are forgotten as they
 * close, so only a record that beats all of its key's is known to have mattered.
 */
final class Extremes {
  private final int[] key;
  private final Folds folds;

  /** Each key, and then its totals. */
  private final KeyedRows byKey;

  private Extremes(int[] key, Folds folds, Spill spill) {
    byKey = new KeyedRows(1, 1 + folds.width(), spill);
    this.key = key;
    this.folds = folds;
  }

  /** Null unless the stage is such a window. */
  static @Nullable Extremes of(StageCode code, Spill spill) {
    return code.formulas() instanceof WindowProjection formulas && formulas.onlyExtremes()
        ? new Extremes(
            code.key() == null ? new int[0] : code.key(),
            new Folds(formulas, new BoundaryWatch()),
            spill)
        : null;
  }

  void arrived(TrueRecord record) {
    long[] values = record.values();
    if (values != null) {
      long[] own = folds.of(values, 0);
      int row = byKey.findOrInsert(Keys.of(values, key));
      folds.merge(byKey.edit(row), byKey.start(row) + 1, own, 0);
    }
  }

  boolean mayOutrank(TrueRecord missing) {
    long[] values = missing.values();
    if (values == null) {
      return true;
    }
    int row = byKey.find(Keys.of(values, key));
    if (row == KeyedRows.NONE) {
      return false;
    }
    int at = byKey.start(row) + 1;
    long[] without = Arrays.copyOfRange(byKey.read(row), at, at + folds.width());
    long[] with = without.clone();
    folds.merge(with, 0, folds.of(values, 0), 0);
    // The first total is the count.
    return Arrays.equals(with, 1, with.length, without, 1, without.length);
  }
}
