package dev.tidemark.flink.task;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.coordinator.Coordinators;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.internals.RowShortcuts;
import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.lineage.Register;
import dev.tidemark.flink.lineage.StageProbe;
import dev.tidemark.flink.lineage.UnkeyedOperators;
import dev.tidemark.flink.network.ChainEnd;
import dev.tidemark.flink.network.DirectOutput;
import dev.tidemark.flink.network.InFlight;
import dev.tidemark.flink.network.TaskNetwork;
import dev.tidemark.flink.network.UnalignedInputs;
import dev.tidemark.flink.plan.JobPlan;
import dev.tidemark.flink.plan.StagePlan;
import dev.tidemark.flink.release.Release;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.ServiceTrouble;
import dev.tidemark.sim.spi.SimTask;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.taps.OrderTap;
import dev.tidemark.taps.WatermarkDuty;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.OperatorIDPair;
import org.apache.flink.runtime.checkpoint.CheckpointMetaData;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.CheckpointType;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.checkpoint.SnapshotType;
import org.apache.flink.runtime.source.event.AddSplitEvent;
import org.apache.flink.runtime.state.CheckpointStorageLocationReference;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.runtime.tasks.OneInputStreamTask;
import org.apache.flink.streaming.runtime.tasks.SourceOperatorStreamTask;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.streaming.runtime.tasks.TwoInputStreamTask;
import org.apache.flink.util.SerializedValue;
import org.jspecify.annotations.Nullable;

/**
 * One of Flink's own stream tasks, with no thread. Whatever the simulator asks of it is put in its
 * mailbox, and the mailbox is run until it has nothing left to do.
 */
public final class HostedTask implements SimTask {
  private final Trial trial;
  private final JobPlan job;
  private final StagePlan stage;
  private final TaskHost host;
  private final RunningTask running;
  private final TappedOperators tapped;
  private final Register register;
  private final ExecutorSteps executors;
  private final TaskNetwork network;
  private final SimulatedTimers timers;
  private final PeriodicFlush flushes;
  private final AwakeAtTheEnd awake = new AwakeAtTheEnd();
  private final TaskEnvironment environment;
  private final @Nullable SourceEvents events;
  private @Nullable StreamTask<?, ?> task;
  private @Nullable UnalignedInputs unaligned;
  private int callDepth;
  private boolean discarded;

  public HostedTask(
      Trial trial,
      JobPlan job,
      TaskHost host,
      RestoredOperators checkpoint,
      @Nullable OrderTap order) {
    this.trial = trial;
    this.job = job;
    this.host = host;
    stage = job.stages().get(host.stage());
    running = new RunningTask(host, trial.bindings(), trial.doubts());
    running.showOrderTo(order);
    running.onWatermarkRead(trial.eventTimers()::aWatermarkIsRead);
    tapped = new TappedOperators(host, job);
    register = new Register(running);
    executors = new ExecutorSteps(host, trial, register, this::call);
    running.handWorkTo(executors.pending);
    network = new TaskNetwork(running, stage, register);
    timers =
        new SimulatedTimers(
            host, job.executionConfig().getAutoWatermarkInterval(), trial.ticks(), this::call);
    flushes = new PeriodicFlush(host, job, this::call);
    environment = new TaskEnvironment(trial, job, host, network, register, checkpoint);
    events = stage.source() == null ? null : connectToCoordinator(checkpoint);
    LastTimers last = new LastTimers(host, timers, environment.clockTimers(), this::call);
    network.deferEnd(
        job.isEndless() ? end -> last.waitThen(flushes.before(end)) : this::endAsInProduction);
    running.letSpareReadersIdle(stage.idlesWithoutPartitions());
    running.lingerFor(
        List.of(
            () -> {
              awake.waitBegins();
              return trial.expiries().lingerMillis();
            },
            () -> trial.expiries().waitForTimersMillis(environment.epochNowMillis()),
            last::roundMillis));
  }

  /** Flink lists a chain's operators from its end, so the source is the last. */
  private SourceEvents connectToCoordinator(RestoredOperators checkpoint) {
    List<OperatorIDPair> operators = stage.vertex().getOperatorIDs();
    Coordinators.Saved saved = checkpoint.sourceOf(operators.get(operators.size() - 1));
    SourceEvents own =
        new SourceEvents(trial.coordinators().lineTo(running, job, saved), host, job.userCode());
    running.readsFor(own.line, trial.shortcuts());
    environment.sendEventsTo(own);
    return own;
  }

  @Override
  public void start() throws Exception {
    call(
        () -> {
          host.tap().watermarkDuty(stage.watermarks());
          if (!Release.ADVANCES_WHILE_ALL_INPUTS_ARE_IDLE) {
            host.tap().staysWhileAllInputsAreIdle();
          }
          environment.getTaskStateManager().claim(job, trial.backends());
          if (events != null) {
            events.line.taskStarts(environment.getExecutionId());
          }
          StreamTask<?, ?> created = create();
          task = created;
          Internals.unthread(created, timers, new InlineExecutor(this::runAsynchronousWork));
          Internals.replaceConfiguration(created, stage.wiring()::viewOf);
          running.watchMail(Internals.mailboxOf(created)::hasMail);
          long salt = ((long) host.attempt() << 32) + (host.stage() << 16) + host.subtask();
          network.connectOutputs(
              created, !trial.shortcuts(), new SplittableRandom(trial.seed() + salt));
          environment.beforeOpening(
              () -> {
                if (trial.shortcuts()) {
                  DirectOutput.install(created);
                  if (TableInternals.PRESENT) {
                    Internals.operatorsOf(created).forEach(RowShortcuts::install);
                  }
                }
                tapped.attach(created);
                ChainEnd.attach(created, stage, host.tap());
                if (stage.watermarks() != WatermarkDuty.NONE) {
                  AssignerProbe.attach(created, stage.timekeepers(), running);
                }
                TimestampProbe.attach(created, stage.timestamps(), running);
                StagePlan.Tapped own = stage.tapped();
                if (own != null) {
                  StageProbe.attach(
                      created,
                      own.node(),
                      own.stage(),
                      own.partnerInput(),
                      trial.lostWatermarks().grantsAny(),
                      register,
                      host.tap());
                }
                UnkeyedOperators.trace(created, stage.tracing(), register);
                FlushBeforeIdle.attach(created, job.buffers().emptiedBeforeIdle());
                flushes.attach(created);
                if (stage.inputs().isEmpty()) {
                  awake.attach(created);
                }
                PlacedRows.attach(created, running, job);
              });
          created.restore();
          boolean headRestored =
              environment.getTaskStateManager().has(created.getConfiguration().getOperatorID());
          List<List<InFlight>> inFlight = environment.getTaskStateManager().inFlight();
          environment.getTaskStateManager().release();
          tapped.opened();
          if (trial.shortcuts() && TableInternals.PRESENT) {
            Internals.operatorsOf(created).forEach(RowShortcuts::afterOpening);
          }
          network.connectInputs(created, trial.shortcuts(), this::runMailbox);
          if (job.aligned() && job.own().unaligned()) {
            letBarriersOvertake(created, inFlight);
          }
          if (events != null) {
            events.connect(created, this::call);
          }
          if (stage.source() != null && !stage.source().isEnumerated() && !headRestored) {
            assignSplits(created, stage.source());
          }
        });
  }

  /** The task first takes the records that came with the end. */
  private void endAsInProduction(TaskHost.Action end) {
    host.schedule(
        0,
        () -> {
          host.beforeEndOfInput();
          call(end);
        });
  }

  /** Flink aligns all the inputs of a task if one is pointwise, a broadcast, or inside a sink. */
  private void letBarriersOvertake(StreamTask<?, ?> created, List<List<InFlight>> restored)
      throws Exception {
    List<StreamEdge> edges =
        new StreamConfig(stage.vertex().getConfiguration()).getInPhysicalEdges(job.userCode());
    if (!edges.isEmpty() && edges.stream().allMatch(StreamEdge::supportsUnalignedCheckpoints)) {
      unaligned = new UnalignedInputs(created, edges, network, register, this::call, job);
      host.letBarriersOvertake(unaligned);
      boolean assignsAfterRescale =
          stage.watermarks() == WatermarkDuty.ASSIGNS && restored.size() != host.parallelism();
      new InFlightReplay(created, environment, unaligned, assignsAfterRescale, this::call)
          .run(restored);
    }
  }

  private StreamTask<?, ?> create() throws Exception {
    if (stage.inputs().isEmpty()) {
      return new SourceOperatorStreamTask<>(environment);
    }
    return stage.vertex().getInvokableClassName().equals(TwoInputStreamTask.class.getName())
        ? new TwoInputStreamTask<>(environment)
        : new OneInputStreamTask<>(environment);
  }

  private <S extends SourceSplit> void assignSplits(
      StreamTask<?, ?> reader, BoundSource<?, S> source) throws Exception {
    List<S> splits = source.initialSplits();
    reader.dispatchOperatorEvent(
        reader.getConfiguration().getOperatorID(),
        new SerializedValue<>(new AddSplitEvent<>(splits, source.getSplitSerializer())));
  }

  @Override
  public void step() throws Exception {
    call(
        () -> {
          if (stage.inputs().isEmpty() && !host.backpressured()) {
            running.beginStep();
          }
          do {
            runMailbox();
          } while (network.takeParcel());
          register.clear();
          timers.stepped();
          flushes.stepped();
        });
  }

  @Override
  public void triggerCheckpoint(long checkpoint) throws Exception {
    trigger(checkpoint, CheckpointType.CHECKPOINT);
  }

  /** The backend built for simulation has no canonical format. */
  @Override
  public void stopWithSavepoint(long savepoint) throws Exception {
    trigger(savepoint, SavepointType.suspend(SavepointFormatType.NATIVE));
  }

  private void trigger(long checkpoint, SnapshotType type) throws Exception {
    CheckpointOptions options =
        CheckpointOptions.forConfig(
            type,
            CheckpointStorageLocationReference.getDefault(),
            job.aligned(),
            false,
            CheckpointOptions.NO_ALIGNED_CHECKPOINT_TIME_OUT);
    CheckpointMetaData metadata = new CheckpointMetaData(checkpoint, host.epochNowMillis());
    if (events != null) {
      events.triggered(checkpoint);
    }
    post(() -> started().triggerCheckpointAsync(metadata, options));
  }

  @Override
  public void notifyComplete(long checkpoint) throws Exception {
    executors.pending.checkpointCompleted(checkpoint);
    post(() -> started().notifyCheckpointCompleteAsync(checkpoint));
  }

  @Override
  public void notifyAborted(long checkpoint, long newestComplete) throws Exception {
    post(() -> started().notifyCheckpointAbortAsync(checkpoint, newestComplete));
  }

  /** The future says nothing new: mail that fails also throws out of the mailbox. */
  private void post(Supplier<Future<?>> mail) throws Exception {
    call(
        () -> {
          Future<?> unused = mail.get();
        });
  }

  /** Flink hands over a snapshot's upload at the barrier. All other work is done at once. */
  private void runAsynchronousWork(Runnable work) {
    Internals.adoptSnapshot(started(), work)
        .ifPresentOrElse(
            snapshot -> {
              running.heldRows().barrierPassed();
              executors.pending.snapshotTaken(snapshot.checkpoint());
              environment.operatorStateChecks().snapshotTaken();
              var watermarks = environment.watermarksToSave();
              List<InFlight> inFlight =
                  unaligned == null ? List.of() : unaligned.savedFor(snapshot.checkpoint());
              Coordinators.Saved source =
                  events == null ? Coordinators.Saved.NOTHING : events.toSave();
              tapped.snapshotted(snapshot.checkpoint());
              host.snapshotTaken(
                  snapshot.checkpoint(),
                  () ->
                      TaskSnapshot.finish(
                          snapshot,
                          host.name(),
                          job.own().backend(),
                          stage.finishing(),
                          watermarks,
                          inFlight,
                          source,
                          RestoredOperators.Author.of(host)));
            },
            work);
  }

  @Override
  public void servicesSuffer(ServiceTrouble trouble) {
    if (!trial.reliableLookups()) {
      environment.services().forEach(service -> service.suffer(trouble));
    }
  }

  @Override
  public void close() throws Exception {
    StreamTask<?, ?> open = task;
    if (open != null) {
      executors.pending.taskCloses();
      run(
          () -> {
            open.cancel();
            open.cleanUp(null);
          });
    }
  }

  @Override
  public void discard() {
    discarded = true;
    if (callDepth > 0) {
      return;
    }
    environment.getTaskStateManager().release();
    executors.pending.drop();
    network.disconnect();
    if (events != null) {
      events.line.cut();
    }
    environment.clockTimers().clear();
    environment.asynchronousState().drains().clear();
    timers.forget();
    flushes.forget();
    unaligned = null;
    running.watchMail(() -> false);
    if (task != null) {
      Internals.hollowOut(task);
      task = null;
    }
  }

  /** Runs an action, then all the mail that it has caused, and sends what was emitted. */
  private void call(TaskHost.Action action) throws Exception {
    run(
        () -> {
          action.run();
          runMailbox();
          executors.catchUpAtTheEnd();
          if (callDepth == 1 && environment.asynchronousState().drain()) {
            runMailbox();
          }
          network.flush();
          if (callDepth == 1) {
            executors.pending.stepEnds();
          }
        });
  }

  private void run(TaskHost.Action action) throws Exception {
    RunningTask before = RunningTask.enter(running);
    enterSandbox(running);
    ClassLoader callersCode = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(job.userCode());
    callDepth++;
    try {
      register.clear();
      action.run();
    } catch (Exception e) {
      executors.taskThrew();
      throw Failures.unwrapped(e);
    } catch (LinkageError e) {
      Failures.requireLinked(e);
      throw e;
    } finally {
      callDepth--;
      Thread.currentThread().setContextClassLoader(callersCode);
      RunningTask.enter(before);
      if (before != null) {
        enterSandbox(before);
      } else {
        Sandbox.leaveTask();
      }
      if (discarded) {
        discard();
      }
    }
  }

  private static void enterSandbox(RunningTask task) {
    TaskHost its = task.host();
    Sandbox.enterTask(its.stage(), its.subtask(), its.restarts(), task.pendingWork());
  }

  private void runMailbox() throws Exception {
    StreamTask<?, ?> flink = started();
    while (flink.runMailboxStep()) {
      environment.throwIfFailed();
    }
    environment.throwIfFailed();
  }

  private StreamTask<?, ?> started() {
    if (task == null) {
      throw new EngineFailure("Task " + host.name() + " is not running.");
    }
    return task;
  }
}
