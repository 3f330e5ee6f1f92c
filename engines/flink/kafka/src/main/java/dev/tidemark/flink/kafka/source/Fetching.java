package dev.tidemark.flink.kafka.source;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * What a source's settings say of which records it gets.
 *
 * @param discovery null for a stand-in, which has every partition from the start
 * @param enumeration null unless the connector's own enumerator runs
 */
public record Fetching(
    LogSplit.Connector connector,
    StartingOffsets start,
    boolean committedOnly,
    @Nullable Discovery discovery,
    @Nullable Enumeration enumeration)
    implements Serializable {
  public static final Fetching EVERYTHING =
      new Fetching(LogSplit.Connector.OTHER, StartingOffsets.FIRST, true, null, null);
}
