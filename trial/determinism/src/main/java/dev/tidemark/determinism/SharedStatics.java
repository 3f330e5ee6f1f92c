package dev.tidemark.determinism;

import dev.tidemark.determinism.hooks.FieldWrites;
import dev.tidemark.determinism.hooks.TaskLocals;
import dev.tidemark.determinism.runtime.Control;
import java.lang.reflect.Field;
import java.text.DateFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds the static fields of the job's own classes through which its tasks may affect each other.
 * It compares each field when tasks begin with the field when the process ends, so records pay
 * nothing. It looks one level into a JDK container or an object of the job's own, and leaves the
 * rest to {@link SharedWrites}.
 */
final class SharedStatics {
  /** A static field, or a field of the object in one. */
  private record Place(String name, Field field, @Nullable Object owner) {}

  private record Reading(Place place, @Nullable Object value, long contents) {}

  private static final String ASSIGNED = "is assigned by a task";

  private static final int NO_TASK = -1;

  private final OwnCode own;
  private final List<Reading> watched = new ArrayList<>();
  private final NavigableMap<String, String> found = new TreeMap<>();
  private final NavigableMap<String, String> foundDeeper = new TreeMap<>();

  /** By {@code package.Class.field}, the static fields that no task was yet seen to change. */
  private final Map<String, Reading> unassigned = new HashMap<>();

  private SharedWrites writes;
  private LazyStatics lazy = new LazyStatics();
  private LoadedTables tables = new LoadedTables();
  private boolean tasksRun;
  private int runningTask = NO_TASK;

  SharedStatics(OwnCode own) {
    this.own = own;
    writes = new SharedWrites(own, foundDeeper::putIfAbsent);
  }

  void initialised(Class<?> type) {
    if (own.isOwn(type.getName()) && Control.trial() != null) {
      Sandbox.runExempt(() -> ObjectGraph.fieldsOf(type, true).forEach(this::watch));
    }
  }

  static String nameOf(Field field) {
    return field.getDeclaringClass().getName().replaceFirst(".*[.]", "") + "." + field.getName();
  }

  private void watch(Field field) {
    writes.watch(field);
    String name = nameOf(field);
    Reading reading = read(new Place(name, field, null));
    watched.add(reading);
    expectUnchanged(reading);
    Object value = reading.value;
    if (value != null && own.isOwn(value.getClass()) && !JdkObjects.isJdk(value.getClass())) {
      for (Field inner : ObjectGraph.fieldsOf(value.getClass(), false)) {
        watched.add(read(new Place(name + "." + inner.getName(), inner, value)));
      }
    }
  }

  private void expectUnchanged(Reading reading) {
    Field field = reading.place.field;
    if (reading.place.owner == null) {
      String name = field.getDeclaringClass().getName() + "." + field.getName();
      unassigned.put(name, reading);
      lazy.watch(name, field, reading.value == null);
      tables.watch(name, field);
    }
  }

  void beforeRead(String field, String method) {
    if (runningTask != NO_TASK) {
      lazy.read(field, runningTask, method);
      tables.read(field, runningTask, method);
    }
  }

  /** A value that a task assigns and takes back within one step shows at the second write. */
  void beforeWrite(String field) {
    if (runningTask != NO_TASK) {
      lazy.written(field);
      tables.written(field);
    }
    Reading before = tasksRun ? unassigned.get(field) : null;
    if (before != null) {
      Sandbox.runExempt(
          () -> {
            if (isAssigned(before, read(before.place))) {
              unassigned.remove(field);
              FieldUses uses = FieldUses.of(before.place.field);
              if (!uses.setsOnDemand() && !uses.allLock(null)) {
                found.putIfAbsent(before.place.name, ASSIGNED);
              }
            }
          });
    }
  }

  @SuppressWarnings("ReferenceEquality") // The job's equals must not run here.
  private static boolean isAssigned(Reading before, Reading now) {
    return now.place.field.getType().isPrimitive()
        ? !Objects.equals(now.value, before.value)
        : now.value != before.value;
  }

  /** What the main method has changed is no task's doing. */
  void taskRuns(int task, int attempt) {
    if (!tasksRun) {
      tasksRun = true;
      Sandbox.runExempt(() -> watched.replaceAll(before -> read(before.place)));
      watched.forEach(this::expectUnchanged);
    }
    runningTask = task;
    tables.turnBegins(attempt);
    writes.turnBegins(task);
  }

  void taskPauses() {
    runningTask = NO_TASK;
    tables.turnEnds();
    writes.turnEnds();
  }

  void processEnds() {
    compare();
    writes = new SharedWrites(own, foundDeeper::putIfAbsent);
    lazy = new LazyStatics();
    tables = new LoadedTables();
    watched.clear();
    unassigned.clear();
    FieldWrites.onObject(null);
    tasksRun = false;
  }

  /** By each field's name, what is wrong with it. */
  NavigableMap<String, String> found() {
    compare();
    NavigableMap<String, String> all = new TreeMap<>(foundDeeper);
    all.putAll(found);
    return all;
  }

  private void compare() {
    for (Reading before : tasksRun ? watched : List.<Reading>of()) {
      objection(before, read(before.place))
          .filter(why -> !tables.has(before.place.field))
          .ifPresent(why -> found.putIfAbsent(before.place.name, why));
    }
    lazy.judge(
        (field, why) -> {
          if (!tables.has(field)) {
            found.putIfAbsent(nameOf(field), why);
          }
        });
  }

  private static Optional<String> objection(Reading before, Reading now) {
    Field field = now.place.field;
    Object value = now.value;
    boolean changed = now.contents != before.contents;
    if (value != null
        && JdkSafety.isNotThreadSafe(value)
        && (changed || !(value instanceof DateFormat))) {
      return unless(
          FieldUses.of(field).allLock(value),
          "holds a " + value.getClass().getSimpleName() + ", which is not thread-safe");
    }
    if (value instanceof ThreadLocal<?> local && isOfItsOwnKind(field, local)) {
      return Optional.of("is a ThreadLocal of a class of its own, which a trial's tasks share");
    }
    if (isAssigned(before, now)) {
      return unless(FieldUses.of(field).setsOnDemand(), ASSIGNED);
    }
    return unless(
        !changed
            || isCache(field, value)
            || (value instanceof AtomicBoolean && WarningFlags.isOne(FieldUses.of(field))),
        "has its contents changed by a task");
  }

  /** {@link TaskLocals} sees only the calls of {@code ThreadLocal}'s own methods. */
  private static boolean isOfItsOwnKind(Field field, ThreadLocal<?> local) {
    return !JdkObjects.isJdk(field.getType()) || !TaskLocals.isSeparate(local);
  }

  private static Optional<String> unless(boolean harmless, String objection) {
    return harmless ? Optional.empty() : Optional.of(objection);
  }

  private static Reading read(Place place) {
    Object value = ObjectGraph.valueOf(place.field, place.owner);
    return new Reading(place, value, JdkObjects.summary(value));
  }

  /** A task that finds a cache empty fills it, so it does not matter who shares it. */
  private static boolean isCache(Field field, @Nullable Object value) {
    FieldUses uses = FieldUses.of(field);
    return value instanceof Map<?, ?>
        && uses.fillsOnDemand()
        && (uses.allLock(value) || JdkObjects.isConcurrent(value));
  }
}
