package dev.tidemark.oracle.claims;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Words;
import dev.tidemark.spec.faults.Role;
import dev.tidemark.taps.Invariant;
import dev.tidemark.taps.Step;
import dev.tidemark.taps.TaskTap;
import dev.tidemark.taps.TaskView;
import dev.tidemark.taps.WatermarkDuty;
import dev.tidemark.verdict.Symptom;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.EventRun;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Watches one task for one attempt. A wrong claim is a finding at once, since it is wrong whatever
 * happens next. Reads and arrivals wait, cut at each snapshot, until a checkpoint completes.
 */
final class TaskMonitor implements TaskTap {
  record Read(int input, int partition, int from, int to, long watermark) {}

  /**
   * What the task had done by one snapshot.
   *
   * @param joinInputs empty unless it runs a join: where each input stands, or stood at the restore
   * @param windowMeanwhile the highest watermark of any window task at that moment
   */
  record Cut(
      long checkpoint,
      List<Read> reads,
      long watermark,
      long sentWatermark,
      List<Long> joinInputs,
      long assigned,
      long windowMeanwhile) {}

  /** Its place among the tasks of its attempt. */
  final int number;

  final TaskView view;
  final ArrayDeque<Cut> cuts = new ArrayDeque<>();
  int cutsMade;
  int cutsSurvived;

  /** Its region has restarted while others ran on. It keeps its number until they do too. */
  boolean replaced;

  /** Once it is replaced, if an output may keep its rows. */
  @Nullable LostHistory lost;

  private final JobMonitor monitor;
  private final boolean source;
  private final SourceClaims sourceClaims;
  private final InputWatermark input;
  final boolean window;
  private final boolean join;
  private final @Nullable StepLog steps;
  private final long highestSaved;
  private final WatermarkLag.Maker lag;
  private boolean dropsRecords;

  /** The highest watermark that it, or its stage's operator, has passed on. */
  private long sent = Long.MIN_VALUE;

  private long floor;

  /** Empty unless it runs a join: the watermark that each input had at the restore. */
  private List<Long> inputFloors = List.of();

  private int partnerInput;
  private boolean regainsWatermark;
  int replayedFrom = FRESH;
  private WatermarkDuty duty = WatermarkDuty.USUAL;
  private @Nullable AssignerClaims assigner;

  /** Judges idleness and staleness in the task's place, by the records that reach its assigner. */
  private @Nullable AssignerClaims behindFilter;

  private boolean readsEvents;
  private boolean metIdleChannel;
  private boolean channelsChanged;
  private boolean releasing;

  /** The inputs' watermark before the last claim on a channel. */
  private long inputBefore = Long.MIN_VALUE;

  /**
   * @param floor the watermark that the task must not fall behind after a restore
   * @param highestSaved the highest that any task of its stage saved, which it may take instead
   */
  TaskMonitor(JobMonitor monitor, int number, TaskView view, long floor, long highestSaved) {
    this.monitor = monitor;
    this.number = number;
    this.view = view;
    this.floor = floor;
    this.highestSaved = highestSaved;
    int[] channelInputs = view.channelInputs();
    source = channelInputs.length == 0;
    input = new InputWatermark(channelInputs);
    sourceClaims = new SourceClaims(view, monitor);
    steps = monitor.steps;
    lag = monitor.lag.taskStarted(view);
    window = steps == null && view.roles().contains(Role.WINDOW);
    join = steps == null && view.roles().contains(Role.JOIN);
  }

  @Override
  public void watermarkDuty(WatermarkDuty given) {
    duty = given;
    if (given == WatermarkDuty.ASSIGNS) {
      assigner = new AssignerClaims(monitor, view, monitor.windowRule());
    }
  }

  /** A contract that says which records are dropped also says whether they move the watermark. */
  @Override
  public void dropsBeforeItsAssigner() {
    dropsRecords = true;
    boolean described =
        IntStream.range(0, monitor.inputs.count())
            .mapToObj(monitor.inputs::get)
            .anyMatch(each -> each.filter() != null || each.watermarks().unreadableAdvance());
    if (steps != null && !described) {
      behindFilter = new AssignerClaims(monitor, view, monitor.windowRule());
    }
  }

  @Override
  public void reachedAssigner(long lineage) {
    measureLagBy(lineage);
    if (behindFilter != null) {
      behindFilter.took(lineage);
    }
  }

  private void measureLagBy(long lineage) {
    if (lag.isMeasuring() && (source || assigner != null)) {
      monitor.ifSound(
          lineage, event -> lag.tookUnshifted(monitor.inputs.eventOf(lineage), event.time));
    }
  }

  @Override
  public @Nullable TaskTap asZombie() {
    return monitor.zombieOf(this);
  }

  long watermark() {
    return replayedFrom == FRESH
        ? Math.max(floor, inputActedOn())
        : monitor.savedWatermark(view, replayedFrom);
  }

  /** A rescale does not make a record late that was on time for the task which had its key. */
  @Override
  public void replaying(int oldSubtask) {
    replayedFrom = oldSubtask;
    if (assigner != null) {
      assigner.replaying(oldSubtask);
    }
    if (behindFilter != null) {
      behindFilter.replaying(oldSubtask);
    }
  }

  @Override
  public void takesPartnersFrom(int given) {
    partnerInput = given;
    inputFloors = monitor.savedJoinInputs(view);
  }

  @Override
  public void mayRegainItsWatermark() {
    regainsWatermark = true;
  }

  @Override
  public void staysWhileAllInputsAreIdle() {
    input.stayWhileIdle();
  }

  long windowWatermark() {
    return window ? watermark() : Long.MIN_VALUE;
  }

  /** Whether a result may wait in this task for the watermark of its inputs. */
  boolean liesOnTheWayToASink() {
    return window || join || (!source && duty == WatermarkDuty.USUAL);
  }

  @Override
  public void arrived(long lineage) {
    excuseUnwaited(window || join);
    if (window) {
      monitor.atWindow.add(this, lineage, watermark());
    } else if (join && monitor.isPartner(lineage)) {
      monitor.atJoin.add(this, lineage, watermark());
    } else if (join && monitor.intervalJoin && input.anyActiveBehind(watermark())) {
      monitor.behindJoin.add(this, lineage, watermark());
    } else if (assigner != null) {
      assigner.arrived(lineage);
      if (!dropsRecords) {
        measureLagBy(lineage);
      }
    }
  }

  /**
   * Records may be behind the watermark of a task that has gone on without a channel. If the task
   * is one that drops late records, they may also be behind the one that it has restored.
   */
  private void excuseUnwaited(boolean dropsLateRecords) {
    if (metIdleChannel && channelsChanged && input.anyActiveBehind(input.watermark())) {
      monitor.overtaken.excuseUpTo(input.watermark());
    }
    channelsChanged = false;
    if (dropsLateRecords) {
      monitor.overtaken.excuseUpTo(highestSaved);
    }
  }

  @Override
  public void arrived(long[] lineages, int from, int to) {
    excuseUnwaited(window || join);
    if (window) {
      monitor.atWindow.add(this, lineages, from, to, watermark());
    } else if (assigner != null
        || (join && (monitor.intervalJoin || monitor.mayHavePartner(lineages, from, to)))) {
      TaskTap.super.arrived(lineages, from, to);
    }
  }

  @Override
  public void stepped(
      int stage, Step step, long lineage, long time, long key, @Nullable Object record) {
    StepLog log = Objects.requireNonNull(steps);
    if (record != null) {
      log.emitting(this, stage, record);
    }
    if (step.isArrival()) {
      excuseUnwaited(true);
    }
    logStep(log, stage, step, lineage, time, key, watermark());
  }

  void logStep(
      StepLog log, int stage, Step step, long lineage, long time, long key, long watermark) {
    if (step == Step.PASSED) {
      sent = Math.max(sent, time);
      return;
    }
    // A task that takes the highest saved watermark fires its timers before it says so.
    long met = step.isArrival() ? watermark : Math.max(watermark, highestSaved);
    long passed = step == Step.FIRED ? sent : Math.max(sent, inputActedOn());
    int side = step == Step.PARTNER_ARRIVED ? partnerInput : 1 - partnerInput;
    boolean spared = step.isArrival() && !inputFloors.isEmpty() && time >= inputFloors.get(side);
    if (regainsWatermark && step.isArrival() && !spared) {
      passed = Math.max(passed, met);
    }
    log.stepped(this, stage, step, lineage, time, key, met, passed, spared);
  }

  @Override
  public void releasing(boolean held) {
    releasing = held;
  }

  private long inputActedOn() {
    return releasing ? inputBefore : input.watermark();
  }

  @Override
  public void watermarkIn(int channel, long claimed) {
    channelsChanged = true;
    inputBefore = input.watermark();
    input.onWatermark(channel, claimed);
  }

  @Override
  public void idleIn(int channel, boolean idle) {
    metIdleChannel = true;
    channelsChanged = true;
    inputBefore = input.watermark();
    input.onIdle(channel, idle);
  }

  /** A task that sends on a watermark which its stage had saved has taken that for its own. */
  void noteSent(long claimed) {
    sent = duty == WatermarkDuty.USUAL ? Math.max(sent, claimed) : sent;
    boolean passesOn =
        assigner == null && !source && (duty != WatermarkDuty.NONE || window || join);
    if (passesOn && claimed <= highestSaved) {
      floor = Math.max(floor, claimed);
    }
  }

  @Override
  public void watermarkOut(long claimed) {
    noteSent(claimed);
    if (assigner != null || (source && duty == WatermarkDuty.USUAL)) {
      monitor.overtaken.checked(claimed);
      if (lag.isMeasuring()) {
        AssignerClaims maker = behindFilter == null ? assigner : behindFilter;
        lag.sent(claimed, maker == null ? sourceClaims.allowedNow() : maker.allowed());
      }
    }
    if (behindFilter != null) {
      behindFilter.noteClaim(claimed);
    }
    if (assigner != null) {
      assigner.onWatermark(claimed, Math.max(highestSaved, input.watermark()));
    } else if (duty == WatermarkDuty.NONE && !window && !join) {
      monitor.ceiling.allow(claimed);
    } else if (source) {
      if (!readsEvents) {
        monitor.ceiling.allow(claimed);
      }
      sourceClaims.onWatermark(claimed);
    } else if (claimed > Math.max(highestSaved, watermark()) && duty == WatermarkDuty.USUAL) {
      monitor.badWatermark(
          view,
          () ->
              new Evidence(view.name() + " sent a watermark ahead of its slowest active input.")
                  .symptom(Symptom.WATERMARK_AHEAD_OF_INPUTS)
                  .expected(Words.atMost(watermark()))
                  .actual(Words.time(claimed)));
    }
  }

  @Override
  public void idleOut(boolean idle) {
    if (idle && !(source && sourceClaims.partitions.isEmpty())) {
      monitor.overtaken.excuseAllRead();
    }
    if (duty == WatermarkDuty.NONE) {
      return;
    }
    if (behindFilter != null) {
      behindFilter.onIdle(idle, !source && input.idle());
    } else if (assigner != null) {
      assigner.onIdle(idle, input.idle());
    } else if (source) {
      sourceClaims.onIdle(idle);
    } else if (idle && !input.idle()) {
      monitor.badWatermark(
          view,
          () ->
              new Evidence(view.name() + " said it was idle, but an input is not.")
                  .symptom(Symptom.FALSELY_IDLE));
    }
  }

  @Override
  public void sentWhileIdle(long lineage) {
    sourceClaims.onSentWhileIdle(monitor.inputs.eventOf(lineage));
  }

  @Override
  public void opened(int inputIndex, int partition, int offset) {
    PartitionRule rule =
        new PartitionRule(
            inputIndex,
            partition,
            offset,
            monitor.rules.get(inputIndex),
            monitor.workload,
            view,
            monitor.inputs.reader(inputIndex, view.consumer()));
    rule.savedWatermark = monitor.savedWatermark(view, inputIndex, partition);
    sourceClaims.partitions.add(rule);
    if (behindFilter != null) {
      behindFilter.follow(rule.rule);
    }
    readsEvents |= monitor.accountsFor(inputIndex);
    sourceClaims.readsOnlyRules(!readsEvents);
  }

  @Override
  public void read(EventRun run, int from, int to) {
    if (from == 0) {
      monitor.runsRead.accept(run);
    }
    if (steps != null) {
      steps.read(this, run.firstId + from, to - from);
    }
    sourceClaims.checkEarlyClaim();
    PartitionRule partition = cursorAt(run.firstId + from);
    partition.readAfterMillis = SourceClaims.ranMillis(view);
    int first = from;
    while (first < to && !partition.isAdvancedBy(run, first)) {
      first++;
    }
    partition.position += first - from;
    if (first < to && partition.wakesAt(view.nowMillis())) {
      sourceClaims.onWake(run.firstId + first);
      partition.heardAt(view.nowMillis());
    }
    sourceClaims.excuseLate(partition, run, from, to);
    partition.read(run, first, to);
    if (duty == WatermarkDuty.USUAL && !dropsRecords && lag.isMeasuring()) {
      for (int index = first; index < to; index++) {
        if (run.flaws[index] == 0 && partition.isAdvancedBy(run, index)) {
          lag.tookUnshifted(run.firstId + index, run.times[index]);
        }
      }
    }
  }

  private PartitionRule cursorAt(long id) {
    for (PartitionRule partition : sourceClaims.partitions) {
      if (id == EventIds.of(partition.input, partition.partition, partition.position)) {
        return partition;
      }
    }
    throw new IllegalStateException(view.name() + " read from a partition that it has not opened");
  }

  @Override
  public void snapshot(long checkpoint) {
    if (behindFilter != null) {
      behindFilter.onSnapshot();
    } else if (assigner != null) {
      assigner.onSnapshot();
    } else if (duty == WatermarkDuty.USUAL) {
      sourceClaims.onSnapshot();
    }
    cut(checkpoint);
  }

  void cut(long checkpoint) {
    List<Read> reads = new ArrayList<>();
    for (PartitionRule each : sourceClaims.partitions) {
      Invariant.check(
          each.positionAtSnapshot <= each.position, "a partition is read forwards", view.name());
      long reached = Math.max(each.watermark, each.savedWatermark);
      // The end of time follows from finished partitions, and must not pass to others in a rescale.
      if (sourceClaims.allowed() != Long.MAX_VALUE) {
        reached = Math.max(reached, sourceClaims.allowed());
      }
      reads.add(
          new Read(each.input, each.partition, each.positionAtSnapshot, each.position, reached));
      each.positionAtSnapshot = each.position;
    }
    cuts.add(
        new Cut(
            checkpoint,
            reads,
            watermark(),
            input.watermark(),
            IntStream.range(0, inputFloors.size())
                .mapToObj(side -> Math.max(inputFloors.get(side), input.lowestClaim(side)))
                .toList(),
            assigner == null ? Long.MIN_VALUE : assigner.allowed(),
            monitor.windowHighestNow()));
    cutsMade++;
  }
}
