package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.HeapInternals;
import dev.tidemark.flink.internals.TimerSetting;
import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import dev.tidemark.flink.release.TimerFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RunnableFuture;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.CheckpointStateOutputStream;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.CheckpointedStateScope;
import org.apache.flink.runtime.state.DoneFuture;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.runtime.state.hashmap.HashMapStateBackend;
import org.apache.flink.runtime.state.internal.InternalValueState;
import org.apache.flink.runtime.state.memory.MemCheckpointStreamFactory;
import org.apache.flink.streaming.api.operators.InternalTimeServiceManager;

/**
 * Flink's own heap backend and timer service, which serialize every snapshot of the job's own
 * types.
 */
public final class HeapStorage<K> implements Storage<K> {
  private final AbstractKeyedStateBackend<K> heap;
  private final KeyGroupRange range;
  private final int keyGroups;
  private final List<HeapTable<?, ?>> tables = new ArrayList<>();
  private final List<FlatTimerQueue> queues = new ArrayList<>();

  public HeapStorage(StateBackend.KeyedStateBackendParameters<K> parameters) throws IOException {
    heap = new HashMapStateBackend().createKeyedStateBackend(parameters);
    range = heap.getKeyGroupRange();
    keyGroups = heap.getNumberOfKeyGroups();
    HeapInternals.replaceQueues(heap, this::newQueue);
  }

  private FlatTimerQueue newQueue() {
    FlatTimerQueue queue = new FlatTimerQueue(range, keyGroups, this::timersWillFire);
    queues.add(queue);
    return queue;
  }

  private void timersWillFire(TimerRows timers, int[] rows, int count) {
    for (HeapTable<?, ?> table : tables) {
      for (int i = 0; i < count; i++) {
        table.readAhead.expect(
            table.entriesOf(timers.keyGroup(rows[i])),
            timers.keyHash(rows[i]),
            table.namespaceHashFor(timers.namespaceHash(rows[i])));
      }
      table.readAhead.read();
    }
  }

  @Override
  public void prefetch(int[] keyHashes, int from, int to) {
    for (HeapTable<?, ?> table : tables) {
      for (int i = from; i < to; i++) {
        int group = KeyGroupRangeAssignment.computeKeyGroupForKeyHash(keyHashes[i], keyGroups);
        if (range.contains(group)) {
          table.readAhead.expect(table.entriesOf(group), keyHashes[i], table.lastNamespaceHash());
        }
      }
      table.readAhead.read();
    }
    for (FlatTimerQueue queue : queues) {
      queue.prefetch(keyHashes, from, to);
    }
  }

  @Override
  public TypeSerializer<K> keySerializer() {
    return heap.getKeySerializer();
  }

  @Override
  public void setKey(K key) {
    heap.setCurrentKey(key);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <N, V> Table<N, V> table(
      String name, TypeSerializer<N> namespaces, CellSerializer<V> cells) throws Exception {
    ValueState<Cell<V>> state =
        heap.getOrCreateKeyedState(namespaces, new ValueStateDescriptor<>(name, cells));
    HeapTable<N, V> table = new HeapTable<>((InternalValueState<K, N, Cell<V>>) state);
    tables.add(table);
    return table;
  }

  @Override
  public <N> Stream<Tuple2<K, N>> entries(String table) {
    return heap.getKeysAndNamespaces(table);
  }

  @Override
  public Map<String, Long> weigh() {
    Map<String, Long> bytesByTable = new LinkedHashMap<>();
    try {
      for (HeapTable<?, ?> table : tables) {
        bytesByTable.put(table.name(), table.weigh());
      }
    } catch (IOException | RuntimeException unwritable) {
      // The snapshot meets the same value, and fails as it would on a cluster.
      return Map.of();
    }
    return bytesByTable;
  }

  @Override
  public InternalTimeServiceManager<K> timers(TimerSetting setting) throws Exception {
    return TimerFactory.flinksOwn(heap, setting);
  }

  @Override
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options)
      throws Exception {
    if (heap.numKeyValueStateEntries() < DeferredSnapshot.FEWEST_ENTRIES
        || tables.stream().anyMatch(table -> table.hasHeldANull)
        || !DeferredSnapshot.arePlainKeys(heap.getKeySerializer())
        || !HeapInternals.serializersOf(heap).stream().allMatch(DeferredSnapshot::isPlain)) {
      return heap.snapshot(checkpoint, timestamp, pagedStreams(), options);
    }
    var writing = HeapInternals.beginSnapshot(heap, checkpoint, timestamp, pagedStreams(), options);
    return DoneFuture.of(SnapshotResult.of(new DeferredSnapshot(range, writing)));
  }

  private static CheckpointStreamFactory pagedStreams() {
    return new MemCheckpointStreamFactory(Integer.MAX_VALUE) {
      @Override
      public CheckpointStateOutputStream createCheckpointStateOutputStream(
          CheckpointedStateScope scope) {
        return new SnapshotStream();
      }
    };
  }

  @Override
  public void close() throws IOException {
    heap.close();
  }
}
