package dev.tidemark.flink.jdbc;

import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.verdict.Shortcuts;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Flink's JDBC sinks flush their batch from a thread of their own, which a task in a trial cannot
 * have. By that timer, or by filling up, a batch may end after any record or after none. So seeds
 * take the two extremes: a batch of one, or no timer.
 *
 * <p>A batch of one is a round trip for each row. So a long execution goes back to the job's own
 * batches, unless some check needs to know the record that caused each row.
 */
final class FlushTimers {
  /** How many records of an execution are flushed one by one, at the least. */
  static final int SINGLE_RECORDS = 16_384;

  /** In each period, the seed that never goes back. It neither copies state nor lacks shortcuts. */
  private static final int SINGLE_THROUGHOUT = 10;

  private static final String CONNECTOR = "org.apache.flink.connector.jdbc.";
  private static final String SIZE = "batchSize";
  private static final String INTERVAL = "batchIntervalMs";

  private interface Visitor {
    void options(Object options) throws ReflectiveOperationException;
  }

  private final boolean eachRecord;
  private final boolean mayGoBack;
  private final Set<Object> wentBack = Collections.newSetFromMap(new IdentityHashMap<>());
  private long records;

  FlushTimers(long seed, Contract.Basis basis) {
    // Any three seeds in a row take both extremes, out of step with the host's turns of four.
    eachRecord = ((seed + (seed >> 2)) & 1) == 0;
    // The other contracts follow a row's lineage, which the connector's batches lose.
    mayGoBack =
        eachRecord
            && (basis == Contract.Basis.MODEL || basis == Contract.Basis.FAULT_FREE)
            && Math.floorMod(seed, Shortcuts.PERIOD) != SINGLE_THROUGHOUT;
  }

  /**
   * The connector ignores the interval of a batch of one. So that field takes the job's own size to
   * the tasks' copies of the sink, as its complement, which no job's interval is.
   */
  void replaceIn(Object sink) {
    forEachOptions(
        sink,
        options -> {
          if (!eachRecord) {
            field(options, INTERVAL).setLong(options, 0);
          } else if (field(options, INTERVAL).getLong(options) >= 0) {
            set(options, 1, ~Math.max(0, field(options, SIZE).getInt(options)));
          }
        });
  }

  /**
   * A task is about to give a record to its copy of the connector's output format.
   *
   * @param hasDeleted whether the job has deleted a row. Only batches of one show whether the same
   *     record writes it again
   */
  void beforeRecord(Object format, boolean hasDeleted) {
    if (mayGoBack
        && ++records > SINGLE_RECORDS
        && !(hasDeleted && wentBack.isEmpty())
        && wentBack.add(format)) {
      forEachOptions(
          format,
          options -> {
            long interval = field(options, INTERVAL).getLong(options);
            if (interval < 0) {
              set(options, (int) ~interval, 0);
            }
          });
    }
  }

  private static void set(Object options, int size, long interval)
      throws ReflectiveOperationException {
    field(options, SIZE).setInt(options, size);
    field(options, INTERVAL).setLong(options, interval);
  }

  private static void forEachOptions(Object whole, Visitor visitor) {
    try {
      visit(whole, visitor, Collections.newSetFromMap(new IdentityHashMap<>()));
    } catch (ReflectiveOperationException e) {
      throw new EngineFailure("This release of Flink's JDBC connector is not hosted.", e);
    }
  }

  private static void visit(@Nullable Object part, Visitor visitor, Set<Object> seen)
      throws ReflectiveOperationException {
    if (part == null || !isOfConnector(part.getClass()) || !seen.add(part)) {
      return;
    }
    if (part.getClass().getSimpleName().equals("JdbcExecutionOptions")) {
      visitor.options(part);
      return;
    }
    for (Class<?> type = part.getClass(); isOfConnector(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          visit(open(field).get(part), visitor, seen);
        }
      }
    }
  }

  private static boolean isOfConnector(Class<?> type) {
    return type.getName().startsWith(CONNECTOR);
  }

  private static Field field(Object options, String name) throws NoSuchFieldException {
    return open(options.getClass().getDeclaredField(name));
  }

  private static Field open(Field field) {
    field.setAccessible(true);
    return field;
  }
}
