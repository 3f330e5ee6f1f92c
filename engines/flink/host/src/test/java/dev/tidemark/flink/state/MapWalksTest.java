package dev.tidemark.flink.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.doubt.Doubts;
import dev.tidemark.flink.lineage.Register;
import java.io.File;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.IntSerializer;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.io.disk.iomanager.IOManager;
import org.apache.flink.runtime.io.disk.iomanager.IOManagerAsync;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyedStateBackendParametersImpl;
import org.apache.flink.runtime.state.LocalRecoveryConfig;
import org.apache.flink.runtime.state.StateBackend.KeyedStateBackendParameters;
import org.apache.flink.runtime.state.TaskStateManager;
import org.apache.flink.runtime.state.internal.InternalMapState;
import org.apache.flink.runtime.state.ttl.TtlStateFactory;
import org.apache.flink.runtime.taskmanager.TaskManagerRuntimeInfo;
import org.apache.flink.state.rocksdb.EmbeddedRocksDBStateBackend;
import org.apache.flink.util.SimpleUserCodeClassLoader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Walks of large maps, while the key and the namespace change, beside those on a real RocksDB. */
class MapWalksTest {
  private static final int KEYS = 3;
  private static final int NAMESPACES = 2;
  private static final int ENTRIES = 300;
  private static final int STEPS = 40_000;

  @TempDir private Path folder;

  private IOManager disks;

  @BeforeEach
  void open() {
    disks = new IOManagerAsync(folder.toString());
  }

  @AfterEach
  void close() throws Exception {
    disks.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, false, false",
    "2, true, false, false",
    "3, false, true, false",
    "4, true, true, true"
  })
  @SuppressWarnings({"unchecked", "rawtypes"})
  void aWalkStaysWhereItBegan(long seed, boolean reusesItsKey, boolean expires, boolean onTheHeap)
      throws Exception {
    Tuple1<Integer> reused = new Tuple1<>();
    IntFunction<Object> keys =
        number -> {
          reused.f0 = number;
          return reusesItsKey ? reused : (Object) number;
        };
    TypeSerializer<Object> serializer =
        reusesItsKey
            ? new TupleSerializer(Tuple1.class, new TypeSerializer[] {IntSerializer.INSTANCE})
            : (TypeSerializer) IntSerializer.INSTANCE;
    var task = task(serializer, onTheHeap);
    var real = new EmbeddedRocksDBStateBackend();
    real.setDbStoragePath(folder.toString());
    real.getMemoryConfiguration().setUseManagedMemory(false);

    List<String> expected = new Walks(real.createKeyedStateBackend(task), keys, expires).run(seed);
    List<String> seen =
        new Walks(new TracedKeyedBackend<>(task, Keeping.BYTES), keys, expires).run(seed);

    for (int step = 0; step < expected.size(); step++) {
      assertThat(seen.get(step)).as("step %d", step).isEqualTo(expected.get(step));
    }
  }

  /** Several walks are open at once, and the entries that they gave are used later too. */
  private static final class Walks {
    private final CheckpointableKeyedStateBackend<Object> backend;
    private final IntFunction<Object> keys;
    private final InternalMapState<Object, Integer, Integer, Integer> map;
    private final List<Iterator<?>> open = new ArrayList<>();
    private Iterable<?> notBegun = List.of();
    private Map.Entry<Integer, Integer> kept = new AbstractMap.SimpleEntry<>(0, 0);

    @SuppressWarnings("unchecked")
    Walks(
        CheckpointableKeyedStateBackend<Object> backend, IntFunction<Object> keys, boolean expires)
        throws Exception {
      this.backend = backend;
      this.keys = keys;
      var state = new MapStateDescriptor<>("map", IntSerializer.INSTANCE, IntSerializer.INSTANCE);
      if (expires) {
        state.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofDays(1)).build());
      }
      map =
          (InternalMapState<Object, Integer, Integer, Integer>)
              TtlStateFactory.createStateAndWrapWithTtlIfEnabled(
                  IntSerializer.INSTANCE, state, backend, () -> 0);
    }

    List<String> run(long seed) throws Exception {
      try {
        for (int place = 0; place < KEYS * NAMESPACES; place++) {
          backend.setCurrentKey(keys.apply(place % KEYS));
          map.setCurrentNamespace(place / KEYS);
          for (int entry = 0; entry < ENTRIES; entry++) {
            map.put(entry, place);
          }
        }
        SplittableRandom random = new SplittableRandom(seed);
        List<String> seen = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
          seen.add(String.valueOf(step(random, step)));
        }
        return seen;
      } finally {
        backend.dispose();
      }
    }

    private Object step(SplittableRandom random, int step) throws Exception {
      switch (random.nextInt(12)) {
        case 0 -> backend.setCurrentKey(keys.apply(random.nextInt(KEYS)));
        case 1 -> map.setCurrentNamespace(random.nextInt(NAMESPACES));
        case 2, 3 -> map.put(random.nextInt(ENTRIES), step);
        case 4 -> {
          return map.get(random.nextInt(ENTRIES)) + " " + kept.getValue();
        }
        case 5 -> notBegun = List.of(map.keys(), map.values(), map.entries()).get(step % 3);
        default -> {
          return advance(random, step);
        }
      }
      return "";
    }

    @SuppressWarnings("unchecked")
    private Object advance(SplittableRandom random, int step) {
      if (open.size() < 3) {
        return open.add(notBegun.iterator());
      }
      int which = random.nextInt(open.size());
      Iterator<?> walk = open.get(which);
      if (!walk.hasNext()) {
        open.remove(which);
        return "ended";
      }
      Object next = walk.next();
      String seen =
          next instanceof Map.Entry<?, ?> entry
              ? entry.getKey() + "=" + entry.getValue()
              : next.toString();
      if (random.nextInt(20) == 0) {
        walk.remove();
      } else if (next instanceof Map.Entry<?, ?> entry && random.nextInt(10) == 0) {
        kept.setValue(step);
        kept = (Map.Entry<Integer, Integer>) entry;
      }
      return seen;
    }
  }

  private KeyedStateBackendParameters<Object> task(TypeSerializer<Object> keys, boolean onTheHeap) {
    File directory = folder.toFile();
    Object environment =
        answering(
            Map.of(
                "getUserCodeClassLoader",
                SimpleUserCodeClassLoader.create(getClass().getClassLoader()),
                "getExecutionConfig",
                new ExecutionConfig(),
                "getIOManager",
                disks,
                "getJobID",
                new JobID(1, 1),
                "getTaskManagerInfo",
                answering(
                    Map.of(
                        "getTmpWorkingDirectory",
                        directory,
                        "getConfiguration",
                        new Configuration()),
                    TaskManagerRuntimeInfo.class),
                "getTaskStateManager",
                answering(
                    Map.of(
                        "createLocalRecoveryConfig",
                        LocalRecoveryConfig.BACKUP_AND_RECOVERY_DISABLED),
                    TaskStateManager.class),
                "register",
                new Register(new RunningTask(null, List.of(), new Doubts(true))),
                "usesHeapBackend",
                onTheHeap),
            Environment.class,
            StateSite.class);
    return new KeyedStateBackendParametersImpl<>(
        (Environment) environment,
        new JobID(1, 1),
        "walks",
        keys,
        1,
        KeyGroupRange.of(0, 0),
        null,
        () -> 0,
        new UnregisteredMetricsGroup(),
        List.of(),
        new CloseableRegistry());
  }

  /** Gives null to any other call. */
  private static Object answering(Map<String, Object> answers, Class<?>... kinds) {
    return Proxy.newProxyInstance(
        MapWalksTest.class.getClassLoader(),
        kinds,
        (proxy, method, arguments) -> answers.get(method.getName()));
  }
}
