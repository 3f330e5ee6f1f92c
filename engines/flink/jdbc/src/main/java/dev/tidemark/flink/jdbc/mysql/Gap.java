package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.mysql.StoredTable.Entry;
import dev.tidemark.flink.jdbc.tables.Transaction;

/** A search for a key that is not there locks all from the key before it to the key after it. */
record Gap(Transaction holder, Entry sought) {
  boolean holds(Entry inserted, StoredTable stored) {
    return isOfItsIndex(inserted)
        && stored.rows().stream()
            .flatMap(row -> stored.entriesOf(row).stream())
            .filter(this::isOfItsIndex)
            .filter(entry -> compare(sought, entry) * compare(entry, inserted) >= 0)
            .allMatch(entry -> isHoldersOwn(entry, stored));
  }

  /** A row that the holder has inserted splits the gap, and both parts stay locked. */
  private boolean isHoldersOwn(Entry entry, StoredTable stored) {
    return holder.changes.stream()
        .filter(change -> change.table() == stored.table && change.before() == null)
        .anyMatch(change -> stored.entriesOf(change.after()).contains(entry));
  }

  private boolean isOfItsIndex(Entry entry) {
    return entry.table().equals(sought.table()) && entry.key().equals(sought.key());
  }

  /** Texts go by their folded characters, which for punctuation is not the collation's order. */
  @SuppressWarnings("unchecked")
  private static int compare(Entry one, Entry other) {
    int order = 0;
    for (int at = 0; order == 0 && at < one.values().size(); at++) {
      order = ((Comparable<Object>) one.values().get(at)).compareTo(other.values().get(at));
    }
    return Integer.signum(order);
  }
}
