package dev.tidemark.flink.task;

import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.release.ReleaseEnvironment;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.File;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.broadcast.BroadcastVariableManager;
import org.apache.flink.runtime.checkpoint.CheckpointMetrics;
import org.apache.flink.runtime.checkpoint.TaskStateSnapshot;
import org.apache.flink.runtime.checkpoint.channel.ChannelStateWriteRequestExecutorFactory;
import org.apache.flink.runtime.externalresource.ExternalResourceInfoProvider;
import org.apache.flink.runtime.io.disk.iomanager.IOManager;
import org.apache.flink.runtime.io.network.TaskEventDispatcher;
import org.apache.flink.runtime.jobgraph.JobType;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.jobgraph.tasks.InputSplitProvider;
import org.apache.flink.runtime.jobgraph.tasks.TaskOperatorEventGateway;
import org.apache.flink.runtime.memory.HeapMemoryManager;
import org.apache.flink.runtime.memory.MemoryManager;
import org.apache.flink.runtime.memory.SharedResources;
import org.apache.flink.runtime.metrics.groups.TaskMetricGroup;
import org.apache.flink.runtime.metrics.groups.UnregisteredMetricGroups;
import org.apache.flink.runtime.operators.coordination.CoordinationRequest;
import org.apache.flink.runtime.operators.coordination.CoordinationResponse;
import org.apache.flink.runtime.operators.coordination.OperatorEvent;
import org.apache.flink.runtime.query.TaskKvStateRegistry;
import org.apache.flink.runtime.taskmanager.TaskManagerRuntimeInfo;
import org.apache.flink.util.SerializedValue;
import org.jspecify.annotations.Nullable;

/** The parts of a task's environment that only a real cluster has, or that no trial uses. */
abstract class AbsentCluster implements ReleaseEnvironment {
  private static final IOManager IO = Internals.disklessIoManager();

  private final TaskManagerRuntimeInfo machine =
      new TaskManagerConfigurationOnly(new Configuration());
  private final TaskMetricGroup metrics =
      UnregisteredMetricGroups.createUnregisteredTaskMetricGroup();
  private final SharedResources sharedResources = new SharedResources();

  static EngineFailure absent(String what) {
    return new EngineFailure("The job uses " + what + ", which a trial does not have.");
  }

  @Override
  public final JobType getJobType() {
    return JobType.STREAMING;
  }

  @Override
  public final TaskManagerRuntimeInfo getTaskManagerInfo() {
    return machine;
  }

  @Override
  public final TaskMetricGroup getMetricGroup() {
    return metrics;
  }

  @Override
  public final IOManager getIOManager() {
    return IO;
  }

  @Override
  public final MemoryManager getMemoryManager() {
    return new HeapMemoryManager();
  }

  @Override
  public final SharedResources getSharedResources() {
    return sharedResources;
  }

  @Override
  public final Map<String, Future<org.apache.flink.core.fs.Path>> getDistributedCacheEntries() {
    return Map.of();
  }

  @Override
  public final ExternalResourceInfoProvider getExternalResourceInfoProvider() {
    return ExternalResourceInfoProvider.NO_EXTERNAL_RESOURCES;
  }

  @Override
  public final @Nullable TaskKvStateRegistry getTaskKvStateRegistry() {
    return null;
  }

  /** Only a source has a coordinator, and its task has another gateway. */
  @Override
  public TaskOperatorEventGateway getOperatorCoordinatorEventGateway() {
    return new TaskOperatorEventGateway() {
      @Override
      public void sendOperatorEventToCoordinator(
          OperatorID operator, SerializedValue<OperatorEvent> event) {}

      @Override
      public CompletableFuture<CoordinationResponse> sendRequestToCoordinator(
          OperatorID operator, SerializedValue<CoordinationRequest> request) {
        throw absent("an operator coordinator");
      }
    };
  }

  @Override
  public final InputSplitProvider getInputSplitProvider() {
    throw absent("input splits");
  }

  @Override
  public final BroadcastVariableManager getBroadcastVariableManager() {
    throw absent("broadcast variables");
  }

  @Override
  public final TaskEventDispatcher getTaskEventDispatcher() {
    throw absent("task events");
  }

  @Override
  public final ChannelStateWriteRequestExecutorFactory getChannelStateExecutorFactory() {
    throw absent("unaligned checkpoints");
  }

  @Override
  public final void acknowledgeCheckpoint(long checkpoint, CheckpointMetrics unused) {}

  @Override
  public final void acknowledgeCheckpoint(
      long checkpoint, CheckpointMetrics unused, TaskStateSnapshot state) {}

  private record TaskManagerConfigurationOnly(Configuration configuration)
      implements TaskManagerRuntimeInfo {
    @Override
    public Configuration getConfiguration() {
      return configuration;
    }

    @Override
    public String[] getTmpDirectories() {
      return IO.getSpillingDirectoriesPaths();
    }

    @Override
    public boolean shouldExitJvmOnOutOfMemoryError() {
      return false;
    }

    @Override
    public String getTaskManagerExternalAddress() {
      return "simulated";
    }

    @Override
    public File getTmpWorkingDirectory() {
      return IO.getSpillingDirectories()[0];
    }
  }
}
