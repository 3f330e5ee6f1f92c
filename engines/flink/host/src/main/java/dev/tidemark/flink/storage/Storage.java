package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.TimerSetting;
import dev.tidemark.flink.lineage.CellSerializer;
import java.io.Closeable;
import java.util.Map;
import java.util.concurrent.RunnableFuture;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.streaming.api.operators.InternalTimeServiceManager;

/** Where one keyed operator's cells and timers are kept, and how they are snapshotted. */
public interface Storage<K> extends Closeable {
  /** It may have been set up anew, to write keys as the restored ones were written. */
  TypeSerializer<K> keySerializer();

  /** Throws if the key belongs to another task. */
  void setKey(K key);

  /** The key that was set last, in the form in which it is kept. */
  default Object held(K current) {
    return current;
  }

  /** As {@link #setKey}, for one that {@link #held} gave. */
  @SuppressWarnings("unchecked")
  default void setHeldKey(Object held) {
    setKey((K) held);
  }

  /** A hint that keys with these hash codes come next. */
  void prefetch(int[] keyHashes, int from, int to);

  /** Finds or makes a table. Throws if restored state does not fit the serializers. */
  <N, V> Table<N, V> table(String name, TypeSerializer<N> namespaces, CellSerializer<V> cells)
      throws Exception;

  /** The keys and namespaces under which a table has cells. */
  <N> Stream<Tuple2<K, N>> entries(String table);

  /** The bytes of each table, by its name. Only Flink's own heap backend is weighed. */
  default Map<String, Long> weigh() {
    return Map.of();
  }

  InternalTimeServiceManager<K> timers(TimerSetting setting) throws Exception;

  RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options)
      throws Exception;
}
