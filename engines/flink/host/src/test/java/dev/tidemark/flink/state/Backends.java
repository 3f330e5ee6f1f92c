package dev.tidemark.flink.state;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.doubt.Doubts;
import dev.tidemark.flink.lineage.Register;
import java.io.File;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.io.disk.iomanager.IOManagerAsync;
import org.apache.flink.runtime.state.CheckpointableKeyedStateBackend;
import org.apache.flink.runtime.state.KeyGroupRange;
import org.apache.flink.runtime.state.KeyedStateBackendParametersImpl;
import org.apache.flink.runtime.state.LocalRecoveryConfig;
import org.apache.flink.runtime.state.StateBackend.KeyedStateBackendParameters;
import org.apache.flink.runtime.state.TaskStateManager;
import org.apache.flink.runtime.taskmanager.TaskManagerRuntimeInfo;
import org.apache.flink.state.rocksdb.EmbeddedRocksDBStateBackend;
import org.apache.flink.util.SimpleUserCodeClassLoader;

/** Makes a real RocksDB backend, and the host's likeness of it. */
final class Backends implements AutoCloseable {
  private final Path folder;
  private final IOManagerAsync disks;

  Backends(Path folder) {
    this.folder = folder;
    disks = new IOManagerAsync(folder.toString());
  }

  CheckpointableKeyedStateBackend<Object> rocksDb(TypeSerializer<Object> keys) throws Exception {
    var real = new EmbeddedRocksDBStateBackend();
    real.setDbStoragePath(folder.toString());
    real.getMemoryConfiguration().setUseManagedMemory(false);
    return real.createKeyedStateBackend(task(keys, false));
  }

  CheckpointableKeyedStateBackend<Object> copying(TypeSerializer<Object> keys, boolean onTheHeap)
      throws Exception {
    return new TracedKeyedBackend<>(task(keys, onTheHeap), Keeping.BYTES);
  }

  @Override
  public void close() {
    try {
      disks.close();
    } catch (Exception e) {
      throw new IllegalStateException(e);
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
        "state",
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
        Backends.class.getClassLoader(),
        kinds,
        (proxy, method, arguments) -> answers.get(method.getName()));
  }
}
