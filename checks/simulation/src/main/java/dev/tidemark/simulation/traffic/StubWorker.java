package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Shortcuts;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.Executions;
import dev.tidemark.worker.HeldTrials;
import dev.tidemark.worker.LeaderLoops;
import dev.tidemark.worker.TrialSlot;
import dev.tidemark.worker.runner.Subject;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A worker's real loops, over slots that wait for a trial's time and pass it. A commit takes half a
 * second to fetch. A runner serves one commit, and no slot has the memory to park one. Of what a
 * new runner costs, 45% is loading, 35% falls in its first trial, and 20% in its second.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each wakes a slot.
final class StubWorker {
  private static final int FETCH_MILLIS = 500;
  private static final double LOADING = 0.45;
  private static final List<Double> WARMING = List.of(0.35, 0.2);
  private static final int WATCHDOG_MILLIS = 30_000;

  private final Site.Machine machine;
  private final LeaderLoops loops;
  private final EventLoop loop;
  private final HeldTrials held;
  private final Map<String, Job> byCommit;
  private final Scenario scenario;
  private final Starts starts;
  private int runners;

  StubWorker(int number, Site site, Map<String, Job> byCommit, Scenario scenario, Starts starts) {
    this.scenario = scenario;
    this.starts = starts;
    this.byCommit = byCommit;
    machine = site.startMachine();
    loop = machine.loop();
    runners = number << 16;
    held = new HeldTrials(new WorkerInfo("worker-" + number, Job.HARNESS, scenario.slots()));
    loops =
        new LeaderLoops(
            held,
            machine.leader(),
            loop,
            commit -> new Subject(commit, List.of()),
            task -> loop.after(FETCH_MILLIS, task));
    loops.start(() -> {});
    for (int i = 0; i < scenario.slots(); i++) {
      new WaitingSlot().takeNext();
    }
  }

  CompletableFuture<?> leave(int noticeMillis) {
    return loops.leave(noticeMillis).thenRun(machine.stop());
  }

  void vanish() {
    machine.stop().run();
  }

  private final class WaitingSlot implements TrialSlot {
    private final Executions executions = new Executions(this, held, () -> this.spentMillis);
    private final Set<String> everLoaded = new HashSet<>();
    private int process = ++runners;
    private HeldTrials.@Nullable Task task;
    private @Nullable String loaded;
    private int trialsOfRunner;
    private boolean loading;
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
      boolean clean =
          next.trial().clean()
              || (next.trial().recheck() != null
                  && (next.trial().recheck().wantsNewRunner()
                      || next.trial().recheck().avoidProcess() == process));
      if (id.commit().equals(loaded) && !(clean && trialsOfRunner > 0)) {
        runWarm(next, job);
        return;
      }
      process = ++runners;
      trialsOfRunner = 0;
      loaded = id.commit();
      loading = true;
      starts.began(job.kind(), clean, !everLoaded.add(loaded));
      starts.lostMillis += LOADING * scenario.startMillis();
      unlessCancelled(Math.round(LOADING * scenario.startMillis()), () -> runWarm(next, job));
    }

    private void runWarm(HeldTrials.Task next, Job job) {
      long seed = next.trial().id().seed();
      double dear = scenario.dearFactor();
      double millis =
          job.trialMillis()
              * scenario.spread(seed)
              * (Shortcuts.takenBy(seed) ? 1 : dear)
              / (1 + (dear - 1) / Shortcuts.PERIOD);
      double warming =
          trialsOfRunner < WARMING.size()
              ? WARMING.get(trialsOfRunner) * scenario.startMillis()
              : 0;
      trialsOfRunner++;
      loading = false;
      starts.lostMillis += warming;
      starts.ran(next.trial().id(), millis);
      hangs = job.kind() == Job.Kind.HANGS;
      takesMillis = hangs ? WATCHDOG_MILLIS : Math.round(millis + warming);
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
      return loading ? 0 : hangs ? 1 : 2 + Math.abs(loop.nowMillis());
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
    public void retire() {}

    @Override
    public void isolate(Subject subject) {}

    @Override
    public void rejoin() {}

    @Override
    public boolean lastWasShared() {
      return trialsOfRunner > 1;
    }
  }
}
