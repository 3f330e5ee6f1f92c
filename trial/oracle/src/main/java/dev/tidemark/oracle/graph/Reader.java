package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Need;
import java.util.List;

/** A stage or an output, as a stream that it reads sees it. */
interface Reader {
  /**
   * @param stage the one to name if the record comes though it must not, or fails to come
   */
  void offer(TrueRecord record, Need need, String stage);

  /**
   * A filter has dropped the update of a total, so nothing replaces the records of its earlier
   * firings.
   *
   * @param need {@link Need#CHOSEN} if the filter is unknown, and only may have dropped it
   */
  default void withdraw(TrueRecord.Total update, Need need, long lineage) {}

  /** Adds the tables in which an offered record may wait for its row, for hints to the cache. */
  default void listOutputs(List<Entries> outputs) {}

  /** Whether this record, if it were offered, would be owed to some operator or output. */
  default boolean wants(TrueRecord record) {
    return true;
  }
}
