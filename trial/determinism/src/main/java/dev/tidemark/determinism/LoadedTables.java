package dev.tidemark.determinism;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sees which static collections are loaded once and then only read. The first turn that uses such a
 * table leaves it as it stays, and each task comes to it through one of its {@linkplain
 * TableLoaders gates}. So any task would load it, were it alone on its task manager, and none sees
 * it half full.
 */
final class LoadedTables {
  /** In so many turns, a task may call a gate while it starts. */
  private static final int STARTING_TURNS = 4;

  private static final class Table {
    final Field field;

    /** By task, the method that first read the table, and those that had read a flag by then. */
    final Map<Integer, Set<String>> waysIn = new HashMap<>();

    boolean used;
    @Nullable Object loaded;
    long size;

    Table(Field field) {
      this.field = field;
    }
  }

  private static final class Visits {
    long lastTurn = -1;
    long turns;
  }

  /** By {@code package.Class.field}. */
  private final Map<String, Table> tables = new HashMap<>();

  private final Set<String> flags = new HashSet<>();
  private final Map<Integer, Set<String>> flagReadersByTask = new HashMap<>();
  private final Map<String, Visits> visitsByMethod = new HashMap<>();
  private final List<Table> firstUsedInThisTurn = new ArrayList<>();
  private long turn;
  private int firstAttempt = Integer.MAX_VALUE;
  private int lastAttempt;

  void watch(String name, Field field) {
    Class<?> type = field.getType();
    if (type == boolean.class) {
      flags.add(name);
    } else if (Map.class.isAssignableFrom(type) || Collection.class.isAssignableFrom(type)) {
      tables.put(name, new Table(field));
    }
  }

  void written(String name) {
    Table table = tables.get(name);
    if (table != null) {
      use(table);
    }
  }

  void read(String name, int task, String method) {
    Table table = tables.get(name);
    if (table != null) {
      visit(method);
      use(table);
      if (!table.waysIn.containsKey(task)) {
        Set<String> ways = new HashSet<>(flagReadersByTask.getOrDefault(task, Set.of()));
        ways.add(method);
        table.waysIn.put(task, ways);
      }
    } else if (flags.contains(name)) {
      visit(method);
      flagReadersByTask.computeIfAbsent(task, any -> new HashSet<>()).add(method);
    }
  }

  private void use(Table table) {
    if (!table.used) {
      table.used = true;
      firstUsedInThisTurn.add(table);
    }
  }

  private void visit(String method) {
    Visits visits = visitsByMethod.computeIfAbsent(method, any -> new Visits());
    if (visits.lastTurn != turn) {
      visits.lastTurn = turn;
      visits.turns++;
    }
  }

  void turnBegins(int attempt) {
    turnEnds();
    firstAttempt = Math.min(firstAttempt, attempt);
    lastAttempt = Math.max(lastAttempt, attempt);
  }

  void turnEnds() {
    turn++;
    if (!firstUsedInThisTurn.isEmpty()) {
      Sandbox.runExempt(
          () -> {
            for (Table table : firstUsedInThisTurn) {
              table.loaded = ObjectGraph.valueOf(table.field, null);
              table.size = JdkObjects.summary(table.loaded);
            }
          });
      firstUsedInThisTurn.clear();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The job's equals must not run here.
  boolean has(Field field) {
    Table table = tables.get(field.getDeclaringClass().getName() + "." + field.getName());
    if (table == null
        || table.loaded != ObjectGraph.valueOf(field, null)
        || table.size != JdkObjects.summary(table.loaded)) {
      return false;
    }
    TableLoaders loaders = new TableLoaders(FieldUses.of(field));
    long tasks = Math.max(table.waysIn.size(), flagReadersByTask.size());
    long starts = STARTING_TURNS * tasks * (lastAttempt - firstAttempt + 1);
    return loaders.changeItOnlyBehindGates()
        && table.waysIn.values().stream()
            .distinct()
            .allMatch(
                ways -> ways.stream().anyMatch(way -> loaders.isGate(way, turnsIn(way) > starts)));
  }

  private long turnsIn(String method) {
    return visitsByMethod.getOrDefault(method, new Visits()).turns;
  }
}
