package dev.tidemark.flink.task;

import dev.tidemark.flink.doubt.TimeDoubt;
import dev.tidemark.flink.lineage.Register;
import dev.tidemark.flink.lineage.Tracing;
import dev.tidemark.flink.lookup.LookupService;
import dev.tidemark.flink.network.TaskNetwork;
import dev.tidemark.flink.plan.JobPlan;
import dev.tidemark.flink.plan.StagePlan;
import dev.tidemark.flink.state.AbandonedState;
import dev.tidemark.flink.state.AsynchronousState;
import dev.tidemark.flink.state.ClockTimers;
import dev.tidemark.flink.state.EventTimers;
import dev.tidemark.flink.state.Expiries;
import dev.tidemark.flink.state.OperatorStateChecks;
import dev.tidemark.flink.state.OperatorWatermark;
import dev.tidemark.flink.state.StateScales;
import dev.tidemark.flink.state.StateSite;
import dev.tidemark.flink.storage.Lookahead;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobInfo;
import org.apache.flink.api.common.JobInfoImpl;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.common.TaskInfoImpl;
import org.apache.flink.api.common.operators.MailboxExecutor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.accumulators.AccumulatorRegistry;
import org.apache.flink.runtime.checkpoint.CheckpointException;
import org.apache.flink.runtime.executiongraph.ExecutionAttemptID;
import org.apache.flink.runtime.executiongraph.ExecutionGraphID;
import org.apache.flink.runtime.io.network.api.writer.ResultPartitionWriter;
import org.apache.flink.runtime.io.network.partition.consumer.IndexedInputGate;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertexID;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.jobgraph.tasks.TaskOperatorEventGateway;
import org.apache.flink.runtime.scheduler.strategy.ExecutionVertexID;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;
import org.apache.flink.runtime.taskmanager.TaskExecutionState;
import org.apache.flink.runtime.taskmanager.TaskManagerActions;
import org.apache.flink.shaded.netty4.io.netty.buffer.Unpooled;
import org.apache.flink.util.SimpleUserCodeClassLoader;
import org.apache.flink.util.UserCodeClassLoader;
import org.jspecify.annotations.Nullable;

/** What a task manager would tell a task, and be told by it, answered from the simulator. */
final class TaskEnvironment extends AbsentCluster
    implements LookupService.Site, StateSite, TaskManagerActions {
  private final Trial trial;
  private final JobGraph graph;
  private final ClassLoader userCode;
  private final StagePlan stage;
  private final TaskHost host;
  private final Register register;
  private final TaskNetwork network;
  private final IndexedInputGate[] gates;
  private final ResultPartitionWriter[] writers;
  private final JobID jobId;
  private final ExecutionAttemptID attempt;
  private final TaskInfo info;
  private final Configuration configuration;
  private final RestoredState state;
  private final AccumulatorRegistry accumulators;
  private final ExecutionConfig executionConfig;
  private final Map<OperatorID, OperatorWatermark> watermarks = new HashMap<>();
  private final OperatorStateChecks operatorStateChecks = new OperatorStateChecks(this::keeps);
  private final List<LookupService> services = new ArrayList<>();
  private final List<ClockTimers> clockTimers = new ArrayList<>();
  private final AsynchronousState asynchronousState;
  private final boolean endless;
  private final boolean recordsMatter;
  private @Nullable MailboxExecutor mailbox;
  private @Nullable Throwable failure;
  private @Nullable Runnable beforeOpening;
  private @Nullable TaskOperatorEventGateway coordinator;

  TaskEnvironment(
      Trial trial,
      JobPlan job,
      TaskHost host,
      TaskNetwork network,
      Register register,
      RestoredOperators checkpoint) {
    this.trial = trial;
    this.host = host;
    this.register = register;
    this.network = network;
    graph = job.graph();
    endless = job.isEndless();
    recordsMatter = job.own().release().differsOnRecords();
    asynchronousState =
        new AsynchronousState(
            trial.seed() + Objects.hash(host.stage(), host.subtask(), host.attempt()),
            new ArrayList<>());
    userCode = job.userCode();
    executionConfig = job.executionConfig();
    stage = job.stages().get(host.stage());
    gates = network.gates();
    writers = network.writers();
    jobId = new JobID(trial.seed(), host.jobId().hashCode());
    attempt =
        new ExecutionAttemptID(
            ExecutionGraphID.fromByteBuf(Unpooled.wrappedBuffer(jobId.getBytes())),
            new ExecutionVertexID(getJobVertexId(), host.subtask()),
            host.taskAttempt());
    info =
        new TaskInfoImpl(
            stage.vertex().getName(),
            stage.keyGroups(),
            host.subtask(),
            host.parallelism(),
            host.taskAttempt());
    // Starting a task clears parts of its configuration.
    configuration = new Configuration(stage.vertex().getConfiguration());
    state = new RestoredState(host, stage, checkpoint);
    accumulators = new AccumulatorRegistry(jobId, attempt);
  }

  @Override
  public AsynchronousState asynchronousState() {
    return asynchronousState;
  }

  @Override
  public OperatorWatermark watermark(OperatorID operator, int node, String name) {
    OperatorWatermark watermark =
        new OperatorWatermark(
            trial.lostWatermarks(),
            register,
            operator,
            name,
            stage.punctual().contains(node),
            state.savedWatermarks(operator),
            host.subtask(),
            host.parallelism());
    watermarks.put(operator, watermark);
    return watermark;
  }

  @Override
  public Expiries expiries() {
    return trial.expiries();
  }

  @Override
  public StateScales scales() {
    return trial.scales();
  }

  @Override
  public AbandonedState abandonedState() {
    return trial.abandonedState();
  }

  @Override
  public void keeps(TypeSerializer<?> serializer) {
    if (recordsMatter) {
      trial.records().stateOpened(serializer);
    }
  }

  @Override
  public EventTimers eventTimers() {
    return trial.eventTimers();
  }

  @Override
  public boolean isEndless() {
    return endless;
  }

  @Override
  public void addClockTimers(ClockTimers timers) {
    clockTimers.add(timers);
  }

  List<ClockTimers> clockTimers() {
    return clockTimers;
  }

  @Override
  public TaskHost host() {
    return host;
  }

  @Override
  public OperatorStateChecks operatorStateChecks() {
    return operatorStateChecks;
  }

  long assumedWatermark(OperatorID operator, int oldSubtask) {
    OperatorWatermark watermark = watermarks.get(operator);
    return watermark == null ? Long.MIN_VALUE : watermark.assumed(oldSubtask);
  }

  /** Those of the keyed operators, as they are now. */
  Map<OperatorID, Long> watermarksToSave() {
    Map<OperatorID, Long> now = new HashMap<>();
    watermarks.forEach((operator, watermark) -> now.put(operator, watermark.toSave()));
    return now;
  }

  @Override
  public void register(LookupService service) {
    services.add(service);
  }

  List<LookupService> services() {
    return services;
  }

  /** Flink reports a timer's failure here, instead of throwing it. */
  @Override
  public void failExternally(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  void throwIfFailed() throws Exception {
    if (failure != null) {
      org.apache.flink.util.ExceptionUtils.rethrowException(failure);
    }
  }

  @Override
  public void failTask(ExecutionAttemptID task, Throwable cause) {
    failExternally(cause);
  }

  @Override
  public void notifyFatalError(String message, Throwable cause) {
    failExternally(cause);
  }

  @Override
  public void updateTaskExecutionState(TaskExecutionState unused) {}

  @Override
  public void notifyEndOfData(ExecutionAttemptID task) {
    host.endOfInput();
  }

  @Override
  public void declineCheckpoint(long checkpoint, CheckpointException cause) {
    host.decline(checkpoint);
  }

  @Override
  public TaskManagerActions getTaskManagerActions() {
    return this;
  }

  @Override
  public boolean usesHeapBackend() {
    return !trial.shortcuts();
  }

  @Override
  public Register register() {
    return register;
  }

  @Override
  public void addLookahead(Lookahead lookahead) {
    network.addLookahead(lookahead);
  }

  @Override
  public Tracing tracing(int node) {
    return stage.tracing().getOrDefault(node, Tracing.NONE);
  }

  @Override
  public @Nullable TimeDoubt timeDoubt(int node) {
    return stage.timeDoubts().get(node);
  }

  void beforeOpening(Runnable once) {
    beforeOpening = once;
  }

  @Override
  public void beforeOpening() {
    if (beforeOpening != null) {
      beforeOpening.run();
      beforeOpening = null;
    }
  }

  @Override
  public long epochNowMillis() {
    return host.epochNowMillis();
  }

  @Override
  public ExecutionConfig getExecutionConfig() {
    return executionConfig;
  }

  @Override
  public GlobalAggregateManager getGlobalAggregateManager() {
    return trial.guardAggregates().seenBy(host);
  }

  void sendEventsTo(TaskOperatorEventGateway gateway) {
    coordinator = gateway;
  }

  @Override
  public TaskOperatorEventGateway getOperatorCoordinatorEventGateway() {
    return coordinator == null ? super.getOperatorCoordinatorEventGateway() : coordinator;
  }

  @Override
  public JobID getJobID() {
    return jobId;
  }

  @Override
  public JobVertexID getJobVertexId() {
    return stage.vertex().getID();
  }

  @Override
  public ExecutionAttemptID getExecutionId() {
    return attempt;
  }

  @Override
  public Configuration getTaskConfiguration() {
    return configuration;
  }

  @Override
  public Configuration getJobConfiguration() {
    return graph.getJobConfiguration();
  }

  @Override
  public JobInfo getJobInfo() {
    return new JobInfoImpl(jobId, graph.getName());
  }

  @Override
  public TaskInfo getTaskInfo() {
    return info;
  }

  @Override
  public UserCodeClassLoader getUserCodeClassLoader() {
    return SimpleUserCodeClassLoader.create(userCode);
  }

  @Override
  public RestoredState getTaskStateManager() {
    return state;
  }

  @Override
  public AccumulatorRegistry getAccumulatorRegistry() {
    return accumulators;
  }

  @Override
  public ResultPartitionWriter getWriter(int index) {
    return writers[index];
  }

  @Override
  public ResultPartitionWriter[] getAllWriters() {
    return writers;
  }

  @Override
  public IndexedInputGate getInputGate(int index) {
    return gates[index];
  }

  @Override
  public IndexedInputGate[] getAllInputGates() {
    return gates;
  }

  @Override
  public void setMainMailboxExecutor(MailboxExecutor executor) {
    mailbox = executor;
  }

  @Override
  public MailboxExecutor getMainMailboxExecutor() {
    return Objects.requireNonNull(mailbox);
  }
}
