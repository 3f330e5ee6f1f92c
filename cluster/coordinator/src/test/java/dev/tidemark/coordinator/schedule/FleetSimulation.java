package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.service.SaveEntry;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.LedgerFixture;
import dev.tidemark.coordinator.state.VerdictCodec;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Shortcuts;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The real scheduler and state machine, with modelled workers on a simulated clock. */
final class FleetSimulation implements AutoCloseable {
  static final int LOOP_MILLIS = 20_000;
  private static final int STEP_MILLIS = 50;

  /** A worker whose trials take fixed times. */
  static final class Model {
    WorkerInfo info;
    final Queue<Lease.Trial> waiting = new ArrayDeque<>();
    final Map<Lease.Trial, Long> endsAtMillis = new LinkedHashMap<>();
    final Map<Lease.Trial, Long> tookMillis = new HashMap<>();
    final Map<String, Integer> begunByCommit = new HashMap<>();
    long trialMillis;

    /** For the commits whose trials take another time. */
    Map<String, Long> millisByCommit = Map.of();

    /** What a slot's first trial of a commit takes more, for the jars and the compiler. */
    long startMillis;

    /** If set, a change of commit costs a slot its runner, and it pays again when it returns. */
    boolean keepsOneRunner;

    /** The commit of each idle slot's runner. */
    private final Queue<String> idleRunners = new ArrayDeque<>();

    int starts;

    /** If it keeps one runner a slot, the trials that are the first of theirs. */
    final Set<Lease.Trial> firstOfTheirRunners = new HashSet<>();

    final Map<String, Integer> lastRunnerOf = new HashMap<>();

    /** For so long, each trial stands still after its first step. */
    long longStepMillis;

    /** How many times longer a seed without shortcuts takes. */
    int costlyFactor = 1;

    /** The standard deviation of the seeds' times, as a share of their mean. */
    double spread;

    /** How many times longer a seed takes on every worker. */
    LongUnaryOperator factorOfSeed = seed -> 1;

    LongFunction<Verdict> verdict = Stubs::pass;

    /** If set, its runners have loaded other commits, and only a clean one gives this. */
    @Nullable LongFunction<Verdict> cleanVerdict;

    /** What a clean runner then takes more. */
    long coldMillis;

    /** Such a trial makes one step, and is stopped after {@link #LOOP_MILLIS}. */
    Predicate<TrialId> loops = trial -> false;

    /** Such a seed's trial keeps moving for longer than any test. */
    LongPredicate isEndless = seed -> false;

    /** If not empty, why it runs no trial. */
    String handsBack = "";

    boolean alive = true;
    int executions;
    int cleanExecutions;

    /** The trials that it dropped after they had begun. */
    final List<TrialId> droppedUnderWay = new ArrayList<>();

    CompletableFuture<Lease> poll = CompletableFuture.completedFuture(Lease.of(List.of()));

    Model(WorkerInfo info, long trialMillis) {
      this.info = info;
      this.trialMillis = trialMillis;
    }

    void begin(Lease.Trial trial, long nowMillis) {
      boolean cold = begunByCommit.merge(trial.id().commit(), 1, Integer::sum) <= info.slots();
      if (keepsOneRunner) {
        cold = !idleRunners.remove(trial.id().commit());
        if (cold && idleRunners.size() + endsAtMillis.size() >= info.slots()) {
          idleRunners.poll();
        }
        if (cold) {
          firstOfTheirRunners.add(trial);
        }
      }
      starts += cold ? 1 : 0;
      double ofSeed = 1 + spread * new SplittableRandom(trial.id().seed()).nextGaussian();
      long millis =
          Math.round(millisByCommit.getOrDefault(trial.id().commit(), trialMillis) * ofSeed)
                  * (Shortcuts.takenBy(trial.id().seed()) ? 1 : costlyFactor)
                  * factorOfSeed.applyAsLong(trial.id().seed())
              + (cold ? startMillis : 0)
              + (trial.clean() ? coldMillis : 0);
      millis = loops.test(trial.id()) ? LOOP_MILLIS : millis;
      millis = isEndless.test(trial.id().seed()) ? Integer.MAX_VALUE : millis;
      tookMillis.put(trial, millis);
      endsAtMillis.put(trial, nowMillis + millis);
      executions++;
      cleanExecutions += trial.clean() ? 1 : 0;
    }

    void drop(List<TrialId> unwanted) {
      waiting.removeIf(trial -> unwanted.contains(trial.id()));
      endsAtMillis.keySet().stream()
          .map(Lease.Trial::id)
          .filter(unwanted::contains)
          .forEach(droppedUnderWay::add);
      endsAtMillis.keySet().removeIf(trial -> unwanted.contains(trial.id()));
    }

    Heartbeat heartbeat(long nowMillis) {
      return new Heartbeat(
          info,
          endsAtMillis.keySet().stream()
              .map(
                  trial ->
                      new Heartbeat.Running(
                          trial.id(), standsStill(trial, nowMillis) ? 1 : nowMillis))
              .toList(),
          waiting.stream().map(Lease.Trial::id).toList());
    }

    private boolean standsStill(Lease.Trial trial, long nowMillis) {
      long begunMillis = endsAtMillis.getOrDefault(trial, 0L) - tookMillis.getOrDefault(trial, 0L);
      return loops.test(trial.id()) || nowMillis - begunMillis < longStepMillis;
    }

    List<TrialId> holding() {
      return Stream.concat(waiting.stream(), endsAtMillis.keySet().stream())
          .map(Lease.Trial::id)
          .toList();
    }
  }

  final LedgerFixture state;
  final List<Model> workers = new ArrayList<>();
  Scheduler scheduler;
  long nowMillis;
  private int runners;

  FleetSimulation(Path folder) throws IOException {
    this(folder, ClusterVersion.CURRENT);
  }

  FleetSimulation(Path folder, ClusterVersion version) throws IOException {
    state = new LedgerFixture(folder);
    state.apply(new Command.Raise(version));
    state.listeners.add(effects -> scheduler.applied(effects));
    elect();
  }

  void elect() {
    if (scheduler != null) {
      scheduler.close();
    }
    scheduler = new Scheduler(state.queries, new NodeClock(() -> nowMillis, () -> nowMillis));
    scheduler.inherit();
  }

  void change(Trust.Change change) {
    state.apply(new Command.ChangeTrust(change, false, nowMillis));
    state
        .queries
        .runs(null, null, 100)
        .runs()
        .forEach(run -> state.settle(state.queries.run(run.run()).plan().commit(), nowMillis));
  }

  /** As an operator would, it makes a lone worker its own witness. */
  List<Model> addWholeFleet(int count, int slots, long trialMillis) {
    change(Trust.Change.toWitnesses(Math.min(count, Trust.USUAL_WITNESSES)));
    return add(count, slots, trialMillis);
  }

  List<Model> add(int count, int slots, long trialMillis) {
    List<Model> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      added.add(
          new Model(
              new WorkerInfo("worker-" + (workers.size() + i), TestCluster.HARNESS, slots),
              trialMillis));
    }
    workers.addAll(added);
    step();
    return added;
  }

  Model addWithHeap(int heapMebibytes) {
    Model added =
        new Model(
            new WorkerInfo("worker-" + workers.size(), TestCluster.HARNESS, 1, heapMebibytes, 10),
            100);
    workers.add(added);
    step();
    return added;
  }

  RunStatus submit(String label, int trials) {
    return state.submit(label, RunOptions.of(trials, 0L, 0.01));
  }

  void runFor(long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      step();
    }
  }

  RunStatus finish(RunStatus run) {
    while (state.queries.run(run.run()).running()) {
      assertThat(nowMillis).as("simulated time").isLessThan(600_000);
      step();
    }
    return state.status(run.run());
  }

  private void step() {
    nowMillis += STEP_MILLIS;
    workers.stream().filter(worker -> worker.alive).forEach(this::step);
    scheduler.tick().forEach(state::apply);
    scheduler.toRaiseWitnesses().ifPresent(state::apply);
    if (!scheduler.usualFleet().equals(state.queries.fleet())) {
      state.apply(new Command.RememberFleet(scheduler.usualFleet()));
    }
  }

  private void step(Model worker) {
    for (Lease.Trial trial : List.copyOf(worker.endsAtMillis.keySet())) {
      if (worker.endsAtMillis.get(trial) <= nowMillis) {
        worker.endsAtMillis.remove(trial);
        if (worker.keepsOneRunner) {
          worker.idleRunners.add(trial.id().commit());
        }
        report(worker, trial);
      }
    }
    if (worker.poll.isDone()) {
      worker.drop(worker.poll.join().drop());
      worker.waiting.addAll(worker.poll.join().trials());
      worker.poll = scheduler.lease(new LeaseRequest(worker.info, worker.holding(), 0, 5_000));
    }
    if (nowMillis % 1_000 == 0) {
      worker.drop(scheduler.heartbeat(worker.heartbeat(nowMillis)).drop());
    }
    if (!worker.handsBack.isEmpty() && !worker.waiting.isEmpty()) {
      var problem =
          new Report.Problem(worker.waiting.element().id().commit(), false, worker.handsBack);
      worker.waiting.clear();
      scheduler.reported(new Report(worker.info, List.of(), List.of(), List.of(problem)));
    }
    while (worker.endsAtMillis.size() < worker.info.slots() && !worker.waiting.isEmpty()) {
      worker.begin(worker.waiting.remove(), nowMillis);
    }
  }

  private void report(Model worker, Lease.Trial trial) {
    boolean isNew = worker.firstOfTheirRunners.remove(trial) || trial.clean();
    int process =
        isNew || trial.recheck() != null
            ? ++runners
            : worker.lastRunnerOf.getOrDefault(trial.id().commit(), worker.info.id().hashCode());
    if (isNew && worker.keepsOneRunner) {
      worker.lastRunnerOf.put(trial.id().commit(), process);
    }
    LongFunction<Verdict> verdict =
        trial.clean() && worker.cleanVerdict != null ? worker.cleanVerdict : worker.verdict;
    var result =
        new Report.Result(
            trial.id().commit(),
            worker.loops.test(trial.id())
                ? Verdict.inconclusive(trial.id().seed(), "It loops")
                : verdict.apply(trial.id().seed()),
            process,
            worker.tookMillis.remove(trial),
            null,
            false,
            (worker.cleanVerdict != null || worker.keepsOneRunner) && !isNew,
            true,
            null);
    Report report = new Report(worker.info, List.of(result), List.of(), List.of());
    SaveEntry entry = new SaveEntry(state.queries.version());
    entry.add(report, List.of(VerdictCodec.encode(result.verdict())), scheduler.reported(report));
    state.apply(entry.command(List.of(), 2_000));
    scheduler.landed(List.of(trial.id()));
  }

  int executions() {
    return workers.stream().mapToInt(worker -> worker.executions).sum();
  }

  @Override
  public void close() {
    state.close();
  }
}
