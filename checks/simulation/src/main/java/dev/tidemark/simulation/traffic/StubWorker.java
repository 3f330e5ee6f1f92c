package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.Executions;
import dev.tidemark.worker.HeldTrials;
import dev.tidemark.worker.LeaderLoops;
import dev.tidemark.worker.TrialSlot;
import dev.tidemark.worker.runner.Subject;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A worker's real loops, over slots that wait for a trial's time and pass it. A commit takes half a
 * second to fetch, and a slot's first trial of it 1.5 s more. A slot keeps three commits warm.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each wakes a slot.
final class StubWorker {
  private static final int FETCH_MILLIS = 500;
  private static final int COLD_MILLIS = 1_500;
  private static final int WARM_COMMITS = 3;
  private static final int WATCHDOG_MILLIS = 30_000;

  private final Site.Machine machine;
  private final LeaderLoops loops;
  private final EventLoop loop;
  private final HeldTrials held;
  private final Map<String, Job> byCommit;
  private int runners;

  StubWorker(int number, Site site, Map<String, Job> byCommit) {
    this.byCommit = byCommit;
    machine = site.startMachine();
    loop = machine.loop();
    runners = number << 16;
    held = new HeldTrials(new WorkerInfo("worker-" + number, Job.HARNESS, Traffic.SLOTS));
    loops =
        new LeaderLoops(
            held,
            machine.leader(),
            loop,
            commit -> new Subject(commit, List.of()),
            task -> loop.after(FETCH_MILLIS, task));
    loops.start(() -> {});
    for (int i = 0; i < Traffic.SLOTS; i++) {
      new WaitingSlot().takeNext();
    }
  }

  CompletableFuture<?> leave(int noticeMillis) {
    return loops.leave(noticeMillis).thenRun(machine.stop());
  }

  private final class WaitingSlot implements TrialSlot {
    private final Deque<String> warm = new ArrayDeque<>();
    private final Executions executions = new Executions(this, held, () -> this.spentMillis);
    private int process = ++runners;
    private HeldTrials.@Nullable Task task;
    private int turn;
    private boolean hangs;
    private long takesMillis;
    private long spentMillis;

    void takeNext() {
      HeldTrials.Task next = held.poll(this);
      task = next;
      if (next == null) {
        held.nextChange().thenRun(() -> loop.execute(this::takeNext));
        return;
      }
      begin(next);
    }

    private void begin(HeldTrials.Task next) {
      TrialId id = next.trial().id();
      Job job = byCommit.get(id.commit());
      if (job == null) {
        // The lease has overtaken the answer to the submit.
        unlessCancelled(10, () -> begin(next));
        return;
      }
      boolean cold = !warm.remove(id.commit()) || next.trial().clean();
      warm.addFirst(id.commit());
      if (warm.size() > WARM_COMMITS) {
        warm.removeLast();
      }
      hangs = job.kind() == Job.Kind.HANGS;
      double spread = new SplittableRandom(id.seed()).nextDouble(0.8, 1.2);
      takesMillis =
          hangs
              ? WATCHDOG_MILLIS
              : Math.round(spread * job.trialMillis()) + (cold ? COLD_MILLIS : 0);
      unlessCancelled(takesMillis, () -> finish(next));
    }

    private void unlessCancelled(long afterMillis, Runnable step) {
      int mine = ++turn;
      loop.after(
          afterMillis,
          () -> {
            if (mine == turn) {
              step.run();
            }
          });
    }

    private void finish(HeldTrials.Task done) {
      try {
        executions.run(done);
      } catch (InterruptedException e) {
        throw new IllegalStateException("Nothing blocks here", e);
      }
      takeNext();
    }

    @Override
    public Verdict run(Subject subject, long seed) throws IOException {
      if (task == null) {
        throw new IOException("Cancelled");
      }
      spentMillis += takesMillis;
      String digest = Digests.of(List.of("" + seed));
      return hangs
          ? Verdict.inconclusive(seed, "It hangs")
          : new Verdict(
              seed,
              Outcome.PASS,
              digest,
              digest,
              Checks.all(Outcome.PASS),
              List.of(),
              null,
              List.of(),
              List.of());
    }

    @Override
    public void cancel(long seed) {
      HeldTrials.Task cancelled = task;
      if (cancelled != null && cancelled.trial().id().seed() == seed) {
        task = null;
        turn++;
        loop.execute(() -> finish(cancelled));
      }
    }

    @Override
    public void interrupt() {
      if (task != null) {
        cancel(task.trial().id().seed());
      }
    }

    @Override
    public long steps() {
      return hangs ? 1 : 2 + Math.abs(loop.nowMillis());
    }

    @Override
    public List<String> open(Subject subject) {
      return List.of("A stub");
    }

    @Override
    public String locateDivergence(Subject subject, long seed) {
      throw new IllegalStateException("A stub's executions agree");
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
      process = ++runners;
    }

    @Override
    public void isolate(Subject subject) {}

    @Override
    public void rejoin() {}

    @Override
    public boolean lastWasShared() {
      return false;
    }
  }
}
