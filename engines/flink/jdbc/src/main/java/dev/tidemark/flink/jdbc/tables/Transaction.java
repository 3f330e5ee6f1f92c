package dev.tidemark.flink.jdbc.tables;

import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.List;

/**
 * A database's transaction, under the same name in the store. An open one ends with its process. A
 * prepared one outlives it.
 *
 * <pre>
 *   open ──▶ prepared ──▶ committed
 *     └─────────┴───────▶ rolled back
 * </pre>
 */
public final class Transaction {
  public final String name;
  public final TaskHost owner;
  public final List<Change> changes = new ArrayList<>();
  boolean prepared;

  Transaction(String name, TaskHost owner) {
    this.name = name;
    this.owner = owner;
  }

  /** Whether the server has noticed its process's end by the time of this task's statement. */
  public boolean isOutlivedBy(TaskHost task) {
    return !prepared && owner.rolledBack() && !task.rolledBack();
  }
}
