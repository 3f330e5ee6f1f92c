package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.EventLoop;
import dev.tidemark.worker.Executions;
import dev.tidemark.worker.HeldTrials;
import dev.tidemark.worker.LeaderCalls;
import dev.tidemark.worker.LeaderLoops;
import dev.tidemark.worker.TrialSlot;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.MachineException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A worker's real loops and bookkeeping, over slots that take time and make their verdicts up. */
@SuppressWarnings("FutureReturnValueIgnored") // Each wakes a slot.
final class WorkerNode {
  private static final long PATIENCE_MILLIS = 30_000;

  /** What is wrong with the machine. */
  enum Defect {
    NONE,
    SMALL_HEAP,
    /** Its runners always die, though its limits are those of the others. */
    BROKEN,
    /** They die now and then. */
    UNRELIABLE,
    FULL_DISK
  }

  final Host host;
  Defect defect;

  private final Cluster cluster;
  private final Events events;
  private final int heapMebibytes;
  private final int slots;
  private final int trialMillis;
  private int renamed;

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
            cluster.newRunner());
    HeldTrials held = new HeldTrials(info);
    Executor fetchers = task -> process.after(events.between(5, 800), task);
    new LeaderLoops(
            held,
            calls(new Caller(cluster, host, process, PATIENCE_MILLIS)),
            process,
            this::fetch,
            fetchers)
        .start();
    for (int i = 0; i < slots; i++) {
      new ModelSlot(process, held).takeNext();
    }
  }

  private Subject fetch(String commit) throws IOException {
    if (events.chance(cluster.network.noise)) {
      throw new IOException("A chunk did not come");
    }
    return new Subject(cluster.commit(commit).spec(), List.of());
  }

  private LeaderCalls calls(Caller caller) {
    return new LeaderCalls() {
      @Override
      public CompletableFuture<Lease> lease(LeaseRequest request) {
        return caller.call(request.waitMillis(), node -> node.work().lease(request));
      }

      @Override
      public CompletableFuture<Receipt> report(Report report) {
        return caller
            .call(0, node -> node.work().report(report))
            .whenComplete(
                (receipt, failure) -> {
                  if (failure == null) {
                    cluster.guarded(() -> cluster.promises.acknowledged(report, receipt));
                  }
                });
      }

      @Override
      public CompletableFuture<Heartbeat.Reply> heartbeat(Heartbeat heartbeat) {
        return caller.call(
            0, node -> CompletableFuture.completedFuture(node.work().heartbeat(heartbeat)));
      }
    };
  }

  /** It holds a trial for the trial's time, and then executes it in an instant. */
  private final class ModelSlot implements TrialSlot {
    private final EventLoop loop;
    private final HeldTrials held;
    private final Executions executions;
    private int process = cluster.newRunner();
    private Set<Subject> loaded = new HashSet<>();
    private @Nullable Runnable unpark;
    private boolean lastWasShared;
    private int lastProcess;
    private long spentMillis;
    private int takesMillis;
    private boolean killed;

    ModelSlot(EventLoop loop, HeldTrials held) {
      this.loop = loop;
      this.held = held;
      executions = new Executions(this, held, () -> spentMillis);
      loaded.add(new Subject("what it warmed up on", List.of()));
    }

    void takeNext() {
      HeldTrials.Task task = held.poll(this);
      if (task == null) {
        held.nextChange().thenRun(() -> loop.execute(this::takeNext));
        return;
      }
      killed = events.chance(cluster.network.noise);
      takesMillis =
          events.between(trialMillis / 2, events.chance(0.03) ? 12 * trialMillis : 2 * trialMillis);
      loop.after(
          takesMillis,
          () -> {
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
      loaded.add(subject);
      lastWasShared = loaded.size() > 1;
      lastProcess = process;
      if (killed || (defect == Defect.FULL_DISK && events.chance(0.8))) {
        retire();
        throw new MachineException(killed ? "the runner was killed" : "no space left on device");
      }
      Pipeline pipeline = cluster.pipeline(subject.specJson());
      Verdict verdict =
          defect == Defect.BROKEN || (defect == Defect.UNRELIABLE && events.chance(0.4))
              ? Verdict.inconclusive(seed, "the JVM crashed on " + host.name)
              : pipeline.run(seed, heapMebibytes(), events.random);
      cluster.promises.executed(pipeline, verdict, process, lastWasShared);
      events.note(
          () -> host.name + " ran " + pipeline.spec() + " seed " + seed + ": " + verdict.outcome());
      return verdict;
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
    public long steps() {
      return 0;
    }

    @Override
    public void retire() {
      process = cluster.newRunner();
      loaded = new HashSet<>();
    }

    @Override
    public void isolate(Subject subject) {
      int warmProcess = process;
      Set<Subject> warm = loaded;
      retire();
      unpark =
          () -> {
            process = warmProcess;
            loaded = warm;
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
