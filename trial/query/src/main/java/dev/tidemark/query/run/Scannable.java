package dev.tidemark.query.run;

import org.apache.calcite.util.ImmutableBitSet;

/** A table. A time is its milliseconds since 1970, and a date its days. */
public interface Scannable {
  void scan(ImmutableBitSet columns, RowSink out);

  /** Whether its events are partitioned by a column. It is only a hint. */
  default boolean isKey(String column) {
    return false;
  }
}
