package dev.tidemark.flink.kafka.source;

import java.util.List;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.jspecify.annotations.Nullable;

/** For a source whose readers find their own partitions. Its coordinator only aligns them. */
final class NoEnumerator
    implements SplitEnumerator<SourceSplit, Object>, SimpleVersionedSerializer<Object> {
  @Override
  public void start() {}

  @Override
  public void handleSplitRequest(int subtask, @Nullable String host) {}

  @Override
  public void addSplitsBack(List<SourceSplit> splits, int subtask) {}

  @Override
  public void addReader(int subtask) {}

  @Override
  public Object snapshotState(long checkpoint) {
    return this;
  }

  @Override
  public void close() {}

  @Override
  public int getVersion() {
    return 1;
  }

  @Override
  public byte[] serialize(Object state) {
    return new byte[0];
  }

  @Override
  public Object deserialize(int version, byte[] bytes) {
    return this;
  }
}
