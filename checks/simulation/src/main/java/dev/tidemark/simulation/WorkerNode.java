package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.Executions;
import dev.tidemark.worker.HeldTrials;
import dev.tidemark.worker.LeaderLoops;
import dev.tidemark.worker.TrialSlot;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.MachineException;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's real loops and bookkeeping, over slots that take time and make their verdicts up. */
@SuppressWarnings("FutureReturnValueIgnored") // Each wakes a slot.
final class WorkerNode implements WorkerCalls.Onlooker {
  private static final long PATIENCE_MILLIS = 30_000;

  /** What is wrong with the machine. */
  enum Defect {
    NONE,
    SMALL_HEAP,
    /** Its runners always die, though its limits are those of the others. */
    BROKEN,
    /** They die now and then. */
    UNRELIABLE,
    FULL_DISK,
    /** Its jobs now and then throw what they would throw on no other machine. */
    THROWS,
    /** It now and then finds a breach that is not there, as a machine with bad memory would. */
    MISCOMPUTES,
    /** It finds such a breach in some seeds, and the same one in every JVM. */
    MISJUDGES,
    /** It passes every seed that fails elsewhere. */
    BLIND;

    /** Whether it gives results that no sound machine would. */
    boolean lies() {
      return compareTo(THROWS) >= 0;
    }
  }

  final Host host;
  Defect defect;

  private final Cluster cluster;
  private final Events events;
  private final int heapMebibytes;
  private final int slots;
  private final int trialMillis;
  private final IdentityHashMap<Lease.Trial, Long> leaseTimesMillis = new IdentityHashMap<>();
  private int renamed;
  private @Nullable LeaderLoops loops;
  private boolean leaving;

  /** Of this process: the trials under way, and the results that no receipt has answered. */
  private int running;

  private int unacknowledged;

  WorkerNode(String name, Cluster cluster, Defect defect, int heapMebibytes) {
    this.cluster = cluster;
    this.defect = defect;
    this.heapMebibytes = heapMebibytes;
    events = cluster.events;
    host = new Host(name, events);
    slots = events.between(1, 2);
    trialMillis = events.oneOf(List.of(30, 300, 300, 1_500));
  }

  int heapMebibytes() {
    return defect == Defect.SMALL_HEAP ? 32 : heapMebibytes;
  }

  void start(boolean underANewName) {
    EventLoop process = host.start();
    renamed += underANewName ? 1 : 0;
    WorkerInfo info =
        new WorkerInfo(
            host.name + "." + renamed,
            Cluster.HARNESS,
            slots,
            heapMebibytes(),
            10,
            cluster.newRunner(),
            host.name);
    HeldTrials held = new HeldTrials(info);
    Executor fetchers = task -> process.after(events.between(5, 800), task);
    leaving = false;
    running = 0;
    unacknowledged = 0;
    loops =
        new LeaderLoops(
            held,
            new WorkerCalls(new ModelWires(cluster, host, process, PATIENCE_MILLIS), this),
            process,
            this::fetch,
            fetchers);
    loops.start(() -> {});
    for (int i = 0; i < slots; i++) {
      new ModelSlot(process, held).takeNext();
    }
  }

  /** As on SIGTERM. Another process starts some time after this one has ended. */
  void leave(int noticeMillis, int awayMillis) {
    if (host.process() == null || leaving) {
      return;
    }
    leaving = true;
    long toldAtMillis = events.nowMillis();
    cluster.count(running > 0 ? "departures of busy workers" : "departures of idle workers");
    requireNonNull(loops)
        .leave(noticeMillis)
        .thenRun(
            () -> {
              boolean early = events.nowMillis() - toldAtMillis < noticeMillis - 1_000;
              if (early && running + unacknowledged > 0) {
                cluster.promises.broken(
                    Promise.NO_BUG, host.name + " left work that it had time for");
              }
              host.kill();
              events.after(awayMillis, () -> start(events.chance(0.7)));
            });
  }

  private Subject fetch(String commit) throws IOException {
    if (events.chance(cluster.network.noise)) {
      throw new IOException("A chunk did not come");
    }
    return new Subject(Cluster.nameOf(cluster.commit(commit)), List.of());
  }

  @Override
  public void leased(Lease lease, Host leader) {
    boolean isDeposed = !cluster.log.leader().equals(Optional.of(leader));
    for (Lease.Trial trial : lease.trials()) {
      leaseTimesMillis.put(trial, isDeposed ? 0 : events.nowMillis());
      events.note(
          () ->
              "%s is leased seed %d of %.8s%s"
                  .formatted(
                      host.name,
                      trial.id().seed(),
                      trial.id().commit(),
                      trial.clean() ? " for a new JVM" : ""));
    }
  }

  @Override
  public Consumer<Receipt> heard(Report report, Queries state) {
    return cluster.promises.testimony.heard(report, state);
  }

  @Override
  public void acknowledged(Report report, Receipt receipt) {
    unacknowledged -= (int) report.results().stream().filter(each -> !each.locating()).count();
    cluster.guarded(() -> cluster.promises.acknowledged(report, receipt));
  }

  /** It holds a trial for the trial's time, and then executes it in an instant. */
  private final class ModelSlot implements TrialSlot {
    private final EventLoop loop;
    private final HeldTrials held;
    private final Executions executions;
    private int process = cluster.newRunner();
    private boolean used = true;
    private @Nullable Runnable unpark;
    private boolean lastWasShared;
    private int lastProcess;
    private @Nullable Reads lastReads;
    private long spentMillis;
    private long leasedAtMillis;
    private int takesMillis;
    private boolean killed;

    ModelSlot(EventLoop loop, HeldTrials held) {
      this.loop = loop;
      this.held = held;
      executions = new Executions(this, held, () -> spentMillis);
    }

    void takeNext() {
      HeldTrials.Task task = held.poll(this);
      if (task == null) {
        held.nextChange().thenRun(() -> loop.execute(this::takeNext));
        return;
      }
      if (leaving) {
        cluster.promises.broken(Promise.NO_BUG, host.name + " began a trial while leaving");
      }
      running++;
      leasedAtMillis = requireNonNull(leaseTimesMillis.get(task.trial()));
      killed = events.chance(cluster.network.noise);
      takesMillis =
          events.between(trialMillis / 2, events.chance(0.03) ? 12 * trialMillis : 2 * trialMillis);
      loop.after(
          takesMillis,
          () -> {
            running--;
            try {
              loop.after(executions.run(task), this::takeNext);
            } catch (InterruptedException e) {
              throw new IllegalStateException("Nothing blocks here", e);
            }
          });
    }

    @Override
    public Verdict run(Subject subject, long seed) throws IOException {
      spentMillis += takesMillis;
      lastWasShared = used;
      used = true;
      lastProcess = process;
      if (killed || (defect == Defect.FULL_DISK && events.chance(0.8))) {
        retire();
        throw new MachineException(killed ? "the runner was killed" : "no space left on device");
      }
      Pipeline pipeline = cluster.pipeline(subject.specJson());
      boolean crashes =
          defect == Defect.BROKEN || (defect == Defect.UNRELIABLE && events.chance(0.4));
      Verdict right =
          crashes
              ? Verdict.inconclusive(seed, "the JVM crashed on " + host.name)
              : pipeline.run(seed, heapMebibytes(), events.random);
      Verdict verdict = spoilt(pipeline, right);
      lastReads = crashes ? null : pipeline.reads(seed);
      unacknowledged++;
      cluster.promises.facts.executed(
          new Execution(
              pipeline,
              verdict,
              host.name,
              process,
              lastWasShared,
              !verdict.equals(right),
              leasedAtMillis,
              events.nowMillis()));
      events.note(
          () ->
              "%s ran %s seed %d in a %s JVM: %s"
                  .formatted(
                      host.name,
                      pipeline.spec(),
                      seed,
                      lastWasShared ? "warm" : "new",
                      verdict.outcome()));
      return verdict;
    }

    private Verdict spoilt(Pipeline pipeline, Verdict right) {
      if (defect == Defect.THROWS && events.chance(0.5)) {
        cluster.count("wrong exceptions");
        return pipeline.thrown(right.seed(), host.name);
      }
      if (defect == Defect.MISCOMPUTES && right.outcome() == Outcome.PASS && events.chance(0.2)) {
        cluster.count("wrong findings");
        return pipeline.concluded(right.seed(), true, events.random.nextLong());
      }
      if (defect == Defect.MISJUDGES
          && right.outcome() == Outcome.PASS
          && Math.floorMod(right.seed(), 4) == 1) {
        cluster.count("wrong findings");
        return pipeline.concluded(right.seed(), true, host.name.hashCode());
      }
      if (defect == Defect.BLIND && right.outcome() == Outcome.FAIL) {
        cluster.count("wrong passes");
        return pipeline.concluded(right.seed(), false, ~host.name.hashCode());
      }
      return right;
    }

    @Override
    public List<String> open(Subject subject) {
      return List.of("A model");
    }

    @Override
    public String locateDivergence(Subject subject, long seed) {
      return "They part somewhere.";
    }

    @Override
    public int process() {
      return process;
    }

    @Override
    public int lastProcess() {
      return lastProcess;
    }

    @Override
    public @Nullable Reads lastReads() {
      return lastReads;
    }

    @Override
    public long steps() {
      return 0;
    }

    @Override
    public void retire() {
      process = cluster.newRunner();
      used = false;
    }

    @Override
    public void isolate(Subject subject) {
      int warmProcess = process;
      boolean wasUsed = used;
      retire();
      unpark =
          () -> {
            process = warmProcess;
            used = wasUsed;
          };
    }

    @Override
    public void rejoin() {
      requireNonNull(unpark).run();
    }

    @Override
    public boolean lastWasShared() {
      return lastWasShared;
    }

    @Override
    public void cancel(long seed) {
      killed |= events.chance(0.5);
    }

    @Override
    public void interrupt() {
      killed = true;
    }
  }
}
