package dev.tidemark.oracle.graph;

import dev.tidemark.spec.expression.BoundaryWatch;
import dev.tidemark.spec.stages.StageCode;
import dev.tidemark.spec.stages.WindowProjection;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
  private final Long2ObjectOpenHashMap<long[]> byKey = new Long2ObjectOpenHashMap<>();

  private Extremes(int[] key, Folds folds) {
    this.key = key;
    this.folds = folds;
  }

  /** Null unless the stage is such a window. */
  static @Nullable Extremes of(StageCode code) {
    return code.formulas() instanceof WindowProjection formulas && formulas.onlyExtremes()
        ? new Extremes(
            code.key() == null ? new int[0] : code.key(), new Folds(formulas, new BoundaryWatch()))
        : null;
  }

  void arrived(TrueRecord record) {
    long[] values = record.values();
    if (values != null) {
      long[] totals = byKey.computeIfAbsent(Keys.of(values, key), first -> new long[folds.width()]);
      folds.merge(totals, folds.of(values, 0));
    }
  }

  boolean mayOutrank(TrueRecord missing) {
    long[] values = missing.values();
    if (values == null) {
      return true;
    }
    long[] without = byKey.get(Keys.of(values, key));
    if (without == null) {
      return false;
    }
    long[] with = without.clone();
    folds.merge(with, folds.of(values, 0));
    // The first total is the count.
    return Arrays.equals(with, 1, with.length, without, 1, without.length);
  }
}
