package com.firm.risk;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Raised when this minute and the two before it are breached; cleared by the next row that is not.
 */
public final class Streaks implements SequentialModel {
  private final Map<String, Set<Long>> breached = new HashMap<>();
  private final Set<String> raised = new HashSet<>();

  @Override
  public void onEvent(String input, Values row, Context c) {
    long start = row.getLong("windowStart");
    Set<Long> minutes = breached.computeIfAbsent(c.key(), k -> new HashSet<>());
    String kind = null;
    if (!row.getBoolean("breached")) {
      minutes.clear();
      if (raised.remove(c.key())) kind = "CLEARED";
    } else {
      minutes.add(start);
      if (minutes.contains(start - 60_000)
          && minutes.contains(start - 120_000)
          && raised.add(c.key())) kind = "RAISED";
    }
    if (kind != null)
      c.emit(
          "alerts",
          Map.of(
              "account",
              c.key(),
              "kind",
              kind,
              "windowStart",
              start,
              "netUsd",
              row.getDecimal("netUsd")));
  }
}
