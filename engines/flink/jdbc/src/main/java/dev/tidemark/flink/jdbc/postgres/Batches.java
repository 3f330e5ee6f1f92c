package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.bind.RunningTask;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives each execution the lineage of the record that it was bound from. A driver keeps a batch to
 * itself, and then sends its rows in order, in one request or in several.
 */
final class Batches {
  private final IdentityHashMap<Object, Queue<Long>> waiting = new IdentityHashMap<>();
  private Queue<Long> underWay = new ArrayDeque<>();

  /** A row's text may have several statements. The next row begins when the first comes again. */
  private @Nullable Statement first;

  private long lineage;

  void add(Object statement, RunningTask task) {
    waiting.computeIfAbsent(statement, none -> new ArrayDeque<>()).add(task.lineageOfRow());
    task.heldRows().made();
  }

  /** A driver empties its batch whether or not it arrives. */
  Queue<Long> take(Object statement, RunningTask task) {
    Queue<Long> rows = waiting.isEmpty() ? null : waiting.remove(statement);
    rows = rows == null ? new ArrayDeque<>() : rows;
    rows.forEach(row -> task.heldRows().written());
    return rows;
  }

  /**
   * @param rows none for a statement that is executed by itself
   */
  void begin(Queue<Long> rows) {
    underWay = rows;
    first = null;
  }

  @SuppressWarnings("ReferenceEquality") // There is one for each text.
  long lineageOf(Statement statement, RunningTask task) {
    if (statement.verb() != Sql.Verb.WRITE) {
      return 0;
    }
    if (first == null || first == statement || (!underWay.isEmpty() && !first.sql().has("$"))) {
      first = statement;
      lineage = underWay.isEmpty() ? task.lineageOfRow() : underWay.remove();
    }
    return lineage;
  }
}
