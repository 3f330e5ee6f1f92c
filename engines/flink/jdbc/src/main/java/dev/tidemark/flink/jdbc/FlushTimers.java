package dev.tidemark.flink.jdbc;

import dev.tidemark.sim.spi.EngineFailure;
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
 */
final class FlushTimers {
  private static final String CONNECTOR = "org.apache.flink.connector.jdbc.";

  private FlushTimers() {}

  /** Any three seeds in a row take both extremes, out of step with the host's turns of four. */
  static boolean flushEachRecord(long seed) {
    return ((seed + (seed >> 2)) & 1) == 0;
  }

  static void replace(Object sink, boolean eachRecord) {
    try {
      visit(sink, eachRecord, Collections.newSetFromMap(new IdentityHashMap<>()));
    } catch (ReflectiveOperationException e) {
      throw new EngineFailure("This release of Flink's JDBC connector is not hosted.", e);
    }
  }

  private static void visit(@Nullable Object part, boolean eachRecord, Set<Object> seen)
      throws ReflectiveOperationException {
    if (part == null || !isOfConnector(part.getClass()) || !seen.add(part)) {
      return;
    }
    if (part.getClass().getSimpleName().equals("JdbcExecutionOptions")) {
      if (eachRecord) {
        open(part.getClass().getDeclaredField("batchSize")).setInt(part, 1);
      }
      open(part.getClass().getDeclaredField("batchIntervalMs")).setLong(part, 0);
      return;
    }
    for (Class<?> type = part.getClass(); isOfConnector(type); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          visit(open(field).get(part), eachRecord, seen);
        }
      }
    }
  }

  private static boolean isOfConnector(Class<?> type) {
    return type.getName().startsWith(CONNECTOR);
  }

  private static Field open(Field field) {
    field.setAccessible(true);
    return field;
  }
}
