package dev.tidemark.faultsuite.fleet;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.Executions;
import dev.tidemark.worker.HeldTrials;
import dev.tidemark.worker.TrialSlot;
import dev.tidemark.worker.runner.Subject;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A slot that lets a trial's time go by, and then makes up a pass of a real one's size. */
@SuppressWarnings("FutureReturnValueIgnored") // It wakes the slot.
final class SleepingSlot implements TrialSlot {
  static final int TRIAL_MILLIS = 4_700;

  private static final List<String> COVERAGE =
      IntStream.range(100, 140).mapToObj(i -> "fault/before-commit/sink/" + i).toList();

  private final EventLoop loop;
  private final HeldTrials held;
  private final Executions executions;
  private int process = ThreadLocalRandom.current().nextInt();
  private long takesMillis;
  private long spentMillis;

  SleepingSlot(EventLoop loop, HeldTrials held) {
    this.loop = loop;
    this.held = held;
    executions = new Executions(this, held, () -> spentMillis);
  }

  void takeNext() {
    HeldTrials.Task task = held.poll(this);
    if (task == null) {
      held.nextChange().thenRunAsync(this::takeNext, loop);
    } else {
      takesMillis = (long) (TRIAL_MILLIS * ThreadLocalRandom.current().nextDouble(0.8, 1.2));
      loop.after(takesMillis, () -> finish(task));
    }
  }

  private void finish(HeldTrials.Task task) {
    try {
      executions.run(task);
      takeNext();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public Verdict run(Subject subject, long seed) {
    spentMillis += takesMillis;
    String trace = Digests.of(List.of(subject.specJson(), Long.toString(seed)));
    return new Verdict(
        seed,
        Outcome.PASS,
        trace,
        Digests.of(List.of(trace)),
        Checks.all(Outcome.PASS),
        List.of(),
        null,
        List.of(),
        COVERAGE);
  }

  @Override
  public List<String> open(Subject subject) {
    return List.of("A stub");
  }

  @Override
  public String locateDivergence(Subject subject, long seed) {
    throw new IllegalStateException("Stubs always agree");
  }

  @Override
  public long steps() {
    return loop.nowMillis();
  }

  @Override
  public int process() {
    return process;
  }

  @Override
  public int lastProcess() {
    return process;
  }

  @Override
  public void retire() {
    process++;
  }

  @Override
  public void isolate(Subject subject) {
    retire();
  }

  @Override
  public void rejoin() {}

  @Override
  public boolean lastWasShared() {
    return false;
  }

  @Override
  public void cancel(long seed) {}

  @Override
  public void interrupt() {}
}
