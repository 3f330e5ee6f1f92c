package dev.tidemark.flink.storage;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import java.io.IOException;
import java.util.Map;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.StateEntry;

/** Counts the bytes that the job's own serializers write for a table, without its lineage. */
@SuppressWarnings("unchecked") // Each serializer is that of the objects which it is given.
final class Weight {
  private final DataOutputSerializer buffer = new DataOutputSerializer(64);

  private Weight() {}

  static long of(
      Iterable<? extends StateEntry<?, ?, ?>> table,
      TypeSerializer<?> keys,
      TypeSerializer<?> namespaces,
      CellSerializer<?> cells)
      throws IOException {
    Weight weight = new Weight();
    long bytes = 0;
    for (StateEntry<?, ?, ?> entry : table) {
      bytes +=
          weight.bytes(keys, entry.getKey())
              + weight.bytes(namespaces, entry.getNamespace())
              + weight.bytes(cells, entry.getState());
    }
    return bytes;
  }

  private long bytes(TypeSerializer<?> serializer, Object value) throws IOException {
    if (serializer instanceof CellSerializer<?> cells) {
      Object held = ((Cell<?>) value).value;
      return held == null ? 0 : bytes(cells.values(), held);
    }
    if (serializer instanceof MapSerializer<?, ?> map
        && map.getValueSerializer() instanceof CellSerializer) {
      long sum = 0;
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        sum +=
            (entry.getKey() == null ? 0 : bytes(map.getKeySerializer(), entry.getKey()))
                + bytes(map.getValueSerializer(), entry.getValue());
      }
      return sum;
    }
    buffer.clear();
    ((TypeSerializer<Object>) serializer).serialize(value, buffer);
    return buffer.length();
  }
}
