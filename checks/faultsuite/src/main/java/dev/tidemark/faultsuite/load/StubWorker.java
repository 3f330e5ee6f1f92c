package dev.tidemark.faultsuite.load;

import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Speaks the worker's protocol at a set pace, with {@link StubPipeline}'s verdicts. It ignores
 * requests to drop trials, so after a pause it reports work that others have long done.
 */
final class StubWorker implements AutoCloseable {
  private static final int TRIAL_MILLIS = 50;
  private static final int BACKLOG = 50_000;

  private final Calls calls;
  private final ClusterClient client;
  private final WorkerInfo info;
  private final boolean broken;
  private final Random random;
  private final Map<String, StubPipeline> pipelines = new ConcurrentHashMap<>();
  private final Deque<Lease.Trial> waiting = new ArrayDeque<>();
  private List<Lease.Trial> running = List.of();
  private volatile long pausedUntilMicros;
  private volatile int process;
  private long workedAtMicros;

  /**
   * @param broken makes every trial inconclusive, as a machine with bad memory might
   */
  StubWorker(Calls calls, String name, int trialsPerSecond, boolean broken, long seed) {
    this.calls = calls;
    this.broken = broken;
    client = ClusterClient.streaming(calls.workerFile(), Calls.PATIENCE);
    info =
        new WorkerInfo(
            name, StubPipeline.HARNESS, Math.max(1, trialsPerSecond * TRIAL_MILLIS / 1_000));
    random = new Random(seed);
    process = random.nextInt();
  }

  void start(ClientLoops loops) {
    loops.repeat(info.id() + " lease", this::lease);
    loops.repeat(info.id() + " report", this::work);
    loops.repeat(info.id() + " heartbeat", this::beat);
  }

  void pause(int millis) {
    calls.history.disturbance("stub worker paused", info.id());
    pausedUntilMicros = calls.history.nowMicros() + 1_000L * millis;
  }

  /** Forgets its leases, as if it had been killed and started again. */
  synchronized void restart() {
    calls.history.disturbance("stub worker restarted", info.id());
    waiting.clear();
    process = random.nextInt();
  }

  private void awaitResume() throws InterruptedException {
    Thread.sleep(Math.max(0, (pausedUntilMicros - calls.history.nowMicros()) / 1_000));
  }

  private synchronized List<TrialId> holding() {
    return Stream.concat(running.stream(), waiting.stream()).map(Lease.Trial::id).toList();
  }

  private void lease() throws InterruptedException {
    Thread.sleep(2 * TRIAL_MILLIS);
    awaitResume();
    long startMicros = calls.history.nowMicros();
    List<TrialId> holding = holding();
    List<Lease.Trial> trials =
        client.lease(new LeaseRequest(info, holding, holding.size(), 300)).trials();
    calls.history.add(
        new Event.Called(
            calls.history.since(startMicros), info.id() + " lease", trials.size() + " trials"));
    trials.forEach(this::enqueue);
  }

  private synchronized void enqueue(Lease.Trial trial) {
    if (waiting.size() < BACKLOG) {
      waiting.add(trial);
    }
  }

  private void beat() throws InterruptedException {
    awaitResume();
    long startMicros = calls.history.nowMicros();
    Heartbeat.Reply reply = client.heartbeat(new Heartbeat(info, List.of(), holding()));
    calls.history.add(
        new Event.Called(
            calls.history.since(startMicros),
            info.id() + " heartbeat",
            "drop " + reply.drop().size() + ", set aside: " + reply.setAside()));
    Thread.sleep(1_000);
  }

  /** Takes as many trials as the slots would have finished since the last time. */
  private synchronized List<Lease.Trial> take() {
    long nowMicros = calls.history.nowMicros();
    long due =
        Math.min(nowMicros - workedAtMicros, 500_000) * info.slots() / (1_000 * TRIAL_MILLIS);
    workedAtMicros = nowMicros;
    List<Lease.Trial> taken = new ArrayList<>();
    while (taken.size() < due && !waiting.isEmpty()) {
      taken.add(waiting.remove());
    }
    running = taken;
    return taken;
  }

  private void work() throws InterruptedException {
    Thread.sleep(TRIAL_MILLIS);
    List<Report.Result> results = take().stream().map(this::execute).toList();
    awaitResume();
    if (!results.isEmpty()) {
      Report report = new Report(info, results, List.of(), List.of());
      calls.report(report, () -> client.report(report));
    }
  }

  private Report.Result execute(Lease.Trial trial) {
    TrialId id = trial.id();
    StubPipeline pipeline =
        pipelines.computeIfAbsent(
            id.commit(), commit -> StubPipeline.valueOf(client.commit(commit).pipeline()));
    Verdict verdict =
        broken
            ? StubPipeline.inconclusive(id.seed(), "The stub machine is broken", random)
            : pipeline.execute(id.commit(), id.seed(), random);
    if (StubPipeline.isOdd(id.seed()) && random.nextInt(3) == 0) {
      // Unasked, and perhaps after the run has passed.
      enqueue(new Lease.Trial(id, null));
    }
    boolean avoided = trial.recheck() != null && trial.recheck().avoidProcess() == process;
    return new Report.Result(
        id.commit(), verdict, avoided ? process + 1 : process, TRIAL_MILLIS, null);
  }

  @Override
  public void close() {
    client.close();
  }
}
