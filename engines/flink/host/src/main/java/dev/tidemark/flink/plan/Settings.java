package dev.tidemark.flink.plan;

import dev.tidemark.flink.release.Release;
import dev.tidemark.flink.state.Keeping;
import dev.tidemark.flink.state.TracedBackend;
import java.time.Duration;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.MetricOptions;
import org.apache.flink.configuration.StateBackendOptions;
import org.apache.flink.configuration.StateChangelogOptions;
import org.apache.flink.runtime.state.StateBackendLoader;
import org.apache.flink.runtime.state.storage.JobManagerCheckpointStorage;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;

/** Fits a job's configuration to a trial, in which storage and the network are simulated. */
final class Settings {
  /** The simulator decides how many overlap. Tasks use the limit to remember aborted ones. */
  private static final int CONCURRENT_CHECKPOINTS = 128;

  private Settings() {}

  static void adapt(Configuration job, boolean bounded, Blockers blockers) {
    RuntimeExecutionMode mode = job.get(ExecutionOptions.RUNTIME_MODE);
    if (mode == RuntimeExecutionMode.BATCH) {
      blockers.add("The job runs in batch mode. Only streaming jobs are hosted.");
    } else if (mode == RuntimeExecutionMode.AUTOMATIC && bounded) {
      blockers.add(
          "All the job's sources are bounded, so AUTOMATIC runs it in batch mode. Only streaming jobs are hosted: set its runtime mode to STREAMING.");
    }
    if (job.getOptional(CheckpointingOptions.CHECKPOINTING_INTERVAL)
            .orElse(Duration.ZERO)
            .toMillis()
        <= 0) {
      blockers.add(
          "The job takes no checkpoints, so it cannot recover. Call enableCheckpointing, or if your"
              + " cluster enables them, set execution.checkpointing.interval in"
              + " pipeline.configuration.");
    }
    job.set(ExecutionOptions.RUNTIME_MODE, RuntimeExecutionMode.STREAMING);
    job.set(ExecutionOptions.BUFFER_TIMEOUT_ENABLED, false);
    Release.adapt(job);
    job.set(CheckpointingOptions.ENABLE_UNALIGNED, false);
    job.set(CheckpointingOptions.MAX_CONCURRENT_CHECKPOINTS, CONCURRENT_CHECKPOINTS);
    job.set(StateBackendOptions.STATE_BACKEND, StateBackendLoader.HASHMAP_STATE_BACKEND_NAME);
    job.set(StateChangelogOptions.ENABLE_STATE_CHANGE_LOG, false);
    job.removeConfig(CheckpointingOptions.CHECKPOINT_STORAGE);
    job.removeConfig(CheckpointingOptions.CHECKPOINTS_DIRECTORY);
    job.removeConfig(CheckpointingOptions.SAVEPOINT_DIRECTORY);
    job.removeConfig(MetricOptions.LATENCY_INTERVAL);
  }

  /** Changes the finished graph, since operators may have settings of their own. */
  static void adapt(StreamGraph graph, Keeping keeping) {
    TracedBackend backend = new TracedBackend(keeping);
    graph.setStateBackend(backend);
    graph.setTimerServiceProvider(backend);
    graph.setCheckpointStorage(new JobManagerCheckpointStorage(Integer.MAX_VALUE));
    for (StreamNode node : graph.getStreamNodes()) {
      for (StreamEdge edge : node.getOutEdges()) {
        edge.setBufferTimeout(ExecutionOptions.DISABLED_NETWORK_BUFFER_TIMEOUT);
      }
    }
  }
}
