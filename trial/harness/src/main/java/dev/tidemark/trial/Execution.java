package dev.tidemark.trial;

import static dev.tidemark.spec.Assumption.HARMLESS_EXPIRY;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.determinism.hooks.JobLog;
import dev.tidemark.determinism.runtime.Clocks;
import dev.tidemark.logs.chain.MadePlaces;
import dev.tidemark.oracle.Judge;
import dev.tidemark.oracle.checks.Hindsight;
import dev.tidemark.oracle.claims.Standstills;
import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.fine.Ties;
import dev.tidemark.oracle.fine.TimeCopies;
import dev.tidemark.oracle.ledger.MadeOrder;
import dev.tidemark.oracle.records.OverwrittenRows;
import dev.tidemark.query.TrueEvents;
import dev.tidemark.sim.Simulation;
import dev.tidemark.sim.spi.Engine;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.sim.spi.Instructions;
import dev.tidemark.sim.spi.LineageGap;
import dev.tidemark.sim.spi.Sightings;
import dev.tidemark.sim.trace.Trace;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.faults.Fault;
import dev.tidemark.taps.Headway;
import dev.tidemark.taps.Scratch;
import dev.tidemark.trial.machine.Breakdowns;
import dev.tidemark.trial.machine.MachineFailure;
import dev.tidemark.trial.machine.MachineWatch;
import dev.tidemark.trial.machine.MemoryBudgets;
import dev.tidemark.trial.machine.ScratchFile;
import dev.tidemark.trial.plans.Machines;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Observations.Hindrance;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.StepBudget;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.trial.plans.Withdrawal;
import dev.tidemark.trial.scope.AbortedReads;
import dev.tidemark.trial.scope.HostsBugs;
import dev.tidemark.trial.scope.Unassumed;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Symptom;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.code.Reach;
import dev.tidemark.workload.code.SpecCalls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One execution of one seed: workload → simulator ⇄ engine → store → oracle → verdict. */
final class Execution {
  /**
   * A plan, spelled out.
   *
   * @param pace the seed of all but the input. Only a comparison's further runs have their own.
   */
  record Setup(Plan plan, Spec spec, long pace, Function<ClassLoader, Scenario> input) {}

  /** Makes the judge of an execution. */
  interface Judges {
    Judge of(Scenario scenario, Findings findings, Scratch scratch, Hindsight hindsight);
  }

  private static final Ending UNFINISHED =
      new Ending(Ending.Kind.STOPPED, "the trial did not run to its end");

  private final Executor executor;
  private final Setup setup;
  private final Spec spec;
  private final long seed;
  private final Progress progress;
  private final Sandbox sandbox;
  private final Recording recording;
  private final Judges judges;
  private final Hindsight hindsight;
  private @Nullable Parts parts;
  private long beforeStartMillis;
  private @Nullable Standstills standstills;
  private @Nullable String wholeTrace;
  private @Nullable TimeCopies copies;

  /** The events with their ties undone. A query cannot run inside a trial. */
  private @Nullable TrueEvents queried;

  /** The verdict as of the first finding, while that stands. */
  private @Nullable Verdict failure;

  private Sightings sightings = Sightings.NONE;
  private long durationLeftMillis;
  private Hindrance hindrance = Hindrance.NONE;
  private List<Finding> found = List.of();
  private boolean mayBeMisnamed;
  private Map<Long, Long> keptResends = Map.of();

  Execution(Executor executor, Setup setup, Recording recording, Judges judges) {
    this.executor = executor;
    this.setup = setup;
    this.recording = recording;
    this.judges = judges;
    spec = setup.spec;
    seed = setup.pace;
    progress = executor.progress;
    sandbox = executor.commit.sandbox();
    hindsight = setup.plan.lessons().hindsight();
  }

  Observations run() {
    Verdict verdict = judge();
    Parts end = parts;
    if (end != null && queried != null) {
      executor.commit.queries().predict(spec, queried, end.scenario().predicted());
    }
    return new Observations(
        verdict,
        sightings,
        durationLeftMillis,
        found,
        mayBeMisnamed,
        keptResends,
        wholeTrace,
        end == null ? List.of() : end.plan(),
        end == null ? List.of() : end.simulation().timeline(),
        copies,
        hindrance);
  }

  private Verdict judge() {
    MachineWatch machine = new MachineWatch();
    Verdict verdict;
    Recording.Log log = recording.log();
    JobLog.readBy(log == null ? null : entry -> Sandbox.runExempt(() -> log.write(now(), entry)));
    try {
      verdict =
          sandbox.runTrial(
              seed,
              this::epochNowMillis,
              userCode -> {
                progress.thread = Thread.currentThread();
                SpecCalls.ofThisThread().onModelStep(progress::modelSteps);
                Scenario scenario = setup.input.apply(userCode);
                beforeStartMillis = EngineProvider.SUBMITTED_AT_EPOCH_MILLIS;
                try (Engine engine = engine(userCode);
                    ScratchFile scratch = new ScratchFile()) {
                  return simulate(
                      scenario,
                      engine,
                      scratch,
                      () -> sandbox.refusal().isEmpty() && machine.isSound());
                }
              });
    } catch (MachineFailure | Progress.Cancelled notTheTrials) {
      throw notTheTrials;
    } catch (RuntimeException | Error e) {
      parts = null;
      hindrance = Hindrance.of(e);
      verdict = cutShort(Breakdowns.endingBy(e));
    } finally {
      JobLog.readBy(null);
    }
    machine.throwIfFailed();
    Optional<Ending> refused =
        sandbox.refusal().map(refusal -> new Ending(Ending.Kind.REFUSED, refusal.reason()));
    // More heap may cure it, even if the pipeline caught the error.
    return machine
        .exhaustion()
        .filter(ending -> refused.isEmpty() || ending.kind() == Ending.Kind.EXHAUSTED)
        .or(() -> refused)
        .or(machine::breach)
        .map(this::cutShort)
        .orElse(verdict);
  }

  private Engine engine(ClassLoader userCode) {
    Plan plan = setup.plan;
    boolean byLineage = spec.contract().checksWindowLineage();
    Instructions told =
        new Instructions(
            plan.lessons().retraced(),
            plan.lessons().addedUp(),
            hindsight.byValues() && byLineage,
            plan.has(Plan.Twist.LASTING_STATE),
            plan.everyRowOf(),
            plan.has(Plan.Twist.FINE_DIGITS),
            plan.has(Plan.Twist.SMALL),
            executor.lookBackMillis);
    return executor
        .commit
        .engines()
        .create(TrustedSinks.doubting(spec, plan.ownSinks()), userCode, seed, told);
  }

  /**
   * Fail beats inconclusive: what was found before the trial broke down still stands. If another
   * machine would have gone on, only what nothing could have withdrawn does.
   */
  private Verdict cutShort(Ending ending) {
    return (ending.kind().repeatable() ? Optional.ofNullable(failure) : progress.failureSoFar())
        .map(first -> first.endedBy(ending))
        .orElse(Verdict.inconclusive(seed, ending));
  }

  private Verdict simulate(
      Scenario scenario, Engine engine, ScratchFile scratch, BooleanSupplier undisturbed) {
    Findings findings =
        new Findings(
            () -> parts().simulation().nowMillis(),
            first -> {
              // After a refusal or a machine's failure, nothing counts against the pipeline.
              if (undisturbed.getAsBoolean() && setup.plan.lessons().addedUp().isEmpty()) {
                noteFirst(first, engine.sightings(false));
              }
            });
    recording.began(scenario);
    Ties ties = setup.plan.ties();
    Scenario judged =
        hindsight.applyTo(ties == null ? scenario : ties.untie(spec.contract(), scenario));
    Judge oracle = judges.of(judged, findings, scratch, hindsight.withFirings(engine.firings()));
    oracle.watch(engine.timers());
    recording.judgedBy(oracle);
    Optional<MadeOrder> order = MadeOrder.of(spec).filter(any -> !setup.plan.has(Plan.Twist.ASIDE));
    if (recording.feedsAJob()) {
      engine.showOrderTo(new MadePlaces(order.orElse(null)));
    } else {
      order.ifPresent(engine::showOrderTo);
    }
    OverwrittenRows tables = new OverwrittenRows(spec, scenario, findings, !hindsight.byValues());
    if (setup.plan.has(Plan.Twist.WATCHED_COPIES)) {
      copies = executor.commit.fineTimes().watch(spec, setup.plan, scenario, findings, progress);
    }
    OutputLog outputs = new OutputLog(recording.around(oracle), tables, copies, recording);
    Trace trace = new Trace(recording.trace());
    executor
        .commit
        .logs()
        .digests()
        .forEach(upstream -> trace.add(0, Trace.Kind.UPSTREAM, Trace.NO_STAGE, 0, 0, upstream));
    Simulation simulation =
        new Simulation(
            spec, seed, scenario, outputs, trace, MemoryBudgets.OF_THIS_JVM.forRows(scratch));
    List<Fault> planned = Simulation.plan(spec, seed, engine, scenario.workload());
    parts =
        new Parts(
            spec,
            seed,
            executor.commit.spec().workload().events(),
            scenario,
            simulation,
            engine,
            oracle,
            trace,
            outputs,
            planned,
            hindsight.byValues());

    if (setup.plan.has(Plan.Twist.AWAKE)) {
      simulation.keepAwake();
    }
    if (setup.plan.has(Plan.Twist.WIDER)) {
      simulation.startWider();
    }
    Sandbox.afterMain();
    Sandbox.overlookStaticsWhile(SpecCalls.ofThisThread()::isInside);
    simulation.countSleeps(Clocks::sleptMillis);
    Headway headway = Headway.ofThisThread();
    headway.begin(progress.stepsWithin, StepBudget.of(setup.plan, spec));
    simulation.afterEachStep(
        () -> {
          headway.turnEnds();
          Sandbox.afterStep();
          progress.checkWanted();
        });
    Machines.report(spec, simulation.hazards());
    Unassumed.reportSpec(spec, simulation.hazards());
    engine.report(simulation.hazards());
    recording.hazards(simulation.hazards());
    Ending ending;
    try {
      ending =
          simulation.run(
              engine,
              planned,
              restarts -> {
                sandbox.restarted(restarts);
                scenario.onRestart().run();
              },
              progress.steps);
    } catch (EngineFailure e) {
      oracle.stopped();
      review(findings, engine.sightings(true));
      throw e;
    }
    outputs.checkIntact();
    wholeTrace = undisturbed.getAsBoolean() ? trace.sha256() : null;
    boolean ranToEnd = ending.kind().ranToEnd();
    if (ranToEnd) {
      if (engine.timers().isEndless()
          && !setup.plan.has(Plan.Twist.WIDER)
          && spec.contract().withoutWatermarks().isEmpty()) {
        standstills =
            new Standstills(spec, scenario, simulation.timeline(), engine.timers().eventTimes());
        standstills.report(findings, simulation.hasSpareReaders());
        hindrance = standstills.anyHeldATimer() ? Hindrance.STANDSTILL : Hindrance.NONE;
      }
      oracle.finish();
      tables.finish();
      if (ties != null && !spec.contract().queried().isEmpty()) {
        queried = new TrueEvents(spec.contract(), judged.workload(), progress::step);
      }
      if (copies != null) {
        copies.finish(oracle.leftOut());
      }
      order.ifPresent(rules -> rules.report(findings, scenario.workload()));
      noteDurations(scenario, simulation.hazards());
    } else {
      oracle.stopped();
    }
    if (ending.kind() == Ending.Kind.CRASH_LOOP) {
      findings.add(
          FindingKind.CRASH_LOOP,
          () -> new Evidence(ending.reason().lines().findFirst().orElseThrow()));
    } else if (ending.kind() == Ending.Kind.NOT_RESTARTED) {
      findings.add(FindingKind.NOT_RESTARTED, () -> new Evidence(ending.reason()));
    } else if (ending.kind() == Ending.Kind.DEADLOCK) {
      Evidence stuck = new Evidence(ending.reason());
      findings.add(
          FindingKind.DEADLOCK,
          () -> simulation.sourceNeverEnds() ? stuck.symptom(Symptom.SOURCE_NEVER_ENDS) : stuck);
    }
    recording.ended(simulation.timeline());
    List<Finding> standing = review(findings, engine.sightings(ranToEnd));
    LineageGap gap = sightings.gap();
    String waiting = sightings.whyRowsMayWait();
    if (ranToEnd && waiting != null && Withdrawal.onlyMissingRows(found)) {
      withdrawFailure();
      return verdict(List.of(), false, new Ending(Ending.Kind.UNDECIDED, waiting));
    }
    if (gap != null && standing.size() < findings.list().size()) {
      return verdict(
          standing,
          false,
          new Ending(ranToEnd ? Ending.Kind.UNDECIDED : ending.kind(), Withdrawal.reason(gap)));
    }
    String doubt = oracle.doubt() != null ? oracle.doubt() : parts().whyWatermarksAreNeeded();
    return verdict(
            findings.list(), ranToEnd && doubt == null, ending.or(Ending.Kind.UNDECIDED, doubt))
        .withCells(findings.cells());
  }

  /** A case has few events on purpose, and a control is never the trial's pass. */
  private void noteDurations(Scenario scenario, Hazards hazards) {
    if (spec.workload().cutDown() || seed != executor.seed) {
      return;
    }
    for (Reach reach : executor.commit.durations().reachedBy(spec, scenario, progress::step)) {
      if (reach.met()) {
        hazards.met(HARMLESS_EXPIRY, reach.owner(), reach.need());
      } else {
        hazards.missed(HARMLESS_EXPIRY, reach.owner(), reach.need());
      }
      if (!spec.assume().has(HARMLESS_EXPIRY, reach.owner())) {
        durationLeftMillis = Math.max(durationLeftMillis, reach.outlastMillis());
      }
    }
  }

  private void noteFirst(Finding first, Sightings soFar) {
    if (Withdrawal.stands(first, soFar.gap(), hindsight)) {
      failure = verdict(List.of(first), false, UNFINISHED);
      show(Optional.of(failure).filter(any -> Withdrawal.isCertain(first, soFar.mayAddUp())));
    }
  }

  private void withdrawFailure() {
    failure = null;
    show(Optional.empty());
  }

  private void show(Optional<Verdict> certainFailure) {
    if (!setup.plan.has(Plan.Twist.ASIDE)) {
      progress.show(certainFailure.filter(failed -> !HostsBugs.mayExplain(failed)));
    }
  }

  /** Notes all that was found, and returns what stands. */
  private List<Finding> review(Findings findings, Sightings atTheEnd) {
    sightings = atTheEnd;
    found = findings.list();
    mayBeMisnamed = findings.mayBeMisnamed();
    keptResends = findings.keptResends();
    Predicate<Finding> stands = finding -> Withdrawal.stands(finding, atTheEnd.gap(), hindsight);
    if (found.stream().limit(1).noneMatch(stands)) {
      withdrawFailure();
    }
    return found.stream().filter(stands).toList();
  }

  private Verdict verdict(List<Finding> findings, boolean ranToEnd, Ending judged) {
    List<Finding> told =
        findings.isEmpty()
            ? findings
            : AbortedReads.namedIn(findings, parts().simulation().timeline());
    return parts().verdict(told, ranToEnd, judged, standstills);
  }

  private long now() {
    Parts begun = parts;
    return begun == null ? 0 : begun.simulation().nowMillis();
  }

  private long epochNowMillis() {
    Parts now = parts;
    return now == null
        ? beforeStartMillis
        : now.scenario().workload().epochMillis() + now.simulation().nowMillis();
  }

  private Parts parts() {
    return Objects.requireNonNull(parts);
  }
}
