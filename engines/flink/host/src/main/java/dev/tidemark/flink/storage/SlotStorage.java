package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.TimerSetting;
import dev.tidemark.flink.lineage.CellSerializer;
import dev.tidemark.flink.release.ReleaseTimers;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RunnableFuture;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.VoidSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.DoneFuture;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyGroupRangeOffsets;
import org.apache.flink.runtime.state.KeyedStateCheckpointOutputStream;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.StateBackend;
import org.apache.flink.streaming.api.operators.InternalTimeServiceManager;
import org.apache.flink.streaming.api.operators.InternalTimerService;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.util.StateMigrationException;
import org.jspecify.annotations.Nullable;

/**
 * State and timers built for simulation. Most snapshots are never restored, so one shares all that
 * it can with the live state, and is serialized only when a task restores it.
 */
public final class SlotStorage<K> implements Storage<K> {
  private final Slots slots;
  private TypeSerializer<K> keys;
  private final KeyGroupRange range;
  private final int keyGroups;
  private final List<Column> tables = new ArrayList<>();
  private final CopyOnUse snapshots = new CopyOnUse(tables);
  private @Nullable SlotTable<?, ?> firstTable;

  /** Each timer service has two queues: at twice its place for event time, then processing time. */
  private final List<Column> services = new ArrayList<>();

  private final List<TimerQueue> queues = new ArrayList<>();

  SlotStorage(TypeSerializer<K> keys, KeyGroupRange range, int keyGroups) {
    this.keys = keys;
    slots = new Slots(keys);
    this.range = range;
    this.keyGroups = keyGroups;
  }

  /** A task's storage, with its share of the checkpoint if there is one. */
  public static <K> Storage<K> open(StateBackend.KeyedStateBackendParameters<K> task)
      throws IOException, StateMigrationException {
    SlotStorage<K> storage =
        new SlotStorage<>(
            task.getKeySerializer(), task.getKeyGroupRange(), task.getNumberOfKeyGroups());
    for (KeyedStateHandle handle : task.getStateHandles()) {
      ((SlotSnapshot) handle)
          .restoreInto(storage, task.getEnv().getUserCodeClassLoader().asClassLoader());
    }
    return storage;
  }

  @SuppressWarnings("unchecked")
  TypeSerializer<Object> keys() {
    return (TypeSerializer<Object>) keys;
  }

  /** Like Flink's backends, it goes on writing keys as the checkpoint has them. */
  @SuppressWarnings("unchecked")
  void restoreKeys(Format restored) throws StateMigrationException {
    var fit = Format.of(keys).requireFit("The keys", restored, false);
    if (fit.isCompatibleWithReconfiguredSerializer()) {
      keys = (TypeSerializer<K>) fit.getReconfiguredSerializer();
    }
  }

  Slots slots() {
    return slots;
  }

  TimerQueue queue(int id) {
    return queues.get(id);
  }

  /** A table, which from now on is written with the given serializers. */
  <N, V> SlotTable<N, V> declareTable(Column table) throws StateMigrationException {
    int place = table.declareIn(tables);
    SlotTable<N, V> declared = new SlotTable<>(slots, snapshots, place, table);
    if (place == 0) {
      firstTable = declared;
    }
    if (Sessions.areKeptIn(tables)) {
      slots.keepSessions();
    }
    return declared;
  }

  /**
   * In a rescale several archives bring one table. As in Flink the first one's serializer stays:
   * one that reads a field which its class has lost cannot be compared with another.
   */
  SlotTable<Object, Object> restoreTable(Column table) throws StateMigrationException {
    int place = Column.placeOf(table.name(), tables);
    return place < 0
        ? declareTable(table)
        : new SlotTable<>(slots, snapshots, place, tables.get(place));
  }

  /** As {@link #restoreTable}. */
  int restoreService(Column service) throws StateMigrationException {
    int place = Column.placeOf(service.name(), services);
    return place < 0 ? declareService(service) : place;
  }

  int declareService(Column service) throws StateMigrationException {
    int place = service.declareIn(services);
    while (queues.size() < 2 * services.size()) {
      queues.add(new TimerQueue(slots, queues.size()));
    }
    return place;
  }

  @Override
  public TypeSerializer<K> keySerializer() {
    return keys;
  }

  @Override
  public void setKey(K key) {
    packLastNumber();
    slots.setKey(Objects.requireNonNull(key, "A key must not be null."));
    if (!slots.isVouchedFor(key)) {
      int group = slots.keyGroup(keyGroups);
      if (!range.contains(group)) {
        throw KeyGroupRangeOffsets.newIllegalKeyGroupException(group, range);
      }
    }
  }

  private void packLastNumber() {
    if (firstTable != null) {
      firstTable.packLast();
    }
  }

  @Override
  public void prefetch(int[] keyHashes, int from, int to) {
    slots.prefetch(keyHashes, from, to);
  }

  @Override
  public <N, V> Table<N, V> table(
      String name, TypeSerializer<N> namespaces, CellSerializer<V> cells)
      throws StateMigrationException {
    return declareTable(Column.of(name, namespaces, cells));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <N> Stream<Tuple2<K, N>> entries(String table) {
    int place = Column.placeOf(table, tables);
    List<Tuple2<K, N>> entries = new ArrayList<>();
    for (Slots.Saved pane : place < 0 ? List.<Slots.Saved>of() : slots.asTheyAre()) {
      for (int slot = 0; slot < pane.slots().used; slot++) {
        if (pane.slots().has(slot, place)) {
          entries.add(Tuple2.of((K) pane.slots().key(slot), (N) pane.namespace(slot)));
        }
      }
    }
    return entries.stream();
  }

  @Override
  public InternalTimeServiceManager<K> timers(TimerSetting setting) {
    return new TimerServices(setting);
  }

  @Override
  public RunnableFuture<SnapshotResult<KeyedStateHandle>> snapshot(
      long checkpoint, long timestamp, CheckpointStreamFactory streams, CheckpointOptions options) {
    if (tables.isEmpty() && services.isEmpty()) {
      // As on Flink's backends, an operator that declares no state may be removed in an upgrade.
      return DoneFuture.of(SnapshotResult.empty());
    }
    packLastNumber();
    Layout layout =
        new Layout(Format.of(keys), keyGroups, List.copyOf(tables), List.copyOf(services));
    SlotArchive archive = new SlotArchive(slots.asTheyAre(), range, layout);
    snapshots.barrierPassed();
    return DoneFuture.of(SnapshotResult.of(new SlotSnapshot(range, archive)));
  }

  @Override
  public void close() {}

  private final class TimerServices implements ReleaseTimers<K> {
    private final TimerSetting setting;
    private final Map<String, SlotTimers<K, ?>> started = new LinkedHashMap<>();

    TimerServices(TimerSetting setting) {
      this.setting = setting;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <N> InternalTimerService<N> getInternalTimerService(
        String name,
        TypeSerializer<K> unused,
        TypeSerializer<N> namespaces,
        Triggerable<K, N> target) {
      int place;
      try {
        place = declareService(Column.of(name, namespaces, VoidSerializer.INSTANCE));
      } catch (StateMigrationException e) {
        throw new IllegalStateException(e);
      }
      return (InternalTimerService<N>)
          started.computeIfAbsent(
              name,
              key ->
                  new SlotTimers<>(slots, queue(2 * place), queue(2 * place + 1), setting, target));
    }

    @Override
    public void advanceWatermark(Watermark watermark) throws Exception {
      for (SlotTimers<K, ?> service : started.values()) {
        service.advanceWatermark(watermark.getTimestamp());
      }
    }

    @Override
    public boolean tryAdvanceWatermark(Watermark watermark, ShouldStopAdvancingFn unused)
        throws Exception {
      advanceWatermark(watermark);
      return true;
    }

    @Override
    public void snapshotToRawKeyedState(KeyedStateCheckpointOutputStream out, String operator) {
      throw new EngineFailure("Timers are part of the managed snapshot.");
    }
  }
}
