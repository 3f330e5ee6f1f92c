package dev.tidemark.flink.kafka.source;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.core.io.SimpleVersionedSerialization;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a split with the connector's own serializer, after a header that any source of a trial can
 * read. All of them keep their splits in one state, while on a cluster each kind has its own.
 *
 * <p>It takes an enumerator's splits too, and always gives a {@link LogSplit} back.
 */
record SplitSerializer(
    LogSplit.Connector connector, Map<String, String> inputsByTopic, @Nullable ConnectorParts parts)
    implements SimpleVersionedSerializer<SourceSplit> {

  @Override
  public int getVersion() {
    return 1;
  }

  @Override
  public byte[] serialize(SourceSplit any) throws IOException {
    LogSplit split =
        any instanceof LogSplit described
            ? described
            : Objects.requireNonNull(parts)
                .describe(any, topic -> inputsByTopic.getOrDefault(topic, topic));
    DataOutputSerializer out = new DataOutputSerializer(96);
    out.writeUTF(split.topic());
    out.writeUTF(split.input());
    out.writeInt(split.partition());
    out.writeLong(split.offset());
    out.writeUTF(connector.name());
    if (parts != null && split.own() != null) {
      SimpleVersionedSerialization.writeVersionAndSerialize(
          parts.source().getSplitSerializer(), split.own(), out);
    }
    return out.getCopyOfBuffer();
  }

  @Override
  public LogSplit deserialize(int version, byte[] bytes) throws IOException {
    DataInputDeserializer in = new DataInputDeserializer(bytes);
    LogSplit saved = new LogSplit(in.readUTF(), in.readUTF(), in.readInt(), in.readLong());
    if (!in.readUTF().equals(connector.name())) {
      return saved.at(LogSplit.OF_ANOTHER_CONNECTOR);
    }
    return parts == null || in.available() == 0
        ? saved
        : parts.describe(
            SimpleVersionedSerialization.readVersionAndDeSerialize(
                parts.source().getSplitSerializer(), in),
            topic -> saved.input());
  }
}
