package dev.tidemark.flink.state;

import dev.tidemark.flink.internals.TimerSetting;
import dev.tidemark.flink.lineage.CellSerializer;
import dev.tidemark.flink.release.ReleaseTimers;
import dev.tidemark.flink.storage.HeapStorage;
import dev.tidemark.flink.storage.SlotStorage;
import dev.tidemark.flink.storage.Storage;
import dev.tidemark.flink.storage.Table;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RunnableFuture;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.KeyedStateBackendParametersImpl;
import org.apache.flink.runtime.state.KeyedStateCheckpointOutputStream;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.StateBackend.KeyedStateBackendParameters;
import org.apache.flink.streaming.api.operators.InternalTimeServiceManager;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.InternalTimerService;
import org.apache.flink.streaming.api.operators.KeyContext;
import org.apache.flink.streaming.api.operators.TimerHeapInternalTimer;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.jspecify.annotations.Nullable;

/** Keeps state and timers under a {@link StoredKey}, and shows the job only its own keys. */
@SuppressWarnings("unchecked") // A stored key holds one of the job's.
final class StoredKeys<K> implements Storage<K> {
  private final Storage<StoredKey> storage;
  private final TypeSerializer<K> ownKeys;
  private final StoredKeySerializer keys;
  private @Nullable StoredKey current;

  private StoredKeys(Storage<StoredKey> storage, TypeSerializer<K> ownKeys) {
    this.storage = storage;
    this.ownKeys = ownKeys;
    keys = (StoredKeySerializer) storage.keySerializer().duplicate();
  }

  /** A task's storage, with its share of the checkpoint if there is one. */
  static <K> Storage<K> open(KeyedStateBackendParameters<K> task, boolean byBytes)
      throws Exception {
    TypeSerializer<K> ownKeys = task.getKeySerializer();
    if (ByteOrder.agreesWithEquals(ownKeys)) {
      return open(task);
    }
    return new StoredKeys<>(
        open(
            new KeyedStateBackendParametersImpl<>(
                task.getEnv(),
                task.getJobID(),
                task.getOperatorIdentifier(),
                new StoredKeySerializer(ownKeys, byBytes),
                task.getNumberOfKeyGroups(),
                task.getKeyGroupRange(),
                task.getKvStateRegistry(),
                task.getTtlTimeProvider(),
                task.getMetricGroup(),
                task.getStateHandles(),
                task.getCancelStreamRegistry())),
        ownKeys);
  }

  private static <K> Storage<K> open(KeyedStateBackendParameters<K> task) throws Exception {
    return ((StateSite) task.getEnv()).usesHeapBackend()
        ? new HeapStorage<>(task)
        : SlotStorage.open(task);
  }

  @Override
  public TypeSerializer<K> keySerializer() {
    return ownKeys;
  }

  @Override
  public void setKey(K key) {
    current = keys.stored(Objects.requireNonNull(key, "A key must not be null."));
    storage.setKey(current);
  }

  @Override
  public Object held(K unused) {
    return Objects.requireNonNull(current);
  }

  @Override
  public void setHeldKey(Object held) {
    storage.setKey((StoredKey) held);
  }

  @Override
  public void prefetch(int[] keyHashes, int from, int to) {
    storage.prefetch(keyHashes, from, to);
  }

  @Override
  public <N, V> Table<N, V> table(
      String name, TypeSerializer<N> namespaces, CellSerializer<V> cells) throws Exception {
    return storage.table(name, namespaces, cells);
  }

  @Override
  public <N> Stream<Tuple2<K, N>> entries(String table) {
    return storage.<N>entries(table).map(entry -> Tuple2.of((K) keys.keyOf(entry.f0), entry.f1));
  }

  @Override
  public Map<String, Long> weigh() {
    return storage.weigh();
  }

  @Override
  public InternalTimeServiceManager<K> timers(TimerSetting setting) throws Exception {
    KeyContext operator = setting.operator();
    KeyContext translating =
        new KeyContext() {
          @Override
          public void setCurrentKey(Object stored) {
            operator.setCurrentKey(keys.keyOf((StoredKey) stored));
          }

          @Override
          public @Nullable Object getCurrentKey() {
            return current;
          }
        };
    return new Timers(
        storage.timers(
            new TimerSetting(
                setting.metrics(),
                setting.userCode(),
                translating,
                setting.clock(),
                setting.cancellation())),
        operator);
  }

  @Override
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options)
      throws Exception {
    return storage.snapshot(checkpoint, timestamp, streams, options);
  }

  @Override
  public void close() throws IOException {
    storage.close();
  }

  private final class Timers implements ReleaseTimers<K> {
    private final InternalTimeServiceManager<StoredKey> timers;
    private final KeyContext operator;

    Timers(InternalTimeServiceManager<StoredKey> timers, KeyContext operator) {
      this.timers = timers;
      this.operator = operator;
    }

    @Override
    public <N> InternalTimerService<N> getInternalTimerService(
        String name,
        TypeSerializer<K> unused,
        TypeSerializer<N> namespaces,
        Triggerable<K, N> target) {
      return timers.getInternalTimerService(
          name,
          storage.keySerializer(),
          namespaces,
          new Triggerable<StoredKey, N>() {
            @Override
            public void onEventTime(InternalTimer<StoredKey, N> timer) throws Exception {
              target.onEventTime(underOwnKey(timer));
            }

            @Override
            public void onProcessingTime(InternalTimer<StoredKey, N> timer) throws Exception {
              target.onProcessingTime(underOwnKey(timer));
            }
          });
    }

    /** A timer's key has become the current one before it fires. */
    private <N> InternalTimer<K, N> underOwnKey(InternalTimer<StoredKey, N> timer) {
      return new TimerHeapInternalTimer<>(
          timer.getTimestamp(), (K) operator.getCurrentKey(), timer.getNamespace());
    }

    @Override
    public void advanceWatermark(Watermark watermark) throws Exception {
      timers.advanceWatermark(watermark);
    }

    @Override
    public boolean tryAdvanceWatermark(Watermark watermark, ShouldStopAdvancingFn stop)
        throws Exception {
      return timers.tryAdvanceWatermark(watermark, stop);
    }

    @Override
    public void snapshotToRawKeyedState(KeyedStateCheckpointOutputStream out, String name)
        throws Exception {
      timers.snapshotToRawKeyedState(out, name);
    }
  }
}
