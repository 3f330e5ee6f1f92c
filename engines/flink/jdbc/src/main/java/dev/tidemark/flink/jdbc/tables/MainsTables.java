package dev.tidemark.flink.jdbc.tables;

import dev.tidemark.determinism.runtime.ClientFiles;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The spec's tables, for a main method. That runs outside any task, and often only once for many
 * trials, so it gets a database of its own, which it may only read.
 */
public final class MainsTables {
  /** Each trial has a thread of its own. */
  private static final ThreadLocal<@Nullable TableStore> OFFERED = new ThreadLocal<>();

  private MainsTables() {}

  /** Sets what this trial's main method finds. */
  public static void offer(TableStore ofTasks) {
    TableStore own = new TableStore(ofTasks.definitions, Map.of());
    own.lookups.putAll(ofTasks.lookups);
    OFFERED.set(own);
  }

  /** Empty if the spec has none, and the main method then finds no server. */
  public static Optional<TableStore> offered() {
    return Optional.ofNullable(OFFERED.get())
        .filter(store -> !store.definitions.isEmpty() || !store.lookups.isEmpty());
  }

  /** The main method has looked for something that production may have, so the result lists it. */
  public static void missed(String what) {
    ClientFiles client = ClientFiles.mounted();
    if (client != null) {
      client.missed().add(what);
    }
  }
}
