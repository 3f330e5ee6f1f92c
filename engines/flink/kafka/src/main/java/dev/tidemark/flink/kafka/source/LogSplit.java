package dev.tidemark.flink.kafka.source;

import org.apache.flink.api.connector.source.SourceSplit;
import org.jspecify.annotations.Nullable;

/**
 * A partition and the next offset to read in it.
 *
 * @param topic as the job names it
 * @param input as the contract names it
 * @param offset or a marker of {@link OffsetChooser}, until a record has been read
 * @param own the connector's own split; null if its enumerator does not run, or its reader is done
 *     with the partition
 */
public record LogSplit(
    String topic, String input, int partition, long offset, @Nullable SourceSplit own)
    implements SourceSplit {

  /** A marker beside those of {@link OffsetChooser}: the offset was saved by another connector. */
  static final long OF_ANOTHER_CONNECTOR = -4;

  /** The sources that keep their offsets in states of different names. */
  public enum Connector {
    KAFKA_SOURCE,
    KAFKA_CONSUMER,
    OTHER
  }

  LogSplit(String topic, String input, int partition, long offset) {
    this(topic, input, partition, offset, null);
  }

  /** It is the same as the connector's. */
  @Override
  public String splitId() {
    return idOf(topic, partition);
  }

  static String idOf(String topic, int partition) {
    return topic + "-" + partition;
  }

  /** The connector's own split stays as it is. */
  LogSplit at(long next) {
    return new LogSplit(topic, input, partition, next, own);
  }

  LogSplit with(@Nullable SourceSplit connectors) {
    return new LogSplit(topic, input, partition, offset, connectors);
  }
}
