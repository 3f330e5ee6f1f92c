package dev.tidemark.determinism;

import java.lang.reflect.Field;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Holds the static fields that look lazily set to what tasks are seen to do with them. A lazy field
 * is assigned seldom, and any task that reads it would set it, were it alone on its task manager.
 */
final class LazyStatics {
  private static final int MOST_WRITES = 16;

  private static final class Traffic {
    final Field field;
    final Map<Integer, Set<String>> readingMethodsByTask = new HashMap<>();
    long writes;

    Traffic(Field field) {
      this.field = field;
    }
  }

  /** By {@code package.Class.field}. */
  private final Map<String, Traffic> all = new HashMap<>();

  private final Map<String, Traffic> beganNull = new HashMap<>();

  void watch(String name, Field field, boolean isNull) {
    Traffic traffic = new Traffic(field);
    all.put(name, traffic);
    beganNull.compute(name, (any, former) -> isNull ? traffic : null);
  }

  void written(String name) {
    Traffic traffic = all.get(name);
    if (traffic != null) {
      traffic.writes++;
    }
  }

  void read(String name, int task, String method) {
    Traffic traffic = beganNull.get(name);
    if (traffic != null) {
      traffic.readingMethodsByTask.computeIfAbsent(task, any -> new HashSet<>()).add(method);
    }
  }

  /** Gives each field that is not lazy after all, and why. */
  void judge(BiConsumer<Field, String> found) {
    for (Traffic traffic : all.values()) {
      if (traffic.writes > MOST_WRITES && FieldUses.of(traffic.field).readsBackItsArgument()) {
        found.accept(
            traffic.field, "is assigned by tasks again and again, and read back with no lock");
      } else if (traffic.writes > 0
          && traffic.readingMethodsByTask.size() > 1
          && onlySomeWouldSet(traffic)) {
        found.accept(
            traffic.field, "is set by one task, and read by another that would never set it");
      }
    }
  }

  private static boolean onlySomeWouldSet(Traffic traffic) {
    Set<Set<String>> habits = new HashSet<>(traffic.readingMethodsByTask.values());
    if (habits.size() == 1) {
      return false;
    }
    FieldUses uses = FieldUses.of(traffic.field);
    Set<String> setters =
        habits.stream()
            .flatMap(Set::stream)
            .distinct()
            .filter(uses::maySetIn)
            .collect(Collectors.toSet());
    return !setters.isEmpty()
        && habits.stream().anyMatch(methods -> Collections.disjoint(methods, setters));
  }
}
