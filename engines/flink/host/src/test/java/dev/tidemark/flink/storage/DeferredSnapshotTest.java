package dev.tidemark.flink.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyedStateBackendParametersImpl;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.LocalRecoveryConfig;
import org.apache.flink.runtime.state.TaskStateManager;
import org.apache.flink.runtime.state.ttl.TtlStateFactory.TtlSerializer;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.util.SimpleUserCodeClassLoader;
import org.apache.flink.util.concurrent.FutureUtils;
import org.junit.jupiter.api.Test;

class DeferredSnapshotTest {
  private static final KeyGroupRange ALL = KeyGroupRange.of(0, 3);
  private static final int KEYS = DeferredSnapshot.FEWEST_ENTRIES;

  @Test
  void itRestoresItsOwnMoment_afterTheStateHasChangedAndItsTaskHasEnded() throws Exception {
    HeapStorage<Integer> storage = filled();
    KeyedStateHandle first = snapshot(storage);
    Table<Integer, Long> table = table(storage, "numbers", LongSerializer.INSTANCE);
    for (int key = 0; key < KEYS; key++) {
      storage.setKey(key);
      table.get(0).value += 1;
      table.put(1, new Cell<>(7L));
    }
    snapshot(storage);
    storage.setKey(0);
    table.remove(0);
    storage.close();

    HeapStorage<Integer> restored = open(List.of(first.getIntersection(ALL)));

    assertThat(first).isInstanceOf(DeferredSnapshot.class);
    Table<Integer, Long> numbers = table(restored, "numbers", LongSerializer.INSTANCE);
    for (int key = 0; key < KEYS; key++) {
      restored.setKey(key);
      assertThat(numbers.get(0).value).isEqualTo(key);
      assertThat(numbers.get(1)).isNull();
    }
  }

  @Test
  void withOneStateOfAnotherType_itIsWrittenAtOnce() throws Exception {
    HeapStorage<Integer> storage = filled();
    table(storage, "arrays", LongPrimitiveArraySerializer.INSTANCE);

    assertThat(snapshot(storage)).isNotInstanceOf(DeferredSnapshot.class);
  }

  @Test
  void aNullWithATimeToLiveFailsTheCheckpointThatHoldsIt() throws Exception {
    HeapStorage<Integer> storage = filled();
    Table<Integer, TtlValue<Long>> table =
        table(
            storage,
            "expiring",
            new TtlSerializer<>(LongSerializer.INSTANCE, LongSerializer.INSTANCE));
    Cell<TtlValue<Long>> cell = new Cell<>(new TtlValue<>(null, 1));
    table.put(0, cell);
    table.changed(0, cell);

    assertThatThrownBy(() -> snapshot(storage)).hasRootCauseInstanceOf(NullPointerException.class);
  }

  @Test
  void sqlsIdsAreWrittenOnlyForARestore() throws Exception {
    RowDataSerializer keys = new RowDataSerializer(new BigIntType());
    HeapStorage<RowData> storage = open(keys, List.of());
    Table<Integer, Long> table = table(storage, "numbers", LongSerializer.INSTANCE);
    for (long id = 0; id < KEYS; id++) {
      storage.setKey(keys.toBinaryRow(GenericRowData.of(id)).copy());
      table.put(0, new Cell<>(id));
    }
    KeyedStateHandle taken = snapshot(storage);
    table.remove(0);

    HeapStorage<RowData> restored = open(keys, List.of(taken.getIntersection(ALL)));

    assertThat(taken).isInstanceOf(DeferredSnapshot.class);
    Table<Integer, Long> numbers = table(restored, "numbers", LongSerializer.INSTANCE);
    for (long id = 0; id < KEYS; id++) {
      restored.setKey(keys.toBinaryRow(GenericRowData.of(id)).copy());
      assertThat(numbers.get(0).value).isEqualTo(id);
    }
  }

  private static HeapStorage<Integer> filled() throws Exception {
    HeapStorage<Integer> storage = open(List.of());
    Table<Integer, Long> table = table(storage, "numbers", LongSerializer.INSTANCE);
    for (int key = 0; key < KEYS; key++) {
      storage.setKey(key);
      table.put(0, new Cell<>((long) key));
    }
    return storage;
  }

  private static <V> Table<Integer, V> table(
      HeapStorage<?> storage, String name, TypeSerializer<V> values) throws Exception {
    return storage.table(name, IntSerializer.INSTANCE, new CellSerializer<>(values));
  }

  private static KeyedStateHandle snapshot(HeapStorage<?> storage) throws Exception {
    var options = CheckpointOptions.forCheckpointWithDefaultLocation();
    return FutureUtils.runIfNotDoneAndGet(storage.snapshot(1, 0, null, options))
        .getJobManagerOwnedSnapshot();
  }

  private static HeapStorage<Integer> open(List<KeyedStateHandle> restored) throws Exception {
    return open(IntSerializer.INSTANCE, restored);
  }

  private static <K> HeapStorage<K> open(TypeSerializer<K> keys, List<KeyedStateHandle> restored)
      throws Exception {
    var recovery =
        Map.of("createLocalRecoveryConfig", LocalRecoveryConfig.BACKUP_AND_RECOVERY_DISABLED);
    var task =
        Map.of(
            "getUserCodeClassLoader",
            SimpleUserCodeClassLoader.create(HeapStorage.class.getClassLoader()),
            "getExecutionConfig",
            new ExecutionConfig(),
            "getTaskStateManager",
            answering(TaskStateManager.class, recovery));
    return new HeapStorage<>(
        new KeyedStateBackendParametersImpl<>(
            answering(Environment.class, task),
            new JobID(1, 1),
            "numbers",
            keys,
            ALL.getNumberOfKeyGroups(),
            ALL,
            null,
            () -> 0,
            new UnregisteredMetricsGroup(),
            restored,
            new CloseableRegistry()));
  }

  private static <T> T answering(Class<T> kind, Map<String, ?> answers) {
    return kind.cast(
        Proxy.newProxyInstance(
            kind.getClassLoader(),
            new Class<?>[] {kind},
            (proxy, method, arguments) -> answers.get(method.getName())));
  }
}
