package dev.tidemark.flink.jdbc;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Who holds each value of each unique key. */
final class Locks {
  private record Lock(Table table, Set<String> columns, List<@Nullable Object> values) {}

  private final Map<Lock, Transaction> holders = new HashMap<>();
  private final Map<Transaction, List<Lock>> held = new HashMap<>();

  /** A transaction other than the caller's that holds one of the row's keys. */
  @Nullable Transaction holder(Table table, @Nullable Object[] row, @Nullable Transaction caller) {
    for (Lock lock : holders.isEmpty() ? List.<Lock>of() : on(table, row)) {
      Transaction holder = holders.get(lock);
      if (holder != null && holder != caller) {
        return holder;
      }
    }
    return null;
  }

  void take(Table table, @Nullable Object[] row, Transaction taker) {
    for (Lock lock : on(table, row)) {
      if (holders.put(lock, taker) == null) {
        held.computeIfAbsent(taker, first -> new ArrayList<>()).add(lock);
      }
    }
  }

  void release(Transaction holder) {
    held.getOrDefault(holder, List.of()).forEach(holders::remove);
    held.remove(holder);
  }

  private static List<Lock> on(Table table, @Nullable Object[] row) {
    List<Lock> locks = new ArrayList<>();
    for (Set<String> key : table.uniqueKeys()) {
      List<@Nullable Object> values = table.keyOf(key, row);
      if (values != null) {
        locks.add(new Lock(table, key, values));
      }
    }
    return locks;
  }
}
