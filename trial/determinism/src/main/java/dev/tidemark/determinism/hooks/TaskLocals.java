package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each task its own values of the pipeline's thread-locals. On a cluster each has a thread of
 * its own, and here all take turns on one.
 */
public final class TaskLocals {
  private static final long NO_TASK = -1;

  /** The hooks stand for {@code ThreadLocal}'s own methods, and so cannot serve an override. */
  private static final ClassValue<Boolean> IS_PLAIN =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return type.getMethod("get").getDeclaringClass() == ThreadLocal.class
                && type.getMethod("set", Object.class).getDeclaringClass() == ThreadLocal.class;
          } catch (NoSuchMethodException e) {
            throw new LinkageError(type + " is no ThreadLocal", e);
          }
        }
      };

  private static final Map<Long, Map<ByIdentity, @Nullable Object>> BY_TASK = new HashMap<>();
  private static long task = NO_TASK;

  /** What the task got last. Formats ask for the same buffer or cache for each record. */
  private static @Nullable ThreadLocal<?> recent;

  private static @Nullable Object recentValue;

  private TaskLocals() {}

  public static void reset() {
    BY_TASK.clear();
    recentValue = null;
    leave();
  }

  /** A restarted task has a new thread, and so needs a new number. */
  public static void enter(long thread) {
    task = thread;
    recent = null;
  }

  public static void leave() {
    enter(NO_TASK);
  }

  /** Whether each task has its own value of it. */
  public static boolean isSeparate(ThreadLocal<?> local) {
    Control.suspend();
    try {
      return IS_PLAIN.get(local.getClass());
    } finally {
      Control.resume();
    }
  }

  private static @Nullable Map<ByIdentity, @Nullable Object> values(ThreadLocal<?> local) {
    return task == NO_TASK || Control.trial() == null || !isSeparate(local)
        ? null
        : BY_TASK.computeIfAbsent(task, any -> new HashMap<>());
  }

  public static @Nullable Object get(ThreadLocal<?> local) {
    return local == recent && Control.trial() != null ? recentValue : lookUp(local);
  }

  private static @Nullable Object lookUp(ThreadLocal<?> local) {
    Map<ByIdentity, @Nullable Object> values = values(local);
    if (values == null) {
      return local.get();
    }
    ByIdentity key = new ByIdentity(local);
    Object value = values.get(key);
    if (value == null && !values.containsKey(key)) {
      local.remove();
      value = local.get();
      local.remove();
      values.put(key, value);
    }
    recent = local;
    recentValue = value;
    return value;
  }

  public static void set(ThreadLocal<@Nullable Object> local, @Nullable Object value) {
    Map<ByIdentity, @Nullable Object> values = values(local);
    if (values == null) {
      local.set(value);
    } else {
      recent = null;
      values.put(new ByIdentity(local), value);
    }
  }

  public static void remove(ThreadLocal<?> local) {
    Map<ByIdentity, @Nullable Object> values = values(local);
    if (values == null) {
      local.remove();
    } else {
      recent = null;
      values.remove(new ByIdentity(local));
    }
  }

  public static @Nullable Object get(InheritableThreadLocal<?> local) {
    return get((ThreadLocal<?>) local);
  }

  public static void set(InheritableThreadLocal<@Nullable Object> local, @Nullable Object value) {
    set((ThreadLocal<@Nullable Object>) local, value);
  }

  public static void remove(InheritableThreadLocal<?> local) {
    remove((ThreadLocal<?>) local);
  }
}
