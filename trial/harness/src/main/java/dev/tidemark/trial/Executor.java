package dev.tidemark.trial;

import static dev.tidemark.trial.plans.Plan.Twist.DISTINCT_EVENTS;
import static dev.tidemark.trial.plans.Plan.Twist.NO_ABORTS;

import dev.tidemark.determinism.MachineSetup;
import dev.tidemark.determinism.Sandbox;
import dev.tidemark.oracle.Oracle;
import dev.tidemark.oracle.fine.Ties;
import dev.tidemark.oracle.graph.GraphJudge;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.oracle.rows.RowTexts;
import dev.tidemark.oracle.sequential.ModelJudge;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.trial.machine.MemoryBudgets;
import dev.tidemark.trial.plans.Machines;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.views.EqualEvents;
import dev.tidemark.workload.views.Prefix;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Carries out the plans of one seed: it gives each its input, its machine and its judge. */
final class Executor implements Trial.Executions {
  final Commit commit;
  final long seed;
  final Progress progress;
  final Map<String, Long> lookBackMillis;
  final OwnQueries ownQueries;
  private final Map<WorkloadSpec, Optional<List<Long>>> distinctEvents = new HashMap<>();
  private int count;

  Executor(Commit commit, long seed, Progress progress, Map<String, Long> lookBackMillis) {
    this(commit, seed, progress, lookBackMillis, OwnQueries.NONE);
  }

  Executor(
      Commit commit,
      long seed,
      Progress progress,
      Map<String, Long> lookBackMillis,
      OwnQueries ownQueries) {
    this.ownQueries = ownQueries;
    this.commit = commit;
    this.seed = seed;
    this.progress = progress;
    this.lookBackMillis = lookBackMillis;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public Observations of(Plan plan, Recording shown) {
    Execution.Setup setup = setupOf(plan);
    Spec spec = setup.spec();
    commit.sandbox().use(on(plan, Machines.of(spec, seed)));
    return spec.contract().basis() == Contract.Basis.FAULT_FREE
        ? Comparisons.observe(this, setup, shown)
        : execute(setup, shown, judgeOf(spec, shown));
  }

  Execution.Setup setupOf(Plan plan) {
    return new Execution.Setup(plan, plan.appliedTo(commit.spec()), seed, inputOf(plan));
  }

  /** The machine as the plan has it. */
  MachineSetup on(Plan plan, MachineSetup machine) {
    return plan.has(Plan.Twist.STEADY_CLOCKS)
        ? clockChange(plan, machine)
            .map(change -> Machines.inZone(machine, change.before()))
            .orElse(machine)
        : machine;
  }

  /** The first change of that machine's clocks during the plan's events. */
  Optional<ClockChange> clockChange(Plan plan, MachineSetup machine) {
    if (machine.zone().toZoneId().getRules().isFixedOffset()) {
      return Optional.empty();
    }
    long startMillis =
        commit
            .sandbox()
            .runTrial(
                seed,
                () -> 0,
                userCode ->
                    commit.scenariosOf(plan).create(seed, userCode).workload().epochMillis());
    return ClockChange.during(
        machine.zone(), startMillis, plan.appliedTo(commit.spec()).workload().spanMillis());
  }

  /** Every run of the job goes through here. */
  Observations execute(Execution.Setup setup, Recording shown, Execution.Judges judges) {
    count++;
    return commit.sandbox().limitingLibraries(new Execution(this, setup, shown, judges)::run);
  }

  private Function<ClassLoader, Scenario> inputOf(Plan plan) {
    Scenarios all = commit.scenariosOf(plan);
    Scenarios kept = plan.has(DISTINCT_EVENTS) ? all.only(oneOfEachKind(plan).orElseThrow()) : all;
    Ties ties = plan.ties();
    return inputOf(plan, ties == null ? kept : all.only(ties.events()));
  }

  /** A plan's input, with only these of its events. */
  Function<ClassLoader, Scenario> inputOf(Plan plan, List<Long> ids) {
    return inputOf(plan, commit.scenariosOf(plan).only(ids));
  }

  private Function<ClassLoader, Scenario> inputOf(Plan plan, Scenarios chosen) {
    Scenarios events = chosen.withFineDigits(plan.digits());
    Function<ClassLoader, Scenario> input =
        userCode -> ended(plan, events.create(seed, userCode)).keepingEvents(commit.spec());
    return plan.has(NO_ABORTS) ? input.andThen(Scenario::hidingAborted) : input;
  }

  private Scenario ended(Plan plan, Scenario whole) {
    Long atMillis = plan.endsAtMillis();
    if (atMillis == null) {
      return whole;
    }
    Spec spec = commit.spec();
    List<Boolean> preloaded =
        spec.contract().inputs().keySet().stream().map(spec.workload()::preloads).toList();
    return whole.withWorkload(new Prefix(whole.workload(), atMillis, preloaded::get));
  }

  /** Empty if no two of the plan's events are equal. */
  Optional<List<Long>> oneOfEachKind(Plan plan) {
    Sandbox sandbox = commit.sandbox();
    return distinctEvents.computeIfAbsent(
        plan.appliedTo(commit.spec()).workload(),
        first ->
            sandbox.runTrial(
                seed,
                () -> 0,
                userCode ->
                    EqualEvents.oneOfEachKind(
                        commit.spec().contract(),
                        commit.scenariosOf(plan).create(seed, userCode).workload(),
                        progress::step)));
  }

  private Execution.Judges judgeOf(Spec spec, Recording shown) {

    return (made, findings, scratch, hindsight) -> {
      Spill spill = MemoryBudgets.OF_THIS_JVM.forOracle(scratch);
      return switch (spec.contract().basis()) {
        case STAGES -> new GraphJudge(spec, made, findings, spill, shown.routes(), hindsight);
        case MODEL ->
            new ModelJudge(
                spec,
                made,
                findings,
                new RowTexts(scratch.another(), spill),
                shown.routes(),
                progress::step,
                hindsight);
        default -> new Oracle(spec, made, findings, spill, shown.routes(), hindsight);
      };
    };
  }
}
