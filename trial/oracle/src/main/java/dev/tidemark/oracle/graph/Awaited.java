package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import java.util.ArrayList;
import java.util.List;

/** The records of the {@link Entries} that are on their way to one operator or output. */
final class Awaited {
  private final List<TrueRecord> records = new ArrayList<>();
  private final List<String> stages = new ArrayList<>();

  /**
   * @param stage the one to name if the record comes though it must not, or fails to come
   */
  void put(int entry, TrueRecord record, String stage) {
    if (entry == records.size()) {
      records.add(record);
      stages.add(stage);
    } else {
      records.set(entry, record);
      stages.set(entry, stage);
    }
  }

  TrueRecord record(int entry) {
    return records.get(entry);
  }

  String stage(int entry) {
    return stages.get(entry);
  }
}
