package dev.tidemark.flink.kafka.source;

import java.util.List;

/** Where one reader's partitions come from. */
sealed interface SplitSupply permits OwnAssignments, EnumeratedSplits {
  /** Those of some splits, restored or new, that the reader is to read. */
  List<LogSplit> accept(List<LogSplit> splits);

  /** The reader has been given its restored splits. */
  void start();

  /** The partitions that the reader finds by itself just now. */
  List<LogSplit> takeFound(SourceEnd readers);

  /** Whether the reader is about to get a partition. */
  boolean hasAnyOnTheWay();

  /** Whether it may get one, now or later. */
  boolean awaitsAny();

  /** The splits that it does not read, and that stay in its state. */
  List<LogSplit> dormant();

  /** The ids of restored splits that a cluster would not have given it. It tells of each once. */
  List<String> takeForeign();
}
