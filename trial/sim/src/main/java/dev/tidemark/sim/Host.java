package dev.tidemark.sim;

import dev.tidemark.api.Log;
import dev.tidemark.api.Store;
import dev.tidemark.sim.spi.BackingStore;
import dev.tidemark.sim.spi.Dataflow;
import dev.tidemark.sim.spi.EngineTap;
import dev.tidemark.sim.spi.Health;
import dev.tidemark.sim.spi.Inlet;
import dev.tidemark.sim.spi.InputReach;
import dev.tidemark.sim.spi.JobManagerHost;
import dev.tidemark.sim.spi.LogOffsets;
import dev.tidemark.sim.spi.Outlet;
import dev.tidemark.sim.spi.OutsideSystem;
import dev.tidemark.sim.spi.ReadBackStore;
import dev.tidemark.sim.spi.StoreCall;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.sim.spi.UnalignedTask;
import dev.tidemark.sim.trace.Trace;
import dev.tidemark.spec.faults.Role;
import dev.tidemark.verdict.Ending;
import dev.tidemark.workload.events.Workload;
import dev.tidemark.workload.producers.RecordEncoder;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The face that one task's run shows to its engine. */
record Host(
    World world,
    TaskRun run,
    Dataflow dataflow,
    @Override String jobId,
    @Override int attempt,
    @Override int taskAttempt,
    @Override int restarts,
    @Override int coordinatorRestarts,
    @Override @Nullable StoredState restored)
    implements TaskHost {

  @Override
  public String name() {
    return run.placement.name();
  }

  @Override
  public String stageName() {
    return run.placement.stageName();
  }

  @Override
  public int stage() {
    return run.placement.stage();
  }

  @Override
  public Set<Role> roles() {
    return run.placement.roles();
  }

  @Override
  public int subtask() {
    return run.placement.subtask();
  }

  @Override
  public int parallelism() {
    return run.placement.parallelism();
  }

  @Override
  public int consumer() {
    return run.placement.consumer();
  }

  @Override
  public int[] channelInputs() {
    int[] inputs = new int[run.inbox.channels.size()];
    for (int channel = 0; channel < inputs.length; channel++) {
      inputs[channel] = dataflow.edges().get(run.inbox.channels.get(channel).edge()).input();
    }
    return inputs;
  }

  @Override
  public boolean isDealtTo() {
    return dataflow.isDealtTo(stage());
  }

  @Override
  public boolean rolledBack() {
    return run.taps.rolledBack();
  }

  @Override
  public long nowMillis() {
    return world.scheduler.nowMillis();
  }

  @Override
  public long epochNowMillis() {
    return world.scenario.workload().epochMillis() + nowMillis();
  }

  @Override
  public double shareOfRecords() {
    return world.pace.shareOfRecordsBy(nowMillis());
  }

  @Override
  public long producersNowMillis() {
    Workload workload = world.scenario.workload();
    return workload.epochMillis() + workload.writtenByMillis(nowMillis());
  }

  @Override
  public JobManagerHost jobManager() {
    return world.job;
  }

  @Override
  public InputReach reach() {
    Workload workload = world.scenario.workload();
    return new InputReach(
        workload.endBeginsAtMillis(),
        workload.horizon(),
        workload.hasFarAheadEvent(),
        workload::followsFarAheadEvent);
  }

  @Override
  public long transactionClockMillis() {
    return world.transactionClock.nowMillis();
  }

  @Override
  public long longestWithoutCheckpointMillis() {
    return world.transactionClock.allowanceMillis();
  }

  @Override
  public long backpressuredMillis() {
    return world.keptAwake ? nowMillis() : run.hindrances.backpressuredMillis();
  }

  @Override
  public long pausedMillis() {
    return run.hindrances.pausedMillis();
  }

  @Override
  public void schedule(long delayMillis, Action action) {
    Action traced =
        () -> {
          world.recorder.trace(Trace.Kind.TIMER, run.placement, 0, 0);
          action.run();
        };
    world.scheduler.after(delayMillis, () -> run.run(traced));
  }

  @Override
  public void wake() {
    run.wake();
  }

  @Override
  public List<? extends Inlet> inputs() {
    return run.inbox.channels;
  }

  @Override
  public @Nullable Inlet nextInput() {
    return run.nextInput();
  }

  @Override
  public List<? extends List<? extends Outlet>> outputs() {
    return run.outputs;
  }

  @Override
  public boolean backpressured() {
    return run.hindrances.backpressured();
  }

  @Override
  public void snapshotTaken(long checkpoint, PendingSnapshot snapshot) {
    world.checkpoints.snapshotTaken(run, checkpoint, snapshot);
  }

  @Override
  public void letBarriersOvertake(UnalignedTask task) {
    run.overtaking = new Overtaking(world, run, task);
  }

  @Override
  public void decline(long checkpoint) {
    if (run.live()) {
      world.checkpoints.abandon(checkpoint, "declined by " + name());
    }
  }

  @Override
  public void beforeEndOfInput() {
    world.faults.beforeEndOfInput(run);
  }

  @Override
  public void endOfInput() {
    run.endOfInput();
  }

  @Override
  public boolean inputEnded() {
    return run.ended();
  }

  @Override
  public void splitIsAssigned() {
    world.assignments.splitIsAssigned(run);
  }

  @Override
  public void enumeratorOutlives() {
    world.assignments.enumeratorOutlives(run);
  }

  @Override
  public Log log() {
    return run.log;
  }

  @Override
  public LogOffsets offsets() {
    return run.log;
  }

  @Override
  public RecordEncoder registry() {
    return world.scenario.encoder();
  }

  @Override
  public Store store() {
    return run.store;
  }

  @Override
  public BackingStore localStore() {
    return run.localStore;
  }

  @Override
  public ReadBackStore readBackStore() {
    return run.readBackStore;
  }

  @Override
  public void remoteCall(StoreCall call, String transaction, Runnable effect) {
    run.store.call(call, transaction, effect);
  }

  @Override
  public void databaseCall(StoreCall call, String transaction, Consumer<Health> effect) {
    run.store.call(call, transaction, true, effect);
  }

  @Override
  public Health healthOf(OutsideSystem system) {
    return run.reach.call(system, 0);
  }

  @Override
  public boolean reaches(OutsideSystem system, long patienceMillis) {
    return run.reach.reaches(system, patienceMillis);
  }

  @Override
  public boolean failureComesBetweenRecords() {
    return world.systemOutages.failureComesBetweenRecords();
  }

  @Override
  public void deadlocks(String waitingFor) {
    world.end(new Ending(Ending.Kind.DEADLOCK, name() + " waits for " + waitingFor));
  }

  @Override
  public void neverEnds(String waitingFor) {
    world.sourceNeverEnds |= world.ending() == null;
    deadlocks(waitingFor);
  }

  @Override
  public EngineTap tap() {
    return run.taps;
  }
}
