package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Spill;

/** A job may combine a window's totals into one row: a later one that is written stands for all. */
final class WrittenUpdates {
  /** By a window's id, its newest firing that has a row. Only windows with updates are here. */
  private final KeyedRows newest;

  WrittenUpdates(Spill spill) {
    newest = new KeyedRows(1, 2, spill);
  }

  void written(Total total) {
    if (!isWhole(total)) {
      return;
    }
    if (total.update() > 0) {
      raise(total.id(), total);
    }
    for (long merged : total.replaces()) {
      raise(merged, total);
    }
  }

  private void raise(long window, Total total) {
    int row = newest.findOrInsert(window);
    newest.set(row, 1, Math.max(newest.get(row, 1), total.firing()));
  }

  boolean supersede(Total total) {
    int row = newest.find(total.id());
    return isWhole(total) && row != KeyedRows.NONE && newest.get(row, 1) > total.firing();
  }

  private static boolean isWhole(Total total) {
    return total.window().accumulates() && total.window().firings.hasOneRecord(total.firing());
  }
}
