package dev.tidemark.worker;

import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.stream.ThreadLoop;
import dev.tidemark.trial.Harness;
import dev.tidemark.worker.runner.Request;
import dev.tidemark.worker.supervision.Limits;
import dev.tidemark.worker.supervision.Machine;
import dev.tidemark.worker.supervision.Slot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker agent. It only pulls, stores nothing that matters, and never loads a user's code.
 *
 * <p>Independent loops meet at the {@link HeldTrials}: the {@link LeaderLoops}, and one for each
 * slot that runs trials. So no trial can silence the heartbeat, and no coordinator can stall a
 * trial.
 */
public final class Worker implements AutoCloseable {

  private static final int PARALLEL_FETCHES = 4;
  private static final long RECENT_COMMITS_MILLIS = 10 * 60_000;
  private static final long RECENT_COMMITS_RETRY_MILLIS = 10_000;

  private static final long FIRST_ANSWER_MILLIS = 5_000;

  private final List<Slot> slots;
  private final LeaderLoops leaderLoops;
  private final ThreadLoop eventLoop = new ThreadLoop();

  private final HeldTrials held;
  private final Explainer explainer;
  private final IdleRunners idleRunners;
  private final ExecutorService fetchers = Threads.pool("fetch", PARALLEL_FETCHES);
  private final ExecutorService prober = Threads.pool("disk-probe", 1);
  private final List<Thread> loops = new CopyOnWriteArrayList<>();
  private final CountDownLatch answered = new CountDownLatch(1);
  private volatile boolean closed;

  private interface Turn {
    void take() throws InterruptedException;
  }

  private Worker(
      String id, String machine, ClusterClient client, List<Slot> slots, Subjects subjects) {

    this.slots = slots;

    Limits limits = slots.get(0).launcher().limits();
    WorkerInfo info =
        new WorkerInfo(
            id,
            Harness.version(),
            slots.size(),
            limits.heapMebibytes(),
            limits.stallSeconds(),
            ThreadLocalRandom.current().nextInt(),
            machine);
    held = new HeldTrials(info);
    leaderLoops = new LeaderLoops(held, client.leaderCalls(), eventLoop, subjects, fetchers);
    explainer = new Explainer(info, client, held, leaderLoops::fetch);
    idleRunners =
        new IdleRunners(
            held::isDoneWithItsRunners,
            Machine::recentLoad,
            holds -> slots.forEach(slot -> slot.pauseWarmUp(holds)));
  }

  /**
   * Starts working. The worker closes the slots in the end, but not the client.
   *
   * @param prefetches whether it fetches the commits that passed last while it is idle
   */
  public static Worker start(
      String id,
      String machine,
      ClusterClient client,
      List<Slot> slots,
      Subjects subjects,
      boolean prefetches) {
    Worker worker = new Worker(id, machine, client, slots, subjects);
    if (prefetches) {
      worker.leaderLoops.afterFirstLease(worker.answered::countDown);
    } else {
      worker.answered.countDown();
    }
    worker.leaderLoops.start(worker.explainer::offered);
    worker.loop("inquest", worker.explainer::exchange);
    worker.loop("make-way", worker.explainer::makeWay);
    DiskWatch disk = new DiskWatch(worker.held, slots.get(0).launcher().scratch(), worker.prober);
    worker.loop(
        "disk",
        () -> {
          disk.tick();
          Thread.sleep(DiskWatch.TICK_MILLIS);
        });
    if (prefetches) {
      worker.loop("prefetch", () -> worker.fetchRecentCommits(client));
    }
    for (int i = 0; i < slots.size(); i++) {
      SlotLoop slot = new SlotLoop(slots.get(i), worker.held, worker.explainer, worker.idleRunners);
      worker.loop(
          "slot-" + (i + 1),
          () -> {
            worker.awaitFirstAnswer();
            slot.runOne();
          });
    }
    return worker;
  }

  /** From now on, idle runners warm up on these jobs. Call it once. */
  public void warmUpOn(Request.WarmUp jobs) {
    idleRunners.use(jobs);
    loop(
        "idle-runners",
        () -> {
          if (idleRunners.tick()) {
            held.wake();
          }
          Thread.sleep(IdleRunners.TICK_MILLIS);
        });
  }

  /** Work that is queued is leased by then, and a runner starts with the flags for that. */
  private void awaitFirstAnswer() throws InterruptedException {
    if (!answered.await(FIRST_ANSWER_MILLIS, TimeUnit.MILLISECONDS)) {
      answered.countDown();
    }
  }

  /** Returns once the worker is known to have no trial. */
  public void awaitIdle() throws InterruptedException {
    awaitFirstAnswer();
    held.awaitIdle();
  }

  /** Their jars hold most of the chunks of the commits to come. */
  private void fetchRecentCommits(ClusterClient client) throws InterruptedException {
    awaitIdle();
    try {
      held.expect(client.recentCommits().passed()).forEach(leaderLoops::fetch);
    } catch (RuntimeException failure) {
      // The other loops report an outage.
      LoggerFactory.getLogger(Worker.class).debug("No commits to prefetch", failure);
      Thread.sleep(RECENT_COMMITS_RETRY_MILLIS);
      return;
    }
    Thread.sleep(RECENT_COMMITS_MILLIS);
  }

  private void loop(String name, Turn turn) {
    Thread thread = new Thread(() -> repeat(name, turn), name);
    thread.setDaemon(true);
    loops.add(thread);
    thread.start();
  }

  private void repeat(String name, Turn turn) {
    LoopLog log = new LoopLog(name);
    try {
      while (!closed) {
        try {
          turn.take();
          log.worked();
        } catch (RuntimeException failure) {
          if (!closed) {
            log.failed(failure);
          }
          Thread.sleep(LoopLog.RETRY_MILLIS);
        }
      }
    } catch (InterruptedException stopping) {
      // Only close() interrupts.
    }
  }

  /** Finishes what it can within the notice, says goodbye, and closes. */
  public void leave(Duration notice) {
    Logger log = LoggerFactory.getLogger(Worker.class);
    log.info(
        "Leaving within {} s; trials that still run: {}",
        notice.toSeconds(),
        held.progress().size());
    try {
      log.info(
          leaderLoops.leave(notice.toMillis()).join()
              ? "Goodbye. Every result is reported"
              : "Goodbye. The notice is over, and other workers run what is left");
    } finally {
      close();
    }
  }

  /** Ends every runner. What was not acknowledged is leased to others, and computed again. */
  @Override
  public void close() {
    closed = true;
    eventLoop.close();

    loops.forEach(Thread::interrupt);
    fetchers.shutdownNow();
    prober.shutdownNow();
    Slot.closeAll(slots);
  }
}
