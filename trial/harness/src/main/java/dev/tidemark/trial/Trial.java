package dev.tidemark.trial;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.determinism.runtime.Clocks;
import dev.tidemark.oracle.Judge;
import dev.tidemark.oracle.checks.Hindsight;
import dev.tidemark.oracle.claims.Standstills;
import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.records.OverwrittenRows;
import dev.tidemark.sim.Simulation;
import dev.tidemark.sim.Throwables;
import dev.tidemark.sim.spi.Engine;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.sim.spi.FollowsSums;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.sim.spi.LineageGap;
import dev.tidemark.sim.trace.Trace;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Fault;
import dev.tidemark.spec.Spec;
import dev.tidemark.taps.Scratch;
import dev.tidemark.verdict.Check;
import dev.tidemark.verdict.ContractWords;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.SumOverflowException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One execution of one seed: workload → simulator ⇄ engine → store → oracle → verdict. */
final class Trial {
  /** Makes the judge of an execution. */
  interface Judges {
    Judge of(Scenario scenario, Findings findings, Scratch scratch, Hindsight hindsight);
  }

  /** What exists while the trial runs. */
  private record Parts(
      Simulation simulation,
      Engine engine,
      Judge oracle,
      Trace trace,
      OutputLog outputs,
      long epochMillis) {}

  private static final Ending UNFINISHED =
      new Ending(Ending.Kind.STOPPED, "the trial did not run to its end");

  private static final Ending DIVERGED =
      new Ending(
          Ending.Kind.DIVERGED,
          "DETERMINISM ALARM: the trial was executed twice in one process, and the traces differ");

  private final Spec spec;
  private final long seed;
  private final Progress progress;
  private final Recording recording;
  private final Judges judges;
  private final Hindsight hindsight;
  private final Set<String> retraced;
  private final Set<String> addedUp;
  private Set<String> toAddUp = Set.of();
  private boolean sumsMislead;
  private @Nullable Hindsight gained;
  private Set<String> toRetrace = Set.of();
  private @Nullable Parts parts;
  private long beforeStartMillis;
  private List<Fault> plan = List.of();
  private @Nullable String waiting;
  private @Nullable Standstills standstills;

  /** The trace's digest, if the simulation came to an ending of its own, undisturbed. */
  private @Nullable String wholeTrace;

  Trial(Spec spec, long seed, Progress progress, Recording recording, Judges judges) {
    this(spec, seed, progress, recording, judges, Hindsight.NONE, Set.of(), Set.of());
  }

  private Trial(
      Spec spec,
      long seed,
      Progress progress,
      Recording recording,
      Judges judges,
      Hindsight hindsight,
      Set<String> retraced,
      Set<String> addedUp) {
    this.addedUp = addedUp;
    this.retraced = retraced;
    this.hindsight = hindsight;
    this.judges = judges;
    this.spec = spec;
    this.seed = seed;
    this.progress = progress;
    this.recording = recording;
  }

  /**
   * A second execution is the same as the first, so the first's recording is that of both. One that
   * adds up or retraces gives records other lineages, so it takes the first's place.
   */
  Verdict run(Sandbox sandbox, Function<ClassLoader, Scenario> scenarios, EngineProvider engines) {
    Verdict first = execute(sandbox, scenarios, engines);
    if (!toAddUp.isEmpty()) {
      recording.forget();
      Trial sums =
          new Trial(spec, seed, progress, recording, judges, Hindsight.NONE, Set.of(), toAddUp);
      progress.failure = null;
      Verdict withSums = sums.run(sandbox, scenarios, engines);
      if (!sums.sumsMislead) {
        return withSums;
      }
    }
    if (!toRetrace.isEmpty()) {
      recording.forget();
      return new Trial(spec, seed, progress, recording, judges, Hindsight.NONE, toRetrace, Set.of())
          .run(sandbox, scenarios, engines);
    }
    if (gained == null) {
      return first;
    }
    Trial again =
        new Trial(spec, seed, progress, Recording.NOTHING, judges, gained, retraced, addedUp);
    Verdict second = again.execute(sandbox, scenarios, engines);
    if (wholeTrace == null || again.wholeTrace == null || wholeTrace.equals(again.wholeTrace)) {
      return second;
    }
    // What the first has shown says nothing about an execution that went another way.
    return first.outcome() == Outcome.FAIL
        ? first.endedBy(DIVERGED)
        : Verdict.inconclusive(seed, DIVERGED);
  }

  private Verdict execute(
      Sandbox sandbox, Function<ClassLoader, Scenario> scenarios, EngineProvider engines) {
    MachineWatch machine = new MachineWatch();
    Verdict verdict;
    try {
      verdict =
          sandbox.runTrial(
              seed,
              this::epochNowMillis,
              userCode -> {
                progress.thread = Thread.currentThread();
                Scenario scenario = scenarios.apply(userCode);
                beforeStartMillis = EngineProvider.SUBMITTED_AT_EPOCH_MILLIS;
                try (Engine engine = engines.create(spec, userCode, seed);
                    ScratchFile scratch = new ScratchFile()) {
                  return simulate(
                      scenario,
                      engine,
                      scratch,
                      () -> sandbox.refusal().isEmpty() && machine.isSound(),
                      sandbox);
                }
              });
    } catch (MachineFailure | Progress.Cancelled notTheTrials) {
      throw notTheTrials;
    } catch (RuntimeException | Error e) {
      parts = null;
      verdict = cutShort(endingBy(e));
    }
    machine.throwIfFailed();
    Optional<Ending> refused =
        sandbox.refusal().map(refusal -> new Ending(Ending.Kind.REFUSED, refusal.reason()));
    // More heap may cure it, even if the pipeline caught the error.
    return machine
        .exhaustion()
        .filter(ending -> refused.isEmpty() || ending.kind() == Ending.Kind.EXHAUSTED)
        .or(() -> refused)
        .map(this::cutShort)
        .orElse(verdict);
  }

  /** Fail beats inconclusive: what was found before the trial broke down still stands. */
  private Verdict cutShort(Ending ending) {
    return progress
        .failureSoFar()
        .map(failure -> failure.endedBy(ending))
        .orElse(Verdict.inconclusive(seed, ending));
  }

  private Verdict simulate(
      Scenario scenario,
      Engine engine,
      ScratchFile scratch,
      BooleanSupplier undisturbed,
      Sandbox sandbox) {
    Findings findings =
        new Findings(
            () -> parts().simulation.nowMillis(),
            first -> {
              // After a refusal or a machine's failure, nothing counts against the pipeline.
              if (undisturbed.getAsBoolean()
                  && addedUp.isEmpty()
                  && Withdrawal.stands(first, engine.lineageGap(false), hindsight)) {
                progress.failure = verdict(List.of(first), false, UNFINISHED);
              }
            });
    if (!retraced.isEmpty()) {
      engine.retrace(retraced);
    }
    if (engine instanceof FollowsSums sums) {
      sums.addUp(addedUp);
    }
    recording.began(scenario);
    Judge oracle = judges.of(scenario, findings, scratch, withFirings(engine));
    oracle.watch(engine.timers());
    recording.judgedBy(oracle);
    OverwrittenRows tables = new OverwrittenRows(spec, scenario, findings, !hindsight.byValues());
    OutputLog outputs = new OutputLog(recording.around(oracle), tables, recording);
    Trace trace = new Trace(recording.trace());
    Simulation simulation =
        new Simulation(
            spec, seed, scenario, outputs, trace, MemoryBudgets.OF_THIS_JVM.forRows(scratch));
    parts =
        new Parts(simulation, engine, oracle, trace, outputs, scenario.workload().epochMillis());

    simulation.countSleeps(Clocks::sleptMillis);
    simulation.afterEachStep(
        () -> {
          Sandbox.afterStep();
          progress.checkWanted();
        });
    Machines.report(spec, simulation.hazards());
    Unassumed.reportDraft(spec, simulation.hazards());
    engine.report(simulation.hazards());
    recording.hazards(simulation.hazards());
    plan = Simulation.plan(spec, seed, engine.dataflow(), scenario.workload());
    Ending ending;
    try {
      ending =
          simulation.run(
              engine,
              plan,
              restarts -> {
                sandbox.restarted(restarts);
                scenario.onRestart().run();
              },
              progress.steps);
    } catch (EngineFailure e) {
      oracle.stopped();
      review(findings, engine.lineageGap(true));
      throw e;
    }
    outputs.checkIntact();
    wholeTrace = undisturbed.getAsBoolean() ? trace.sha256() : null;
    boolean ranToEnd = ending.kind().ranToEnd();
    if (ranToEnd) {
      if (engine.timers().isEndless() && !simulation.rescaled()) {
        standstills =
            new Standstills(spec, scenario, simulation.timeline(), engine.timers().eventTimes());
        standstills.report(findings);
      }
      oracle.finish();
      tables.finish();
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
      findings.add(FindingKind.DEADLOCK, () -> new Evidence(ending.reason()));
    }
    recording.ended(simulation.timeline());
    LineageGap gap = engine.lineageGap(ranToEnd);
    List<Finding> standing = review(findings, gap);
    waiting = ranToEnd ? engine.whyRowsMayWait() : null;
    if (waiting != null && Withdrawal.onlyMissingRows(findings.list())) {
      progress.failure = null;
      return verdict(List.of(), false, new Ending(Ending.Kind.UNDECIDED, waiting));
    }
    if (gap != null && standing.size() < findings.list().size()) {
      return verdict(
          standing,
          false,
          new Ending(ranToEnd ? Ending.Kind.UNDECIDED : ending.kind(), Withdrawal.reason(gap)));
    }
    return verdict(
        findings.list(),
        ranToEnd && oracle.doubt() == null,
        ending.or(Ending.Kind.UNDECIDED, oracle.doubt()));
  }

  private Hindsight withFirings(Engine engine) {
    boolean checked = spec.contract().window().lineage() == Contract.LineageCheck.CHECKED;
    return hindsight.byValues() && checked
        ? hindsight.withFirings(engine.keepFirings())
        : hindsight;
  }

  /** Returns the findings that stand, and notes whether a second execution would say more. */
  private List<Finding> review(Findings findings, @Nullable LineageGap gap) {
    Engine engine = parts().engine;
    if (addedUp.isEmpty()) {
      toRetrace = Withdrawal.toRetrace(findings, gap, engine.mayAddUp(), retraced);
      if (!toRetrace.isEmpty() && retraced.isEmpty() && engine instanceof FollowsSums sums) {
        toAddUp = sums.mayFlushSums();
      }
    } else if (engine instanceof FollowsSums sums) {
      sumsMislead =
          !findings.list().isEmpty()
              && !Withdrawal.standWithSums(findings.list(), gap, sums.sumsSeen());
    }
    gained = sumsMislead ? null : Withdrawal.forSecondExecution(findings, gap);
    if (findings.list().stream()
        .limit(1)
        .noneMatch(first -> Withdrawal.stands(first, gap, hindsight))) {
      progress.failure = null;
    }
    return findings.list().stream().filter(any -> Withdrawal.stands(any, gap, hindsight)).toList();
  }

  private Verdict verdict(List<Finding> findings, boolean ranToEnd, Ending judged) {
    Parts now = parts();
    SortedSet<String> coverage = new TreeSet<>(now.simulation.cellsHit());
    coverage.addAll(now.simulation.coverage());
    coverage.addAll(now.engine.coverage());
    coverage.addAll(now.oracle.coverage());
    coverage.addAll(Machines.cells(Machines.of(spec, seed)));
    coverage.addAll(ContractTerms.cells(spec.contract()));
    Hazards hazards = now.simulation.hazards();
    if (hindsight.byValues()) {
      coverage.add(ContractWords.BY_VALUES);
      hazards.notChecked(
          Check.LINEAGE_RECONCILES,
          "lineage could not be followed to the sinks, so rows were judged by their values");
    }
    now.oracle.leftOut().forEach(hazards::leftOut);
    now.engine.report(hazards);
    Machines.reportTamed(hazards);
    Scope scope = VersionGaps.add(TrialScope.of(spec, hazards, seen()), spec, coverage);
    coverage.addAll(scope.cells());
    RareCases rare = new RareCases(spec);
    rare.hazards(hazards);
    if (standstills != null) {
      rare.rowsBeforeTheEnd(now.outputs, standstills);
      rare.eventTime(standstills);
    }
    coverage.addAll(rare.cells());
    Ending ending =
        findings.isEmpty()
            ? judged.or(Ending.Kind.UNASSUMED, Unassumed.reason(hazards, spec.assume()))
            : judged;
    String reason = ending.kind() == Ending.Kind.FINISHED ? null : ending.reason();
    boolean passed = findings.isEmpty() && reason == null;
    List<Happening> faults = passed ? List.of() : faults();
    return new Verdict(
        seed,
        Answers.outcome(findings, reason),
        now.trace.sha256(),
        now.outputs.sha256(),
        Answers.checks(scope, findings, ranToEnd),
        findings,
        reason,
        faults,
        List.copyOf(coverage),
        ending.kind());
  }

  private TrialScope.Seen seen() {
    Parts now = parts();
    List<String> outputs = List.copyOf(spec.contract().outputs().keySet());
    return new TrialScope.Seen(
        now.oracle.sawLateEvent(),
        outputs.stream()
            .filter(name -> now.outputs.gotRows(outputs.indexOf(name)))
            .collect(Collectors.toSet()),
        !now.simulation.cellsHit().isEmpty(),
        now.simulation.timeline().stream().anyMatch(step -> step.kind() == Happening.Kind.RESTORE),
        now.simulation.coverage().contains(RestoreCells.UPGRADE_FROM_PREVIOUS),
        // A plan begins with the pinned faults.
        IntStream.range(0, spec.faults().pinned().size())
            .filter(place -> !now.simulation.struck(plan.get(place)))
            .boxed()
            .toList(),
        now.oracle.lateRoutes());
  }

  /** As the engine has said at the end, or null. */
  @Nullable String whyRowsMayWait() {
    return waiting;
  }

  List<Fault> plan() {
    return plan;
  }

  /** The faults, exceptions and restores so far. */
  List<Happening> faults() {
    return parts == null ? List.of() : Answers.faultsIn(parts.simulation.timeline());
  }

  private long epochNowMillis() {
    Parts now = parts;
    return now == null ? beforeStartMillis : now.epochMillis + now.simulation.nowMillis();
  }

  private Parts parts() {
    return Objects.requireNonNull(parts);
  }

  static Ending endingBy(Throwable thrown) {
    return new Ending(kindOf(thrown), reasonFor(thrown));
  }

  private static Ending.Kind kindOf(Throwable thrown) {
    if (Throwables.isCausedBy(thrown, OutOfMemoryError.class)) {
      return Ending.Kind.EXHAUSTED;
    }
    return Throwables.isCausedBy(thrown, StackOverflowError.class)
        ? Ending.Kind.STACK_OVERFLOW
        : Ending.Kind.BROKE_DOWN;
  }

  private static String reasonFor(Throwable thrown) {
    if (thrown instanceof OutOfMemoryError) {
      return "the trial ran out of memory: " + Throwables.stack(thrown);
    }
    if (thrown instanceof StackOverflowError) {
      return "the trial overflowed its stack: " + Throwables.stack(thrown);
    }
    if (thrown instanceof SumOverflowException) {
      return String.valueOf(thrown.getMessage());
    }
    if (thrown instanceof EngineFailure) {
      String cause = thrown.getCause() == null ? "" : ": " + Throwables.stack(thrown);
      return thrown.getMessage() + cause;
    }
    return "the harness failed: " + Throwables.stack(thrown);
  }
}
