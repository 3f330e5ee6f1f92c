package dev.tidemark.trial;

import dev.tidemark.determinism.MachineSetup;
import dev.tidemark.oracle.compare.Comparison;
import dev.tidemark.oracle.compare.MovedTimes;
import dev.tidemark.oracle.compare.Observed;
import dev.tidemark.oracle.compare.Timetable;
import dev.tidemark.oracle.rows.RowTexts;
import dev.tidemark.query.MetConditions;
import dev.tidemark.query.TrueEvents;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.faults.Fault;
import dev.tidemark.trial.Execution.Setup;
import dev.tidemark.trial.machine.Breakdowns;
import dev.tidemark.trial.machine.MemoryBudgets;
import dev.tidemark.trial.machine.ScratchFile;
import dev.tidemark.trial.plans.History;
import dev.tidemark.trial.plans.Machines;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.Withdrawal;
import dev.tidemark.trial.scope.AbortedReads;
import dev.tidemark.trial.scope.Answers;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.UndecidedCells;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.events.Workload;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Observes a plan under {@code compare: fault-free}: the seed's execution, then as many others as
 * the {@link Comparison} asks for, which is none if queries give all the rows. Those have the
 * plan's input and hosting, but their own pace and chance, and each starts as in a new JVM. Their
 * rows are too many for a {@link History}, so only the verdict comes out, with the first's digests.
 */
final class Comparisons implements Comparison.Runs {
  /** A further run has ended the comparison. */
  private static final class Unfinished extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Ending ending;

    Unfinished(Ending.Kind kind, String reason) {
      super(reason, null, false, false);
      ending = new Ending(kind, reason);
    }
  }

  /**
   * @param rows null unless the job ran to its end
   */
  private record Run(Observations seen, @Nullable Observed rows) {}

  private static final int MOST_PACES_DRAWN = 10_000;

  private final Executor executor;
  private final Setup own;
  private final Spec spec;
  private final ScratchFile scratch;
  private final RowTexts texts;
  private final SplittableRandom paces;
  private final Run faulty;
  private final MetConditions conditions;

  private Comparisons(Executor executor, Setup own, ScratchFile scratch, Recording shown) {
    this.executor = executor;
    this.own = own;
    this.scratch = scratch;
    texts = new RowTexts(scratch, MemoryBudgets.OF_THIS_JVM.forOracle(scratch.another()));
    spec = own.spec();
    paces = new SplittableRandom(own.pace());
    conditions = new MetConditions(spec);
    faulty = execute(own, shown);
  }

  static Observations observe(Executor executor, Setup own, Recording shown) {
    try (ScratchFile scratch = new ScratchFile()) {
      Comparisons runs = new Comparisons(executor, own, scratch, shown);
      Run first = runs.faulty;
      Verdict verdict = first.seen.verdict();
      if (own.plan().ties() != null) {
        return first.seen;
      }
      if (first.rows != null && own.plan().equals(Rehearsal.PLAN)) {
        executor.ownQueries.rehearse(
            executor.commit, runs.spec, first.rows, runs::trueEvents, runs.texts);
      }
      boolean lacksRules =
          verdict.ending() == Ending.Kind.UNDECIDED
              && !own.spec().contract().withoutWatermarks().isEmpty();
      Observed rows = first.rows;
      if (rows == null || lacksRules || own.plan().equals(Rehearsal.PLAN)) {
        return first.seen;
      }
      if (verdict.findings().isEmpty()) {
        return first.seen.with(runs.compare(rows));
      }
      return runs.spec.isACase()
          ? first.seen
          : first.seen.with(
              executor.progress.after(
                  verdict, () -> KnownSigns.beside(verdict, rest -> runs.compare(rows))));
    }
  }

  private Verdict compare(Observed rows) {
    Comparison.Result queried = Comparison.Result.AGREES;
    try {
      queried = byQueries(rows);
      Comparison.Result result = judge(rows, queried);
      if (result.afterIdleness() && addsNothingWhenAwake(result)) {
        result = new Comparison.Result(result.findings(), null);
      }
      return LaterCopies.weigh(conclude(result), spec, rows, this::calmOn);
    } catch (Unfinished unfinished) {
      return cutShort(queried, unfinished.ending);
    } catch (OutOfMemoryError e) {
      return cutShort(queried, Breakdowns.endingBy(e));
    }
  }

  /** What the queries have found stands. */
  private Verdict cutShort(Comparison.Result queried, Ending ending) {
    Verdict found = conclude(queried);
    Verdict rest = conclude(List.of(), ending);
    return found.outcome() == Outcome.FAIL ? KnownSigns.merged(found, rest) : rest;
  }

  private Comparison.Result judge(Observed rows, Comparison.Result queried) {
    if (spec.contract().queriesAll()) {
      return queried;
    }
    // Only executions show what a change of the machine's clocks does.
    ClockChange change =
        executor.clockChange(own.plan(), plainMachine()).filter(this::mayMoveTimes).orElse(null);
    if (change == null && executor.ownQueries.clear(spec, rows, this::trueEvents, texts)) {
      return queried;
    }
    long pace = nextPace();
    Observed baseline = calm(own.plan(), spec.pipeline(), own.input(), pace);
    Comparison.Result result =
        queried.and(new Comparison(spec, rows, baseline, this).judge(queried.wrongOutputs()));
    return change == null
        ? result
        : result.and(new Comparison.Result(movedTimes(own, baseline, change, pace), null));
  }

  /**
   * A source that goes idle and returns can make events late, and then no answer is known. So the
   * same seed and faults are judged again where none goes idle. That can only clear the job: event
   * time may stand still there, which a right job need not survive.
   */
  private boolean addsNothingWhenAwake(Comparison.Result result) {
    Plan plan = own.plan().with(Plan.Twist.ASIDE, Plan.Twist.AWAKE);
    executor.commit.sandbox().use(executor.on(plan, Machines.of(spec, own.pace())));
    try (ScratchFile other = new ScratchFile()) {
      Setup setup = new Setup(plan, spec, own.pace(), own.input());
      Comparisons awake = new Comparisons(executor, setup, other, Recording.NOTHING);
      Observed rows = awake.faulty.rows;
      Verdict verdict = awake.faulty.seen.verdict();
      if (!verdict.ending().repeatable()) {
        throw new Unfinished(verdict.ending(), String.valueOf(verdict.reason()));
      }
      if (rows == null) {
        return false;
      }
      Comparison.Result again = awake.judge(rows, awake.byQueries(rows));
      return again.reason() == null && result.and(again).findings().equals(result.findings());
    }
  }

  /** A large trial first asks fewer events. If those show anything, all of its own must too. */
  private boolean mayMoveTimes(ClockChange change) {
    Plan plan = own.plan().trimmedFor(executor.commit.spec());
    if (plan.equals(own.plan())) {
      return true;
    }
    Setup fewer = executor.setupOf(plan);
    Observed changing = calmIn(plainMachine().zone(), fewer, own.pace());
    return changing == null || !movedTimes(fewer, changing, change, own.pace()).isEmpty();
  }

  /** See {@link MovedTimes}. */
  private List<Finding> movedTimes(Setup setup, Observed changing, ClockChange change, long pace) {
    Observed before = calmIn(change.before(), setup, pace);
    Observed after = calmIn(change.after(), setup, pace);
    return before == null || after == null
        ? List.of()
        : MovedTimes.in(setup.spec(), changing, before, after);
  }

  /** Null if the job does not run in that zone. */
  private @Nullable Observed calmIn(TimeZone zone, Setup setup, long pace) {
    executor.commit.sandbox().use(Machines.inZone(plainMachine(), zone));
    return again(setup.plan(), setup.spec(), List.of(), withoutAborts(setup.input()), pace).rows;
  }

  /** Null if the job does not run to its end on these events alone. */
  private @Nullable Observed calmOn(List<Long> ids) {
    executor.commit.sandbox().use(plainMachine());
    Function<ClassLoader, Scenario> few = withoutAborts(executor.inputOf(own.plan(), ids));
    return again(own.plan(), spec, List.of(), few, nextPace()).rows;
  }

  private MachineSetup plainMachine() {
    return executor.on(own.plan(), Machines.plain(spec));
  }

  /** An abort upstream is a fault too. */
  private static Function<ClassLoader, Scenario> withoutAborts(
      Function<ClassLoader, Scenario> input) {
    return input.andThen(Scenario::hidingAborted);
  }

  private Comparison.Result byQueries(Observed rows) {
    if (spec.contract().queried().isEmpty()) {
      return Comparison.Result.AGREES;
    }
    TrueEvents events = trueEvents(spec.contract());
    return executor
        .commit
        .queries()
        .judge(
            spec, rows, events, omitted -> trueEvents(spec.contract(), omitted), texts, conditions);
  }

  private TrueEvents trueEvents(Contract contract) {
    return trueEvents(contract, (workload, id) -> false);
  }

  private TrueEvents trueEvents(Contract contract, BiPredicate<Workload, Long> omitted) {
    return executor
        .commit
        .sandbox()
        .runTrial(
            own.pace(),
            () -> 0,
            userCode -> {
              Workload input = own.input().apply(userCode).workload();
              return new TrueEvents(
                  contract, input, executor.progress::step, id -> omitted.test(input, id), scratch);
            });
  }

  private Verdict conclude(Comparison.Result result) {
    String waiting = faulty.seen.sightings().whyRowsMayWait();
    if (waiting != null && Withdrawal.onlyMissingRows(result.findings())) {
      return conclude(List.of(), new Ending(Ending.Kind.UNDECIDED, waiting));
    }
    if (result.findings().isEmpty()) {
      return conclude(List.of(), Ending.FINISHED.or(Ending.Kind.UNDECIDED, result.reason()));
    }
    return KnownSigns.withFindings(
            conclude(result.findings().subList(0, 1), Ending.FINISHED),
            AbortedReads.namedIn(result.findings(), faulty.seen.timeline()))
        .withCells(result.reason() == null ? List.of() : List.of(UndecidedCells.FURTHER_CHECK));
  }

  private Verdict conclude(List<Finding> findings, Ending compared) {
    Verdict first = faulty.seen.verdict();
    if (!compared.kind().repeatable()) {
      return Verdict.inconclusive(first.seed(), compared);
    }
    boolean judged = compared.kind() == Ending.Kind.FINISHED;
    // A finding stands whatever is assumed.
    boolean ownStands = judged && (findings.isEmpty() || first.ending() != Ending.Kind.UNASSUMED);
    Ending ending =
        ownStands ? new Ending(first.ending(), String.valueOf(first.reason())) : compared;
    return Answers.revised(
        conditions.addedTo(first).withCells(executor.commit.queries().gaps()),
        AbortedReads.namedIn(findings, faulty.seen.timeline()),
        ending,
        judged,
        Answers.faultsIn(faulty.seen.timeline()));
  }

  /**
   * The mirror is to show what the faults' order of arrival does. It has their outages too, as
   * silences, and state that ran out in one would excuse the very loss that the outage caused.
   */
  @Override
  public Observed withoutFaults(Comparison.Probe probe, Timetable timetable) {
    return calm(
        planFor(probe),
        pipelineFor(probe),
        own.input().andThen(made -> made.withWorkload(timetable.appliedTo(made.workload()))),
        nextPace());
  }

  @Override
  public @Nullable Observed withTheSameFaults() {
    executor.commit.sandbox().use(executor.on(own.plan(), Machines.of(spec, own.pace())));
    return again(own.plan(), spec, faulty.seen.planned(), own.input(), nextPace()).rows;
  }

  private Observed calm(
      Plan plan, PipelineSpec pipeline, Function<ClassLoader, Scenario> input, long pace) {
    executor.commit.sandbox().use(plainMachine());
    Run run = again(plan, spec.withPipeline(pipeline), List.of(), withoutAborts(input), pace);
    if (run.rows == null) {
      Verdict verdict = run.seen.verdict();
      throw new Unfinished(
          verdict.ending().ranToEnd() ? Ending.Kind.UNDECIDED : verdict.ending(),
          "a run without faults did not end: " + verdict.reason());
    }
    return run.rows;
  }

  private long nextPace() {
    return LongStream.generate(paces::nextLong)
        .limit(MOST_PACES_DRAWN)
        .filter(drawn -> executor.commit.engines().hostsAlike(own.pace(), drawn))
        .findFirst()
        .orElseThrow();
  }

  private Run again(
      Plan plan, Spec used, List<Fault> faults, Function<ClassLoader, Scenario> input, long pace) {
    Spec other = used.withFaults(used.faults().only(faults, used.faults().exclude()));
    Run run =
        execute(new Setup(plan.with(Plan.Twist.ASIDE), other, pace, input), Recording.NOTHING);
    Verdict verdict = run.seen.verdict();
    if (!verdict.ending().repeatable()) {
      throw new Unfinished(verdict.ending(), String.valueOf(verdict.reason()));
    }
    return run;
  }

  private Run execute(Setup setup, Recording shown) {
    @Nullable Observed[] rows = new Observed[1];
    Observations seen =
        executor.execute(
            setup,
            shown,
            (scenario, findings, scratch, hindsight) -> {
              rows[0] = new Observed(setup.spec(), scenario, texts);
              if (setup.plan().has(Plan.Twist.AWAKE)) {
                Objects.requireNonNull(rows[0]).isKeptAwake();
              }
              return Objects.requireNonNull(rows[0]);
            });
    boolean finished =
        seen.verdict().traceSha256() != null && rows[0] != null && rows[0].finished();
    return new Run(seen, finished ? rows[0] : null);
  }

  /**
   * A rescale widens a job of one task, so a probe must show what that alone does. Submitted with
   * two tasks, the job could be refused for a reader with no partition.
   */
  private Plan planFor(Comparison.Probe probe) {
    Plan plan = own.plan();
    return switch (probe) {
      case MIRROR -> plan.with(Plan.Twist.LASTING_STATE);
      case BACKWARDS -> spec.pipeline().parallelism() == 1 ? plan.with(Plan.Twist.WIDER) : plan;
      case FORWARDS, TRICKLE, USUAL -> plan;
    };
  }

  /** Faults also rescale a job and change its version, so the probes try the ends of both. */
  private PipelineSpec pipelineFor(Comparison.Probe probe) {
    PipelineSpec pipeline = spec.pipeline();
    List<PipelineSpec.Consumer> versions = pipeline.consumers();
    return switch (probe) {
      case FORWARDS -> pipeline.deployedAs(versions.get(0), pipeline.parallelism());
      case BACKWARDS -> pipeline.deployedAs(versions.get(versions.size() - 1), 1);
      case MIRROR, TRICKLE, USUAL -> pipeline;
    };
  }
}
