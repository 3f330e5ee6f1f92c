package dev.tidemark.determinism.statics;

import dev.tidemark.determinism.hooks.ByIdentity;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@linkplain SafeTypes#hasSetters safe object with setters} reaches, as it was when a
 * task first touched it. It knows no setter: any change counts, unless it is in one of the
 * {@linkplain Caches caches} that the library fills by itself.
 */
final class Snapshot {
  private final Object root;
  private final Predicate<Class<?>> isOwn;
  private final Deque<Object> unvisited = new ArrayDeque<>();
  private final Set<Class<?>> classes = new HashSet<>();

  /** For each field and each array that can change, whether it is still as it was. */
  private final List<BooleanSupplier> parts = new ArrayList<>();

  private boolean hasChanged;

  Snapshot(Object root, Predicate<Class<?>> isOwn) {
    this.root = root;
    this.isOwn = isOwn;
    reach(root);
    Set<ByIdentity> seen = new HashSet<>();
    while (!unvisited.isEmpty()) {
      Object next = unvisited.pop();
      if (seen.add(new ByIdentity(next))) {
        visit(next);
      }
    }
  }

  Class<?> type() {
    return root.getClass();
  }

  /** Whether it has an object of the named class or interface. */
  boolean reaches(String typeName) {
    return classes.stream().anyMatch(type -> SafeTypes.namesOf(type).contains(typeName));
  }

  /** Whether anything differs now, or did at an earlier call. */
  boolean hasChanged() {
    hasChanged = hasChanged || !parts.stream().allMatch(BooleanSupplier::getAsBoolean);
    return hasChanged;
  }

  private void reach(@Nullable Object value) {
    if (value != null && !Caches.is(value.getClass()) && !Fields.isSingleton(value.getClass())) {
      unvisited.push(value);
    }
  }

  private void visit(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      visitArray(value);
    } else if (type == ConcurrentLinkedQueue.class) {
      // Reading such a queue moves its links, so only its elements are compared.
      Queue<?> queue = (Queue<?>) value;
      Object[] before = queue.toArray();
      parts.add(() -> areSame(queue.toArray(), before));
      Arrays.stream(before).forEach(this::reach);
    } else if (Containers.isOfLibrary(type)) {
      for (Field field : Fields.ofInstances(type)) {
        Containers.storedIn(field.getType(), Fields.valueOf(field, value)).forEach(this::reach);
      }
    } else if (!SafeTypes.isMessage(type)) {
      boolean isFixed = SafeTypes.has(type) && !SafeTypes.hasSetters(type);
      for (Field field : Fields.ofInstances(type)) {
        if (isOwn.test(field.getDeclaringClass())
            || (!isFixed && !Caches.is(field) && Fields.isReadable(field))) {
          visitField(field, value);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A setter puts in another object, perhaps an equal one.
  private void visitField(Field field, Object owner) {
    classes.add(owner.getClass());
    Object held = Fields.read(field, owner);
    if (field.getType().isPrimitive()) {
      if (!Modifier.isFinal(field.getModifiers())) {
        parts.add(() -> Objects.equals(Fields.read(field, owner), held));
      }
      return;
    }
    if (!Modifier.isFinal(field.getModifiers())) {
      parts.add(() -> Fields.read(field, owner) == held);
    }
    reach(held);
  }

  private void visitArray(Object array) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    if (array instanceof Object[] now && copy instanceof Object[] before) {
      parts.add(() -> areSame(now, before));
      Arrays.stream(now).forEach(this::reach);
    } else {
      parts.add(() -> Objects.deepEquals(array, copy));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean areSame(Object[] now, Object[] before) {
    return now.length == before.length
        && IntStream.range(0, now.length).allMatch(at -> now[at] == before[at]);
  }
}
