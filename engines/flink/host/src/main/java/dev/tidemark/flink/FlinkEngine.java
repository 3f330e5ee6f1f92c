package dev.tidemark.flink;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.flink.bind.Binding;
import dev.tidemark.flink.doubt.Doubts;
import dev.tidemark.flink.internals.TableInternals;
import dev.tidemark.flink.plan.JobPlan;
import dev.tidemark.flink.plan.UnalignedUpgrades;
import dev.tidemark.flink.retrace.Retracing;
import dev.tidemark.flink.task.HostedTask;
import dev.tidemark.flink.task.RestoredOperators;
import dev.tidemark.flink.task.Trial;
import dev.tidemark.sim.spi.Dataflow;
import dev.tidemark.sim.spi.Engine;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.Guard;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.sim.spi.Instructions;
import dev.tidemark.sim.spi.RecoverySettings;
import dev.tidemark.sim.spi.Sightings;
import dev.tidemark.sim.spi.SimTask;
import dev.tidemark.sim.spi.StartingTime;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.sql.AgreedTables;
import dev.tidemark.taps.JobTimers;
import dev.tidemark.taps.OperatorTime;
import dev.tidemark.taps.OrderTap;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.GuardCells;
import dev.tidemark.verdict.Shortcuts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.jspecify.annotations.Nullable;

/**
 * One trial of a Flink job: a plan for each consumer version. As on a cluster, all tasks run one
 * version at a time, and an upgrade or a rollback is a restart from a savepoint or a checkpoint.
 */
final class FlinkEngine implements Engine {
  private static final String COPIED_STATE_CELL = "hosting/with-copied-state";

  private final Trial trial;
  private final Supplier<Versions> submission;
  private Versions versions;
  private final boolean clusterCopiesState;
  private final Spec spec;
  private final Set<String> noRowAdded = new HashSet<>();

  /** Those of every submission, since main may draw a uid that only a snapshot still has. */
  private final Map<OperatorID, String> operatorNames = new HashMap<>();

  private @Nullable LongPredicate firings;
  private @Nullable OrderTap order;

  /**
   * @param submission runs the main method of every version
   */
  FlinkEngine(Trial trial, Supplier<Versions> submission, boolean clusterCopiesState, Spec spec) {
    this.spec = spec;
    this.clusterCopiesState = clusterCopiesState;
    this.trial = trial;
    this.submission = submission;
    versions = submission.get();
    versions.addOperatorsTo(operatorNames);
  }

  /** Call it before the job starts. */
  void follow(Instructions told) {
    for (Binding binding : bindings()) {
      binding.onNoRowAdded(noRowAdded::add);
      binding.showEveryRowOf(told.everyRowOf());
      binding.startsLookBack(told.lookBackMillis());
      if (told.fineDigits()) {
        binding.showFineDigits();
      }
    }
    if (told.lastingState()) {
      trial.expiries().keepStateForEver();
    }
    if (!told.retraced().isEmpty()) {
      Retracing retracing = trial.doubts().retracing();
      versions().forEach(each -> retracing.follow(told.retraced(), each.graph(), each.userCode()));
    }
    trial.doubts().sums().follow(told.addedUp());
    firings = told.keepsFirings() ? trial.doubts().keepFirings() : null;
  }

  List<JobPlan> versions() {
    return versions.plans();
  }

  List<Binding> bindings() {
    return trial.bindings();
  }

  @Override
  public Dataflow dataflow() {
    return versions.own().dataflow();
  }

  @Override
  public Dataflow dataflow(int consumer) {
    return versions.dataflow(consumer);
  }

  @Override
  public Savepoints savepoints() {
    return UnalignedUpgrades.takeSavepoints(versions(), spec.assume())
            || trial.backends().takeCanonicalSavepoints(versions())
        ? Savepoints.REQUIRED
        : Savepoints.POSSIBLE;
  }

  @Override
  public RecoverySettings recovery(int consumer) {
    return versions().get(consumer).own().recovery();
  }

  @Override
  public boolean restartsRegions(int consumer) {
    return versions().get(consumer).own().restartsRegions();
  }

  @Override
  public void report(Hazards hazards) {
    versions().forEach(version -> version.own().report(hazards));
    reportReleases(hazards);
    trial.backends().report(versions(), hazards);
    UnalignedUpgrades.report(versions(), hazards);
    if (trial.shortcuts()) {
      hazards.untested(Shortcuts.gap());
    }
    if (!clusterCopiesState
        && !spec.assume().has(Assumption.HEAP_STATE_BACKEND)
        && leavesBackendOpen()) {
      hazards.untested(
          GapKind.MISSING_SEED.of(
              "state as RocksDB keeps it",
              "only one seed in four copies state, so run four in a row"));
    }
    versions().stream()
        .flatMap(version -> version.uncheckedAssigners().stream())
        .forEach(name -> hazards.leftOut("watermarks that " + name + " assigns"));
    versions().stream()
        .flatMap(version -> version.names().missedByMain.stream())
        .forEach(
            what -> hazards.leftOut("what main does with " + what + ", which it did not find"));
    dataflow().stages().forEach(stage -> reportSpareReaders(stage, hazards));
    bindings().forEach(binding -> binding.report(hazards));
    trial.lostWatermarks().report(guards(), versions.own().own().unknownToGuards(), hazards);
    for (int newer = 1; newer < versions().size(); newer++) {
      Guard.gapsBetween(
              versions().get(newer - 1).guards().all(), versions().get(newer).guards().all())
          .forEach(hazards::untested);
    }
    trial.executors().report(hazards);
    trial.expiries().report(hazards);
    PipelineSpec pipeline = spec.pipeline();
    AgreedTables.gapsInPlan(
            pipeline.files(), pipeline.environment(), versions.own().names().sinkColumns)
        .forEach(hazards::untested);
    trial
        .abandonedState()
        .report(versions().stream().map(JobPlan::operatorNames).toList(), hazards);
    hazards.untested(GapKind.THREADS.of("races between threads", "a trial has one thread"));
    hazards.untested(
        GapKind.THREADS.of("static fields of libraries", "only the job's own are watched"));
    Sandbox.sharedStatics()
        .forEach(
            (field, why) ->
                hazards.notModelled(
                    Assumption.HARMLESS_STATICS,
                    field,
                    "The static field %s %s.".formatted(field, why)));
  }

  private void reportReleases(Hazards hazards) {
    versions.own().own().release().report(spec.assume(), trial.records().areInState(), hazards);
    PipelineSpec.Release previous = spec.pipeline().previous();
    if (previous != null && previous.flinkVersion() != null) {
      versions().get(0).own().release().reportAsPrevious(previous.flinkVersion(), hazards);
    }
  }

  private static void reportSpareReaders(Dataflow.Stage stage, Hazards hazards) {
    if (stage.readers().spare() == Dataflow.Spare.HOLDS_TIME_BACK) {
      hazards.exercised(
          Assumption.NO_SPARE_READERS,
          "Source \"%s\" does not use Flink's idleness timeout.".formatted(stage.name()));
    } else if (stage.readers().spare() == Dataflow.Spare.RULED_OUT && stage.rescalable()) {
      hazards.trusted("parallelism of " + stage.name(), "is never raised past its partitions");
    }
  }

  @Override
  public boolean mixesConsumers() {
    return false;
  }

  @Override
  public boolean losesStaticsOnRestart() {
    return Hosting.of(trial.seed()).losesStatics();
  }

  /** What main draws or reads from its clock is in the graph, so the new graph may differ. */
  @Override
  public void resubmitted() {
    List<Dataflow> before = versions.shapes();
    versions = submission.get();
    versions.addOperatorsTo(operatorNames);
    if (!versions.shapes().equals(before)) {
      throw new EngineFailure(
          "The job's main method made other stages or edges when it ran again.");
    }
  }

  @Override
  public Sightings sightings(boolean ranToEnd) {
    Doubts doubts = trial.doubts();
    String byTheClock = trial.expiries().whyRowsMayWait();
    return new Sightings(
        doubts.find(ranToEnd),
        doubts.mayAddUp(),
        doubts.mayFlushSums(),
        doubts.sums().seen(),
        byTheClock == null ? trial.eventTimers().whyRowsMayWait() : byTheClock,
        trial.expiries().timersLeft(),
        trial.expiries().anyTimeToLive(),
        trial.expiries().tooShortMillis(),
        Set.copyOf(noRowAdded));
  }

  @Override
  public JobTimers timers() {
    return new JobTimers() {
      @Override
      public boolean isEndless() {
        return versions.own().isEndless();
      }

      @Override
      public List<OperatorTime> eventTimes() {
        return trial.eventTimers().summary();
      }

      @Override
      public boolean mayUseEventTime() {
        return trial.eventTimers().anyUsesEventTime()
            || versions().stream().anyMatch(JobPlan::mayReadWatermarksUnseen);
      }

      @Override
      public long longestHoldMillis() {
        return trial.expiries().longestHoldMillis();
      }

      @Override
      public long stoppedAfter() {
        return trial.eventTimers().stoppedAfter();
      }
    };
  }

  @Override
  public void showOrderTo(OrderTap tap) {
    order = tap;
  }

  @Override
  public @Nullable LongPredicate firings() {
    return firings;
  }

  @Override
  public List<StartingTime> startingTimes() {
    return bindings().stream().flatMap(binding -> binding.startingTimes().stream()).toList();
  }

  @Override
  public List<String> coverage() {
    List<String> cells = new ArrayList<>(trial.lostWatermarks().cells());
    cells.addAll(trial.scales().cells());
    cells.add(Shortcuts.cell(trial.shortcuts()));
    if (clusterCopiesState && leavesBackendOpen()) {
      cells.add(COPIED_STATE_CELL);
    }
    if (!guards().isEmpty()) {
      boolean all = versions.own().guards().beforeAllWindows();
      cells.add(all ? GuardCells.ALL_WINDOWS : GuardCells.SOME_WINDOWS);
    }
    return cells;
  }

  private String nameOf(OperatorID operator) {
    return Objects.requireNonNull(operatorNames.get(operator));
  }

  private boolean leavesBackendOpen() {
    return versions().stream().anyMatch(each -> each.own().leavesBackendOpen());
  }

  @Override
  public List<SimTask> createTasks(List<TaskHost> hosts, List<List<Object>> stored) {
    RestoredOperators checkpoint = new RestoredOperators(stored, this::nameOf);
    JobPlan job = versions().get(hosts.get(0).consumer());
    RestoredOperators.Author.of(stored).ifPresent(author -> handOver(author, hosts.get(0)));
    Sandbox.enterRelease(job.userCode());
    TableInternals.compileFor(job.userCode());
    bindings().forEach(binding -> binding.tasksStart(hosts.get(0)));
    trial.coordinators().tasksStart(hosts);
    List<SimTask> tasks = new ArrayList<>();
    for (TaskHost host : hosts) {
      // The simulator remembers every task, and must not keep a checkpoint alive through one.
      Optional.ofNullable(host.restored()).ifPresent(own -> own.states().clear());
      tasks.add(new HostedTask(trial, job, host, checkpoint, order));
    }
    return tasks;
  }

  @Override
  public void checkpointBegins(long checkpoint) {
    trial.coordinators().checkpointBegins(checkpoint);
  }

  @Override
  public void checkpointEnds(long checkpoint, boolean complete) {
    trial.coordinators().checkpointEnds(checkpoint, complete);
  }

  private void handOver(RestoredOperators.Author author, TaskHost to) {
    trial
        .lostWatermarks()
        .restores(
            versions().get(author.consumer()).guards().all(),
            versions().get(to.consumer()).guards().all(),
            !author.equals(RestoredOperators.Author.of(to)));
  }

  @Override
  public List<Guard> guards() {
    return versions.own().guards().all();
  }

  @Override
  public void retain(List<List<Object>> stored) {
    RestoredOperators.serialize(stored);
  }

  @Override
  public List<String> droppedState(int consumer, List<List<Object>> stored) {
    JobPlan job = versions().get(consumer);
    List<String> dropped =
        job.own().dropsUnclaimedState()
            ? new RestoredOperators(stored, this::nameOf).unclaimedBy(job)
            : List.of();
    trial.abandonedState().restored(consumer, dropped);
    return dropped;
  }
}
