package dev.tidemark.flink.network;

import dev.tidemark.flink.internals.Copier;
import dev.tidemark.flink.internals.Copiers;
import dev.tidemark.flink.internals.RowCopies;
import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.util.InstantiationUtil;
import org.jspecify.annotations.Nullable;

/** Turns a value into bytes and back, as the network would. */
final class RoundTrip implements Copier {
  private final TypeSerializer<Object> writer;
  private final TypeSerializer<Object> reader;
  private final DataOutputSerializer out = new DataOutputSerializer(256);
  private final DataInputDeserializer in = new DataInputDeserializer();

  RoundTrip(TypeSerializer<Object> serializer) {
    writer = serializer;
    try {
      // As a receiver gets it. Flink 1.20 cannot duplicate() that of a sink's committables.
      reader = InstantiationUtil.clone(serializer, Thread.currentThread().getContextClassLoader());
    } catch (IOException | ClassNotFoundException e) {
      throw new EngineFailure("A record serializer cannot be copied.", e);
    }
  }

  /**
   * The quickest way across an edge that the receiver cannot tell from bytes. A table's rows have
   * none: generated code reads the bytes of a sender's BIGINT as a TIMESTAMP.
   */
  @SuppressWarnings("unchecked")
  static Copier orCopier(TypeSerializer<?> values) {
    if (TableInternals.isRowSerializer(values)) {
      return RowCopies.asBytes(values);
    }
    return TableInternals.owns(values)
        ? new RoundTrip((TypeSerializer<Object>) values)
        : Copiers.of(values);
  }

  @Override
  public @Nullable Object copy(@Nullable Object value) {
    try {
      out.clear();
      writer.serialize(value, out);
      in.setBuffer(out.getSharedBuffer(), 0, out.length());
      Object read = reader.deserialize(in);
      if (in.available() != 0) {
        throw new IOException("A serializer read fewer bytes than it wrote.");
      }
      return read;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
