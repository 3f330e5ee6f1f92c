package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.Stillness;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the leader knows of one worker. */
final class WorkerState {
  private static final long HEARTBEAT_MILLIS = 1_000;
  private static final int STRIKES = 3;
  private static final int STALLED_HEARTBEATS = 3;
  private static final int CONCLUSIONS_TO_CLEAR_A_NAME = 1_000;
  private static final long FIRST_BAN_MILLIS = 30_000;
  private static final double MOST_SLOWNESS = 10;
  private static final int BAN_DOUBLINGS = 5;

  /** A trial that the worker has. */
  static final class Hold {
    final long sinceMillis;
    final boolean recheck;
    final boolean clean;
    int heartbeatsBeforeAStep;
    private int heartbeatsRunning;

    Hold(long sinceMillis, boolean recheck, boolean clean) {
      this.sinceMillis = sinceMillis;
      this.recheck = recheck;
      this.clean = clean;
    }

    long runningMillis() {
      return HEARTBEAT_MILLIS * heartbeatsRunning;
    }

    /** A result's own time leaves out starting a runner and loading the job. */
    long slotMillis(long wallMillis) {
      return Math.max(wallMillis, HEARTBEAT_MILLIS * heartbeatsRunning - HEARTBEAT_MILLIS / 2);
    }
  }

  /** A request for work that is not answered yet. */
  record Poll(CompletableFuture<Lease> answer, long untilMillis) {}

  final String id;

  final int ordinal;
  final long joinedAtMillis;
  final Map<TrialId, Hold> holds = new HashMap<>();
  final Stillness stillness = new Stillness();
  final Namesakes namesakes = new Namesakes();

  /** What its next lease will say besides the trials. */
  final List<TrialId> toDrop = new ArrayList<>();

  /** The runs that it has joined at its last heartbeat. */
  final List<RunQueue> upcoming = new ArrayList<>();

  List<String> toPrefetch = List.of();

  WorkerInfo info;
  @Nullable Poll poll;
  List<Heartbeat.Running> running = List.of();

  /** The trials that had stalled, and have made a step since the heartbeat before. */
  List<TrialId> resumed = List.of();

  long heardAtMillis;

  /** By the fleet's {@link Pulse}. */
  double heardAtRound;

  long results;

  /** An operator has said that its machine is sick. */
  boolean distrusted;

  /** It finishes what it runs, and gets no more. */
  boolean leaving;

  /** A moving average of how long its trials take. */
  double trialMillis;

  /** A moving average of its trials' times over those that other workers take. */
  double slowness = 1;

  /** The run that its runners are warm for, or are starting on. */
  @Nullable RunQueue serving;

  /** The number of the last run whose {@link FalseStarts false start} it has dropped. */
  long calledOffRun = -1;

  /** Of its last result. */
  String lastCommit = "";

  /** When it last ended a trial in about the time that other workers take. */
  long onTimeAtMillis = Long.MIN_VALUE;

  private int servedSlots;
  private boolean wasIdle;
  private int strikes;
  private int conclusionsOwed;
  private int bans;
  private long bannedUntilMillis = Long.MIN_VALUE;
  private String banReason = "";

  WorkerState(WorkerInfo info, int ordinal, long nowMillis) {
    joinedAtMillis = nowMillis;
    id = info.id();

    this.info = info;
    this.ordinal = ordinal;
  }

  String machine() {
    return info.machine();
  }

  void runs(List<Heartbeat.Running> trials) {
    List<TrialId> stood = stalled();
    resumed =
        trials.stream()
            .filter(now -> stood.contains(now.id()))
            .filter(
                now ->
                    running.stream()
                        .anyMatch(was -> was.id().equals(now.id()) && was.steps() < now.steps()))
            .map(Heartbeat.Running::id)
            .toList();
    running = trials;
    stillness.observe(trials);
    for (Heartbeat.Running trial : trials) {
      Hold hold = holds.get(trial.id());
      if (hold != null) {
        hold.heartbeatsRunning++;
      }
    }
  }

  /** Keeps each run's count of the slots that serve it. */
  void serve(@Nullable RunQueue queue) {
    if (serving != null) {
      serving.servingSlots -= servedSlots;
      serving.servingWorkers--;
    }
    serving = queue;
    servedSlots = info.slots();
    wasIdle = false;
    if (queue != null) {
      queue.servingSlots += servedSlots;
      queue.servingWorkers++;
    }
  }

  /** A worker of one slot holds nothing between two trials, so it takes two calls in a row. */
  void stopServingIfIdle() {
    boolean isIdle = serving != null && (leaving || !holdsAny(serving.plan.commit()));
    if (isIdle && wasIdle) {
      serve(null);
    } else {
      wasIdle = isIdle;
    }
  }

  List<TrialId> stalled() {
    return stillness.stillFor(STALLED_HEARTBEATS);
  }

  boolean holdsAny(String commit) {
    return holds.keySet().stream().anyMatch(trial -> trial.commit().equals(commit));
  }

  /** Whether it holds a trial of the commit that it had not begun at its last heartbeat. */
  boolean hasWaiting(String commit) {
    return holds.keySet().stream()
        .filter(trial -> trial.commit().equals(commit))
        .anyMatch(trial -> running.stream().noneMatch(each -> each.id().equals(trial)));
  }

  void concluded(long wallMillis) {
    trialMillis = trialMillis == 0 ? wallMillis : 0.75 * trialMillis + 0.25 * wallMillis;
    strikes = Math.max(0, strikes - 1);
    conclusionsOwed = Math.max(0, conclusionsOwed - 1);
  }

  void compared(long wallMillis, double expectedMillis) {
    if (expectedMillis > 0) {
      slowness = 0.75 * slowness + 0.25 * Math.min(MOST_SLOWNESS, wallMillis / expectedMillis);
    }
  }

  /** A very slow worker's trials are finished by others, so it has no time of its own to show. */
  void overtaken(double takenMillis, double expectedMillis) {
    if (expectedMillis > 0) {
      slowness = Math.max(slowness, Math.min(MOST_SLOWNESS, takenMillis / expectedMillis));
    }
  }

  /** It failed at something that another worker could do. Returns whether that sets it aside. */
  boolean strike(String why, long nowMillis) {
    conclusionsOwed = CONCLUSIONS_TO_CLEAR_A_NAME;
    if (setAside(nowMillis) != null || ++strikes < STRIKES) {
      return false;
    }
    // When it comes back, one more failure is enough.
    strikes = STRIKES - 1;
    bannedUntilMillis = nowMillis + (FIRST_BAN_MILLIS << Math.min(bans++, BAN_DOUBLINGS));
    banReason = why;
    return true;
  }

  /** Whether it has concluded some trial, and has since failed at nothing that another could do. */
  boolean isCredible() {
    return trialMillis > 0 && strikes == 0;
  }

  /** Whether it has concluded some trial, and has long failed at nothing that another could do. */
  boolean isSpotless() {
    return trialMillis > 0 && conclusionsOwed == 0;
  }

  /** Whether it has been set aside, and has concluded nothing since. */
  boolean onProbation() {
    return bans > 0 && strikes == STRIKES - 1;
  }

  @Nullable String setAside(long nowMillis) {
    if (distrusted) {
      return "An operator distrusts its machine, " + machine();
    }
    return nowMillis < bannedUntilMillis ? banReason : null;
  }

  void answer(List<Lease.Trial> trials) {
    if (poll != null) {
      poll.answer().complete(new Lease(trials, List.copyOf(toDrop), toPrefetch));
      poll = null;
      toDrop.clear();
      toPrefetch = List.of();
    }
  }

  boolean hasNews() {
    return !toDrop.isEmpty() || !toPrefetch.isEmpty();
  }
}
