package dev.tidemark.worker;

import dev.tidemark.explain.evidence.Lab;
import dev.tidemark.explain.story.Explanation;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.InquestRequest;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecJson;
import dev.tidemark.verdict.Account;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the causes of failures with slots that have no trial to run. Trials come first: once one
 * waits, an inquest is dropped at its next step, and the coordinator deals it again later. Only
 * within its {@link InquestShare} does a busy worker take one, which it then finishes.
 *
 * <p>An inquest begins by running the trial again. If that disagrees with the saved verdict, it is
 * reported like any other execution, and explains nothing.
 *
 * <p>{@link HeldTrials} calls this under its own lock, so this never calls that under its own.
 */
final class Explainer {
  private static final Logger LOG = LoggerFactory.getLogger(Explainer.class);
  private static final int TURN_MILLIS = 1_000;
  private static final int MAX_HELD = 4;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** A warm runner is dear, so a step that holds up a trial gets this long to end by itself. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  /** After its machine failed it, a worker leaves inquests to the others for this long. */
  private static final Duration REST = Duration.ofSeconds(30);

  private static final Duration PATIENCE_WHEN_BUSY = Duration.ofMinutes(1);

  /**
   * @param ofTheShare whether it goes before waiting trials
   */
  private record Task(InquestRequest.Inquest inquest, Subject subject, boolean ofTheShare) {}

  private final WorkerInfo worker;
  private final ClusterClient client;
  private final HeldTrials held;
  private final Consumer<String> fetch;
  private final Queue<Task> waiting = new ArrayDeque<>();
  private final Map<TrialId, Slot> running = new HashMap<>();
  private final List<InquestRequest.Ended> ended = new ArrayList<>();
  private final InquestShare share;
  private @Nullable TrialId ofTheShare;
  private boolean offered;
  private volatile long restUntilNanos = System.nanoTime();

  /** The consumer fetches a commit's jars before it returns, if it can. */
  Explainer(WorkerInfo worker, ClusterClient client, HeldTrials held, Consumer<String> fetch) {
    this.worker = worker;
    this.client = client;
    this.held = held;
    this.fetch = fetch;
    share = new InquestShare(worker.slots(), Explainer::nowMillis);
  }

  /** One turn of the loop that hands in accounts and takes new inquests. */
  void exchange() throws InterruptedException {
    boolean wasOffered = awaitTurn();
    InquestRequest request =
        request(!held.isLeaving() && System.nanoTime() - restUntilNanos >= 0, held.isIdle());
    if ((request.room() == 0 || !wasOffered)
        && request.holding().isEmpty()
        && request.ended().isEmpty()) {
      return;
    }
    // Whoever sees an inquest ended must also see the alarm that it raised.
    for (InquestRequest.Ended each : request.ended()) {
      held.awaitAcknowledged(each.id());
    }
    List<InquestRequest.Inquest> dealt = client.inquests(request);
    acknowledged(request.ended());
    for (InquestRequest.Inquest inquest : dealt) {
      held.expect(List.of(inquest.commit())).forEach(fetch);
      Subject subject = held.subject(inquest.commit());
      if (subject != null) {
        add(new Task(inquest, subject, request.busy()));
        held.wake();
      } else {
        restUntilNanos = System.nanoTime() + REST.toNanos();
      }
    }
  }

  /** One turn of another loop, since the first may be waiting for a coordinator. */
  void makeWay() throws InterruptedException {
    Thread.sleep(TURN_MILLIS);
    if (isRunning() && held.hasWaitingTrials()) {
      Thread.sleep(GRACE.toMillis());
      if (held.hasWaitingTrials()) {
        interruptAll();
      }
    }
  }

  synchronized boolean hasWork() {
    return !waiting.isEmpty();
  }

  /** Whether an inquest waits that goes before the trials. */
  synchronized boolean hasUrgentWork() {
    return waiting.stream().anyMatch(Task::ofTheShare);
  }

  private static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Holds an inquest in the slot, if one is left. */
  void explainIn(Slot slot) {
    Task task = begin(slot);
    if (task == null) {
      return;
    }
    TrialId id = task.inquest.id();
    InquestRequest.Ended end = null;
    long startMillis = nowMillis();
    try {
      Account whole = account(task, slot);
      Account account = fits(whole) ? whole : whole.inWordsAlone();
      end = new InquestRequest.Ended(id, fits(account) ? account : null);
    } catch (CancellationException madeWay) {
      LOG.debug("Seed {} of {} will be explained later", id.seed(), id.commit());
    } catch (IOException | UncheckedIOException machineFailed) {
      LOG.debug(
          "Seed {} of {} is left to others: {}", id.seed(), id.commit(), machineFailed.toString());
      restUntilNanos = System.nanoTime() + REST.toNanos();
    } catch (RuntimeException failure) {
      LOG.info("Seed {} of {} has no account: {}", id.seed(), id.commit(), failure.toString());
      end = new InquestRequest.Ended(id, null);
    } finally {
      share.spend(task.ofTheShare ? nowMillis() - startMillis : 0);
      finish(id, end);
    }
  }

  private static boolean fits(Account account) throws IOException {
    return Json.MAPPER.writeValueAsBytes(account).length <= Limits.VERDICT_BYTES;
  }

  private Account account(Task task, Slot slot) {
    Verdict saved = task.inquest.saved();
    Spec spec = SpecJson.read(task.subject.specJson());
    Lab lab =
        new InquestLab(
            slot.lab(task.subject, saved.seed()),
            SpecJson.write(spec),
            saved,
            () -> task.ofTheShare ? held.isLeaving() : held.hasWaitingTrials(),
            (rerun, wallMillis) ->
                held.forewarn(
                    new Report.Result(
                        task.inquest.commit(),
                        rerun,
                        slot.lastProcess(),
                        wallMillis,
                        null,
                        false,
                        slot.lastWasShared(),
                        false,
                        Runtime.version().feature())));
    return Explanation.account(
        lab, spec, saved, task.ofTheShare ? PATIENCE_WHEN_BUSY : PATIENCE, s -> {});
  }

  synchronized void offered() {
    offered = true;
    notifyAll();
  }

  /** Returns whether the leader has offered inquests since the last turn. */
  private synchronized boolean awaitTurn() throws InterruptedException {
    long endNanos = System.nanoTime() + TURN_MILLIS * 1_000_000L;
    while (ended.isEmpty() && !offered && endNanos - System.nanoTime() > 0) {
      wait(Math.max(1, (endNanos - System.nanoTime()) / 1_000_000));
    }
    boolean was = offered;
    offered = false;
    return was;
  }

  private synchronized InquestRequest request(boolean able, boolean idle) {
    waiting.removeIf(task -> !able || !(idle || task.ofTheShare));
    List<TrialId> holding =
        Stream.concat(running.keySet().stream(), waiting.stream().map(task -> task.inquest.id()))
            .toList();
    int most = !able ? 0 : idle ? Math.min(MAX_HELD, worker.slots()) : share.allowsOne() ? 1 : 0;
    int room = Math.max(0, most - holding.size());
    return new InquestRequest(worker, holding, List.copyOf(ended), room, !idle);
  }

  private synchronized void acknowledged(List<InquestRequest.Ended> saved) {
    ended.subList(0, saved.size()).clear();
  }

  private synchronized void add(Task task) {
    waiting.add(task);
  }

  private synchronized @Nullable Task begin(Slot slot) {
    Task task = waiting.poll();
    if (task != null) {
      running.put(task.inquest.id(), slot);
      ofTheShare = task.ofTheShare ? task.inquest.id() : ofTheShare;
    }
    return task;
  }

  private synchronized void finish(TrialId id, InquestRequest.@Nullable Ended end) {
    running.remove(id);
    ofTheShare = id.equals(ofTheShare) ? null : ofTheShare;
    if (end != null) {
      ended.add(end);
      notifyAll();
    }
  }

  private synchronized boolean isRunning() {
    return !running.isEmpty();
  }

  private synchronized void interruptAll() {
    running.entrySet().stream()
        .filter(each -> !each.getKey().equals(ofTheShare))
        .forEach(each -> each.getValue().interrupt());
  }
}
