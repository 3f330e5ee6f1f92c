package dev.tidemark.worker;

import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.Stillness;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.worker.runner.Subject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every trial that a worker holds, and the only state that its threads share.
 *
 * <pre>
 * leased ─▶ waiting ─▶ running ─▶ finished ─▶ acknowledged
 *              ▲──────────┘ (the machine failed)
 * </pre>
 *
 * Nothing here needs a coordinator, so trials go on through an election and their results wait.
 * Those are bounded, because no lease comes in while no report gets out.
 */
public final class HeldTrials {
  /** Warm runners are dear, so a cancelled trial gets this many heartbeats to end its step. */
  private static final int GRACE_HEARTBEATS = 10;

  /** It gets none if it has begun, and has stood still for this many. */
  private static final int STILL_HEARTBEATS = 4;

  private static final int MAX_HELD = 20_000;
  private static final int KEPT_COMMITS = 8;
  private static final int MOST_OVERTAKINGS = 500;

  /** A trial that a slot has taken. */
  public record Task(Lease.Trial trial, Subject subject) {}

  private final WorkerInfo worker;
  private final Map<TrialId, Lease.Trial> waiting = new LinkedHashMap<>();
  private final Map<TrialId, TrialSlot> running = new HashMap<>();
  private final Map<TrialId, Integer> heartbeatsUnwanted = new HashMap<>();
  private final Stillness stillness = new Stillness();
  private final List<Report.Result> results = new ArrayList<>();
  private final List<Report.Loaded> loaded = new ArrayList<>();
  private final List<Report.Problem> problems = new ArrayList<>();
  private final Set<String> fetching = new HashSet<>();
  private final Set<String> described = new HashSet<>();

  private final Map<String, Subject> subjectsByLastUse = new LinkedHashMap<>(16, 0.75f, true);

  private final SlotWarmth warmth = new SlotWarmth();
  private boolean keepsRunners;
  private int overtakings;
  private boolean leaving;
  private CompletableFuture<Boolean> nextChange = new CompletableFuture<>();

  public HeldTrials(WorkerInfo worker) {
    this.worker = worker;
  }

  /** The coordinator decides how large a backlog this worker gets; the limit here is a backstop. */
  synchronized boolean isFull() {
    return leaving || waiting.size() + results.size() >= MAX_HELD;
  }

  /** No trial begins from now on. Those that wait are better off on a worker that stays. */
  synchronized void leave() {
    leaving = true;
    waiting.clear();
    changed();
  }

  synchronized boolean isLeaving() {
    return leaving;
  }

  synchronized LeaseRequest leaseRequest(int waitMillis) {
    List<TrialId> holding = Stream.concat(running.keySet().stream(), notRunning()).toList();
    return new LeaseRequest(worker, holding, waiting.size() + running.size(), waitMillis);
  }

  /** Returns the commits that the caller must now fetch. */
  synchronized List<String> add(Lease lease) {
    drop(lease.drop());
    if (leaving) {
      return List.of();
    }
    lease.trials().forEach(trial -> waiting.put(trial.id(), trial));
    changed();
    return expect(lease.trials().stream().map(trial -> trial.id().commit()).toList());
  }

  /** Returns those of the commits that the caller must now fetch. */
  synchronized List<String> expect(List<String> commits) {
    List<String> absent = new ArrayList<>();
    for (String commit : commits) {
      // Looking a commit up counts as a use, which keeps it from being released.
      if (subjectsByLastUse.get(commit) == null && fetching.add(commit)) {
        absent.add(commit);
      }
    }
    return absent;
  }

  synchronized @Nullable Subject subject(String commit) {
    return subjectsByLastUse.get(commit);
  }

  synchronized boolean hasWaitingTrials() {
    return !waiting.isEmpty();
  }

  synchronized boolean isIdle() {
    return waiting.isEmpty() && running.isEmpty();
  }

  /** As the leader last said. */
  synchronized void keepRunners(boolean areStillOfUse) {
    keepsRunners = areStillOfUse;
  }

  /** Whether it is idle, and no run may yet need the runners that it has. */
  synchronized boolean isDoneWithItsRunners() {
    return isIdle() && !keepsRunners;
  }

  synchronized void awaitIdle() throws InterruptedException {
    while (!isIdle()) {
      wait();
    }
  }

  /** Has idle slots look again for other work. */
  synchronized void wake() {
    changed();
  }

  /** Makes a commit's trials ready to run, and releases the commits that were used longest ago. */
  synchronized void fetched(String commit, Subject subject, Subjects source) {
    fetching.remove(commit);
    subjectsByLastUse.put(commit, subject);
    Set<String> inUse = commitsToRun();
    for (String old : List.copyOf(subjectsByLastUse.keySet())) {
      if (subjectsByLastUse.size() > KEPT_COMMITS && !inUse.contains(old)) {
        subjectsByLastUse.remove(old);
        described.remove(old);
        source.release(old);
      }
    }
    changed();
  }

  synchronized void notFetched(Report.Problem problem) {
    fetching.remove(problem.commit());
    giveUp(problem);
  }

  /** Waits for a trial. Returns null if there is other work, and no trial waits. */
  synchronized @Nullable Task take(TrialSlot slot, BooleanSupplier otherWork)
      throws InterruptedException {
    Task task = poll(slot);
    while (task == null && !(waiting.isEmpty() && otherWork.getAsBoolean())) {
      wait();
      task = poll(slot);
    }
    if (task == null) {
      warmth.turnsToOtherWork(slot);
    }
    return task;
  }

  /**
   * The first trial that is ready, unless a slot that is warm for it is looking for one too. A slot
   * that gets none must look again at the next change.
   *
   * <p>A recheck of what this slot's runner computed is left to another slot. A lone slot must
   * change its runner for it, and so takes the commit's other trials first.
   */
  public synchronized @Nullable Task poll(TrialSlot slot) {
    Task chosen = null;
    for (Lease.Trial trial : waiting.values()) {
      Subject subject = subjectsByLastUse.get(trial.id().commit());
      if (subject == null
          || running.containsKey(trial.id())
          || warmth.isLeftToAnother(trial, slot)) {
        continue;
      }
      if (!avoids(trial, slot)) {
        if (chosen == null || mayOvertake(trial, chosen.trial())) {
          chosen = new Task(trial, subject);
        }
        break;
      }
      if (worker.slots() == 1 && chosen == null) {
        chosen = new Task(trial, subject);
      }
    }
    if (chosen == null) {
      warmth.looks(slot);
    } else {
      warmth.takes(slot, chosen.trial());
      overtakings = avoids(chosen.trial(), slot) ? 0 : overtakings;
      waiting.remove(chosen.trial().id());
      running.put(chosen.trial().id(), slot);
      changed();
    }
    return chosen;
  }

  /**
   * The backlog is topped up before it is empty, so the recheck would never come to be last. A
   * failure waits for its witness, so nothing overtakes that.
   */
  private boolean mayOvertake(Lease.Trial trial, Lease.Trial recheck) {
    return !Objects.requireNonNull(recheck.recheck()).wantsNewRunner()
        && trial.id().commit().equals(recheck.id().commit())
        && ++overtakings <= MOST_OVERTAKINGS;
  }

  static boolean avoids(Lease.Trial trial, TrialSlot slot) {
    return trial.recheck() != null && trial.recheck().avoidProcess() == slot.process();
  }

  synchronized void describe(Report.Loaded description) {
    if (described.add(description.commit())) {
      loaded.add(description);
      changed();
    }
  }

  /** Even an unwanted result is reported: it may disagree with the saved one. */
  synchronized void finish(TrialId id, Report.Result result) {
    results.add(result);
    stopRunning(id);
  }

  /** Reports a result without freeing a slot: its recheck or inquest goes on. */
  synchronized void forewarn(Report.Result result) {
    results.add(result);
    changed();
  }

  /** Returns whether the trial is still wanted, and so will be tried again. */
  synchronized boolean putBack(Lease.Trial trial) {
    boolean wanted = stopRunning(trial.id()) && !leaving;
    if (wanted) {
      waiting.put(trial.id(), trial);
    }
    return wanted;
  }

  /** Hands back every waiting trial of the commit. */
  synchronized void giveUp(Report.Problem problem) {
    waiting.keySet().removeIf(id -> id.commit().equals(problem.commit()));
    // A machine that shuts down takes disks and runners away, which is no sickness.
    if (!leaving && problems.stream().noneMatch(known -> known.commit().equals(problem.commit()))) {
      problems.add(problem);
    }
    changed();
  }

  synchronized boolean hasNews() {
    return !results.isEmpty() || !loaded.isEmpty() || !problems.isEmpty();
  }

  /** Passes can, but only while more trials wait: a run cannot end on those. */
  synchronized boolean newsCanWait() {
    return !waiting.isEmpty() && isRoutine();
  }

  /** All that there is to report, which stays here until it is acknowledged. */
  synchronized Report news() {
    return new Report(worker, List.copyOf(results), List.copyOf(loaded), List.copyOf(problems));
  }

  synchronized void acknowledged(Report report) {
    results.subList(0, report.results().size()).clear();
    loaded.subList(0, report.loaded().size()).clear();
    problems.subList(0, report.problems().size()).clear();
    changed();
  }

  synchronized void awaitAcknowledged(TrialId id) throws InterruptedException {
    while (unacknowledged().anyMatch(id::equals)) {
      wait();
    }
  }

  synchronized List<Heartbeat.Running> progress() {
    List<Heartbeat.Running> progress = new ArrayList<>();
    running.forEach((id, slot) -> progress.add(new Heartbeat.Running(id, slot.steps())));
    return progress;
  }

  /** Those of the trials that wait or run. */
  synchronized Set<String> commitsToRun() {
    Set<String> commits = new HashSet<>();
    Stream.concat(waiting.keySet().stream(), running.keySet().stream())
        .forEach(id -> commits.add(id.commit()));
    return commits;
  }

  synchronized Heartbeat heartbeat() {
    heartbeatsUnwanted.replaceAll((id, count) -> count + 1);
    List<Heartbeat.Running> progress = progress();
    stillness.observe(progress);
    List<TrialId> still = stillness.stillFor(STILL_HEARTBEATS);
    running.forEach(
        (id, slot) -> {
          int unwanted = heartbeatsUnwanted.getOrDefault(id, 0);
          // A runner that opens a commit cannot be cancelled, and has little to lose.
          boolean isInTheWay = !waiting.isEmpty() && warmth.isChanging(slot) && slot.steps() == 0;
          if (unwanted > GRACE_HEARTBEATS || (unwanted > 0 && (still.contains(id) || isInTheWay))) {
            slot.interrupt();
          } else if (unwanted > 0) {
            // The trial may not have begun when it was first cancelled.
            slot.cancel(id.seed());
          }
        });
    return new Heartbeat(worker, progress, notRunning().toList(), leaving);
  }

  synchronized void drop(Collection<TrialId> unwanted) {
    for (TrialId id : unwanted) {
      waiting.remove(id);
      TrialSlot slot = running.get(id);
      if (slot != null) {
        heartbeatsUnwanted.putIfAbsent(id, 0);
        slot.cancel(id.seed());
      }
    }
    changed();
  }

  /** Completes under this object's lock, so whatever follows must move to another thread. */
  public synchronized CompletableFuture<Boolean> nextChange() {
    return nextChange;
  }

  private void changed() {
    notifyAll();
    CompletableFuture<Boolean> awaited = nextChange;
    nextChange = new CompletableFuture<>();
    awaited.complete(true);
  }

  private boolean isRoutine() {
    return problems.isEmpty()
        && results.stream()
            .allMatch(result -> result.verdict().outcome() == Outcome.PASS && !result.locating());
  }

  private boolean stopRunning(TrialId id) {
    running.remove(id);
    changed();
    return heartbeatsUnwanted.remove(id) == null;
  }

  private Stream<TrialId> notRunning() {
    return Stream.concat(waiting.keySet().stream(), unacknowledged());
  }

  private Stream<TrialId> unacknowledged() {
    return results.stream().map(result -> new TrialId(result.commit(), result.verdict().seed()));
  }
}
