package dev.tidemark.flink.internals;

import static java.lang.invoke.MethodType.methodType;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.sim.spi.EngineFailure;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Composes the copy of one class from method handles. The JVM compiles a handle that is called
 * often into straight code, with the constructor and each field's place in it as constants.
 */
final class CopyCode {
  /** A field whose value is taken over as it is, or else goes through a copier. */
  record Part(Field field, boolean shared) {}

  private static final ClassValue<Map<String, MethodHandle>> BY_PARTS =
      new ClassValue<>() {
        @Override
        protected Map<String, MethodHandle> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private CopyCode() {}

  /** The handle takes the original and a {@code Copier[]} with one for each part. */
  static MethodHandle of(Constructor<?> constructor, List<Part> parts) {
    // Only the first trial composes it, so that must leave no mark on the trial.
    return Sandbox.exempt(
        () ->
            BY_PARTS
                .get(constructor.getDeclaringClass())
                .computeIfAbsent(parts.toString(), unused -> compose(constructor, parts)));
  }

  private static MethodHandle compose(Constructor<?> constructor, List<Part> parts) {
    Class<?> type = constructor.getDeclaringClass();
    try {
      List<MethodHandle> steps = new ArrayList<>();
      for (Part part : parts) {
        steps.add(step(type, part, steps.size()));
      }
      MethodHandle result =
          MethodHandles.dropArguments(MethodHandles.identity(type), 1, type, Copier[].class);
      MethodHandle filled =
          steps.isEmpty() ? result : MethodHandles.foldArguments(result, inTurn(steps));
      return MethodHandles.foldArguments(
              filled, MethodHandles.lookup().unreflectConstructor(constructor))
          .asType(methodType(Object.class, Object.class, Copier[].class));
    } catch (ReflectiveOperationException e) {
      throw new EngineFailure("The fields of " + type.getName() + " cannot be copied.", e);
    }
  }

  /** It takes the copy, the original and the copiers. */
  private static MethodHandle step(Class<?> type, Part part, int place)
      throws ReflectiveOperationException {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    part.field.setAccessible(true);
    Class<?> value = part.field.getType();
    MethodHandle get = lookup.unreflectGetter(part.field).asType(methodType(value, type));
    MethodHandle set =
        lookup.unreflectSetter(part.field).asType(methodType(void.class, type, value));
    if (part.shared) {
      return MethodHandles.dropArguments(
          MethodHandles.filterArguments(set, 1, get), 2, Copier[].class);
    }
    MethodHandle copy =
        lookup.findStatic(
            CopyCode.class,
            "copy",
            methodType(Object.class, Object.class, Copier[].class, int.class));
    MethodHandle ofThisField =
        MethodHandles.insertArguments(copy, 2, place)
            .asType(methodType(value, value, Copier[].class));
    return MethodHandles.collectArguments(
        set, 1, MethodHandles.filterArguments(ofThisField, 0, get));
  }

  @SuppressWarnings("UnusedMethod") // A handle calls it.
  private static @Nullable Object copy(@Nullable Object value, Copier[] copiers, int place) {
    return value == null ? null : copiers[place].copy(value);
  }

  /** As a balanced tree, since the compiler inlines only so deep. */
  private static MethodHandle inTurn(List<MethodHandle> steps) {
    int half = steps.size() / 2;
    return half == 0
        ? steps.get(0)
        : MethodHandles.foldArguments(
            inTurn(steps.subList(half, steps.size())), inTurn(steps.subList(0, half)));
  }
}
