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
import dev.tidemark.sim.spi.Engine;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.sim.spi.FollowsSums;
import dev.tidemark.sim.spi.LineageGap;
import dev.tidemark.sim.trace.Trace;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Fault;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenario;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One execution of one seed: workload → simulator ⇄ engine → store → oracle → verdict. */
final class Execution {
  /**
   * What earlier executions of the seed have taught.
   *
   * @param retraced the operators whose lineage is traced anew
   * @param addedUp the operators whose sums are followed
   */
  record Lessons(Hindsight hindsight, Set<String> retraced, Set<String> addedUp) {
    static final Lessons NONE = new Lessons(Hindsight.NONE, Set.of(), Set.of());
  }

  /**
   * What this execution asks of another.
   *
   * @param sumsMislead its findings may come only of following sums
   */
  record Wishes(
      Set<String> toAddUp, Set<String> toRetrace, boolean sumsMislead, @Nullable Hindsight gained) {
    static final Wishes NONE = new Wishes(Set.of(), Set.of(), false, null);
  }

  /** What exists while the trial runs. */
  private record Parts(
      Simulation simulation,
      Engine engine,
      Judge oracle,
      Trace trace,
      OutputLog outputs,
      Scenario scenario) {}

  private static final Ending UNFINISHED =
      new Ending(Ending.Kind.STOPPED, "the trial did not run to its end");

  private final Spec spec;
  private final long seed;
  private final Progress progress;
  private final Recording recording;
  private final Trial.Judges judges;
  private final Hindsight hindsight;
  private final Set<String> retraced;
  private final Set<String> addedUp;
  private Wishes wishes = Wishes.NONE;
  private @Nullable Parts parts;
  private long beforeStartMillis;
  private List<Fault> plan = List.of();
  private @Nullable String waiting;
  private @Nullable Standstills standstills;

  private @Nullable String wholeTrace;

  Execution(
      Spec spec,
      long seed,
      Progress progress,
      Recording recording,
      Trial.Judges judges,
      Lessons lessons) {
    this.spec = spec;
    this.seed = seed;
    this.progress = progress;
    this.recording = recording;
    this.judges = judges;
    this.hindsight = lessons.hindsight;
    this.retraced = lessons.retraced;
    this.addedUp = lessons.addedUp;
  }

  /**
   * @throws CutShort if the heap or the stack ran out
   */
  Verdict run(Sandbox sandbox, Function<ClassLoader, Scenario> scenarios, EngineProvider engines) {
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
      verdict = cutShort(Breakdowns.endingBy(e));
    }
    machine.throwIfFailed();
    Optional<Ending> refused =
        sandbox.refusal().map(refusal -> new Ending(Ending.Kind.REFUSED, refusal.reason()));
    // More heap may cure it, even if the pipeline caught the error.
    return CutShort.unlessRepeatable(
        machine
            .exhaustion()
            .filter(ending -> refused.isEmpty() || ending.kind() == Ending.Kind.EXHAUSTED)
            .or(() -> refused)
            .map(this::cutShort)
            .orElse(verdict));
  }

  /**
   * Fail beats inconclusive: what was found before the trial broke down still stands. If another
   * machine would have gone on, only what nothing could have withdrawn does.
   */
  private Verdict cutShort(Ending ending) {
    return (ending.kind().repeatable()
            ? Optional.ofNullable(progress.failure)
            : progress.failureSoFar())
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
                progress.failed(
                    verdict(List.of(first), false, UNFINISHED),
                    Withdrawal.isCertain(first, engine.mayAddUp()));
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
    parts = new Parts(simulation, engine, oracle, trace, outputs, scenario);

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
    Set<String> toAddUp = Set.of();
    Set<String> toRetrace = Set.of();
    boolean sumsMislead = false;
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
    wishes =
        new Wishes(
            toAddUp,
            toRetrace,
            sumsMislead,
            sumsMislead ? null : Withdrawal.forSecondExecution(findings, gap));
    if (findings.list().stream()
        .limit(1)
        .noneMatch(first -> Withdrawal.stands(first, gap, hindsight))) {
      progress.failure = null;
    }
    return findings.list().stream().filter(any -> Withdrawal.stands(any, gap, hindsight)).toList();
  }

  private Verdict verdict(List<Finding> findings, boolean ranToEnd, Ending judged) {
    Parts now = parts();
    return new Conclusion(
            spec,
            seed,
            now.simulation,
            now.engine,
            now.oracle,
            now.scenario.formulas(),
            now.trace,
            now.outputs,
            plan,
            hindsight.byValues(),
            standstills)
        .verdict(findings, ranToEnd, judged);
  }

  Wishes wishes() {
    return wishes;
  }

  /** Whether both simulations came to an ending of their own, undisturbed, by different traces. */
  boolean divergesFrom(Execution other) {
    return wholeTrace != null && other.wholeTrace != null && !wholeTrace.equals(other.wholeTrace);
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
    return now == null
        ? beforeStartMillis
        : now.scenario.workload().epochMillis() + now.simulation.nowMillis();
  }

  private Parts parts() {
    return Objects.requireNonNull(parts);
  }
}
