package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Need;
import java.util.stream.Stream;

/** A stage or an output, as a stream that it reads sees it. */
interface Reader {
  /**
   * @param stage the one to name if the record comes though it must not, or fails to come
   */
  void offer(TrueRecord record, Need need, String stage);

  /** Where the records that it is offered come to wait, by their lineage. */
  default Stream<Entries> ends() {
    return Stream.empty();
  }

  /** Whether this record, if it were offered, would be owed to some operator or output. */
  default boolean wants(TrueRecord record) {
    return true;
  }
}
