package dev.tidemark.workload.code;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Copies an instance of a model, field by field, with all that it holds. The two share only what
 * cannot change. It gives up at anything that is more than data, such as a thread or a file.
 */
final class StateCopy {
  /** Some 100 MB. */
  private static final int MOST_OBJECTS = 1 << 21;

  private static final int MOST_NESTED_RECORDS = 100;

  /** An {@code IdentityHashMap} would draw each object's hash from the trial's seed. */
  private static final Hash.Strategy<Object> BY_IDENTITY =
      new Hash.Strategy<>() {
        @Override
        public int hashCode(@Nullable Object object) {
          return System.identityHashCode(object);
        }

        @Override
        public boolean equals(@Nullable Object one, @Nullable Object other) {
          return one == other;
        }
      };

  private final Map<Object, Object> copies = new Object2ObjectOpenCustomHashMap<>(BY_IDENTITY);

  /** Each original whose copy is still empty, and then that copy. */
  private final Deque<Object> unfilled = new ArrayDeque<>();

  private final List<Object> tables = new ArrayList<>();

  private StateCopy() {}

  /** Null if it cannot be copied. */
  static @Nullable Object of(Object model) {
    StateCopy run = new StateCopy();
    try {
      Object copy = run.copyOf(model, 0);
      while (!run.unfilled.isEmpty()) {
        Object empty = run.unfilled.removeLast();
        run.fill(run.unfilled.removeLast(), empty);
      }
      return run.tables.stream().allMatch(StateCopy::findsItsKeys) ? copy : null;
    } catch (ReflectiveOperationException | RuntimeException | LinkageError moreThanData) {
      return null;
    }
  }

  /** It does not if they are hashed by identity. */
  private static boolean findsItsKeys(Object table) {
    Collection<?> keys = table instanceof Map<?, ?> map ? map.keySet() : (Set<?>) table;
    for (Object key : keys) {
      if (!keys.contains(key)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Object copyOf(@Nullable Object original, int depth)
      throws ReflectiveOperationException {
    if (original == null) {
      return null;
    }
    StateClass type = StateClass.of(original);
    if (type.cannotChange(original)) {
      return original;
    }
    Object copy = copies.get(original);
    if (copy != null) {
      return copy;
    }
    if (copies.size() >= MOST_OBJECTS || depth > MOST_NESTED_RECORDS) {
      throw new InstantiationException("it is too large");
    }
    if (original instanceof Record) {
      copy = copyOfRecord(original, type, depth);
    } else {
      copy = type.emptyLike(original);
      unfilled.add(original);
      unfilled.add(copy);
    }
    copies.put(original, copy);
    if (type.isTable) {
      tables.add(copy);
    }
    return copy;
  }

  /** Only its constructor can set its fields. That must keep its parts, which are still empty. */
  @SuppressWarnings("ReferenceEquality")
  private Object copyOfRecord(Object original, StateClass type, int depth)
      throws ReflectiveOperationException {
    @Nullable Object[] parts = new Object[type.fields.length];
    for (int place = 0; place < parts.length; place++) {
      parts[place] = copyOf(type.fields[place].get(original), depth + 1);
    }
    Object copy = type.newRecord(parts);
    for (int place = 0; place < parts.length; place++) {
      Field field = type.fields[place];
      Object kept = field.get(copy);
      if (field.getType().isPrimitive() ? !kept.equals(parts[place]) : kept != parts[place]) {
        throw new InstantiationException("its constructor changes " + field);
      }
    }
    return copy;
  }

  @SuppressWarnings("SuspiciousSystemArraycopy")
  private void fill(Object original, Object copy) throws ReflectiveOperationException {
    if (original instanceof Object[] items) {
      for (int place = 0; place < items.length; place++) {
        ((@Nullable Object[]) copy)[place] = copyOf(items[place], 0);
      }
    } else if (original.getClass().isArray()) {
      System.arraycopy(original, 0, copy, 0, Array.getLength(original));
    } else {
      for (Field field : StateClass.of(original).fields) {
        Object value = field.get(original);
        field.set(copy, field.getType().isPrimitive() ? value : copyOf(value, 0));
      }
    }
  }
}
