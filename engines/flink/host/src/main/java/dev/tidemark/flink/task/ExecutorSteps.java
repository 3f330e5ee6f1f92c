package dev.tidemark.flink.task;

import dev.tidemark.determinism.pools.Exposure;
import dev.tidemark.determinism.pools.PendingWork;
import dev.tidemark.flink.lineage.Register;
import dev.tidemark.sim.spi.TaskHost;
import java.util.SplittableRandom;

/** Gives the work that a task hands to executors steps of its own, after delays from the seed. */
final class ExecutorSteps implements PendingWork.Task {
  /** A stalled executor is what leaves work pending while a checkpoint completes. */
  private static final long LONGEST_STALL_MILLIS = 20_000;

  private static final long LONGEST_DELAY_MILLIS = 20;

  /** Keeps these draws apart from others that the seed starts. */
  private static final long STREAM = 0x6578656375746F72L;

  final PendingWork pending = new PendingWork(this);

  private final TaskHost host;
  private final ExecutorTargets targets;
  private final Register register;
  private final SimulatedTimers.Caller caller;
  private final SplittableRandom random;

  ExecutorSteps(TaskHost host, Trial trial, Register register, SimulatedTimers.Caller caller) {
    this.host = host;
    targets = trial.executors();
    this.register = register;
    this.caller = caller;
    long task = ((long) host.restarts() << 32) + (host.stage() << 16) + host.subtask();
    random = new SplittableRandom(new SplittableRandom(trial.seed() ^ STREAM).nextLong() + task);
  }

  @Override
  public void stepWithin(long mostMillis, Runnable step) {
    long drawnMillis = random.nextInt(4) == 0 ? LONGEST_DELAY_MILLIS : LONGEST_STALL_MILLIS;
    host.schedule(
        1 + random.nextLong(Math.min(mostMillis, drawnMillis)), () -> caller.call(step::run));
  }

  @Override
  public void runAside(Runnable work) {
    Runnable takeRecordUp = register.keep();
    register.clear();
    work.run();
    takeRecordUp.run();
  }

  @Override
  public int draw(int bound) {
    return random.nextInt(bound);
  }

  /** Flink has no hook before a barrier's flush, so this looks for the method that does both. */
  @Override
  public boolean isAtABarrier() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(ExecutorSteps::takesACheckpoint));
  }

  private static boolean takesACheckpoint(StackWalker.StackFrame frame) {
    return frame.getClassName().endsWith(".SubtaskCheckpointCoordinatorImpl")
        && frame.getMethodName().equals("checkpointState");
  }

  @Override
  public void exposed(Exposure executor, Exposure.Event event) {
    targets.note(executor, event);
  }

  /** A trial ends with its last checkpoint, but in production the executors would go on. */
  void catchUpAtTheEnd() {
    if (!pending.isEmpty() && host.inputEnded()) {
      pending.runAll();
    }
  }
}
