package dev.tidemark.coordinator.load;

import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.schedule.NodeClock;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.coordinator.schedule.Scheduler;
import dev.tidemark.coordinator.state.LedgerFixture;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The scheduler's own CPU time with a large fleet and a long queue, on a simulated clock. It leaves
 * out the network and the log. Arguments: workers, runs, and {@code busy} or {@code other-harness}.
 */
public final class QueueLoad {
  private static final int TRIAL_TICKS = 47;
  private static final int TEAMS = 10;

  private static final class Worker {
    final WorkerInfo info;
    final Deque<TrialId> held = new ArrayDeque<>();
    CompletableFuture<Lease> poll = CompletableFuture.completedFuture(Lease.of(List.of()));

    Worker(WorkerInfo info) {
      this.info = info;
    }
  }

  private final LedgerFixture state;
  private final Scheduler scheduler;
  private final Map<String, Long> nanos = new TreeMap<>();
  private long ticks;

  private QueueLoad(LedgerFixture state) {
    this.state = state;
    scheduler = new Scheduler(state.queries, new NodeClock(() -> 100 * ticks, () -> 100 * ticks));
    state.listeners.add(scheduler::applied);
    scheduler.inherit();
  }

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("queue-load");
    try (LedgerFixture state = new LedgerFixture(folder)) {
      for (int i = 0; i < Integer.parseInt(args[1]); i++) {
        state.submitAs("team-" + i % TEAMS, "c" + i, RunOptions.of(200_000, 0L, 0));
      }
      String harness = args[2].equals("busy") ? TestCluster.HARNESS : "other";
      new QueueLoad(state)
          .run(
              IntStream.range(0, Integer.parseInt(args[0]))
                  .mapToObj(i -> new Worker(new WorkerInfo("worker-" + i, harness, 4)))
                  .toList());
    } finally {
      Folders.delete(folder);
    }
  }

  private void run(List<Worker> workers) {
    while (++ticks <= 250) {
      for (int i = 0; i < workers.size(); i++) {
        step(workers.get(i), ticks + i);
      }
      timed("ticks", scheduler::tick);
      if (ticks % 50 == 0) {
        nanos.replaceAll((what, sum) -> sum / 5_000_000);
        System.out.printf(
            "ms a second: %s; %d trials held%n",
            nanos, workers.stream().mapToInt(worker -> worker.held.size()).sum());
        nanos.clear();
      }
    }
  }

  private void step(Worker worker, long phase) {
    if (phase % (TRIAL_TICKS / worker.info.slots()) == 0 && !worker.held.isEmpty()) {
      TrialId trial = worker.held.remove();
      Report.Result result = Synthetic.result(trial, 1, 100L * TRIAL_TICKS);
      timed(
          "reports",
          () -> scheduler.reported(new Report(worker.info, List.of(result), List.of(), List.of())));
      state.save(trial.commit(), result.verdict(), 1, 1, new Ruling.Save(false, false, false));
      timed("reports", () -> scheduler.landed(List.of(trial)));
    }
    if (worker.poll.isDone()) {
      worker.poll.join().trials().forEach(trial -> worker.held.add(trial.id()));
      var request = new LeaseRequest(worker.info, List.copyOf(worker.held), 0, 10_000);
      timed("leases", () -> worker.poll = scheduler.lease(request));
    }
    if (phase % 10 == 0) {
      var running = worker.held.stream().map(trial -> new Heartbeat.Running(trial, ticks)).toList();
      timed(
          "heartbeats", () -> scheduler.heartbeat(new Heartbeat(worker.info, running, List.of())));
    }
  }

  private void timed(String what, Runnable call) {
    long startNanos = System.nanoTime();
    call.run();
    nanos.merge(what, System.nanoTime() - startNanos, Long::sum);
  }
}
