package dev.tidemark.flink.coordinator;

import java.util.function.Consumer;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobInfo;
import org.apache.flink.metrics.groups.OperatorCoordinatorMetricGroup;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.metrics.groups.InternalOperatorCoordinatorMetricGroup;
import org.apache.flink.runtime.operators.coordination.CoordinatorStore;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.jspecify.annotations.Nullable;

/** What a job manager would tell a coordinator. */
record JobManagerContext(
    JobInfo job,
    OperatorID operator,
    int parallelism,
    ClassLoader userCode,
    CoordinatorStore store,
    Consumer<Throwable> onFailure)
    implements OperatorCoordinator.Context {

  @SuppressWarnings({"MissingOverride", "EffectivelyPrivate"}) // Flink 2 asks for it.
  public JobID getJobID() {
    return job.getJobId();
  }

  @SuppressWarnings("EffectivelyPrivate") // Flink 2.4 asks for it.
  public JobInfo getJobInfo() {
    return job;
  }

  @Override
  public OperatorID getOperatorId() {
    return operator;
  }

  @Override
  public OperatorCoordinatorMetricGroup metricGroup() {
    return new InternalOperatorCoordinatorMetricGroup(new UnregisteredMetricsGroup());
  }

  @Override
  public void failJob(Throwable cause) {
    onFailure.accept(cause);
  }

  @Override
  public int currentParallelism() {
    return parallelism;
  }

  @Override
  public ClassLoader getUserCodeClassloader() {
    return userCode;
  }

  @Override
  public CoordinatorStore getCoordinatorStore() {
    return store;
  }

  @Override
  public boolean isConcurrentExecutionAttemptsSupported() {
    return false;
  }

  @Override
  public @Nullable CheckpointCoordinator getCheckpointCoordinator() {
    return null;
  }
}
