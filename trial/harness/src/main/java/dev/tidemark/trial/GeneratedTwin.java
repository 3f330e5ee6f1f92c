package dev.tidemark.trial;

import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Edge;
import dev.tidemark.spec.Scene;
import dev.tidemark.spec.SceneSeeds;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.trial.scope.Answers;
import dev.tidemark.trial.scope.VersionGaps;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Proof;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.SpanCells;
import dev.tidemark.verdict.Subject;
import dev.tidemark.verdict.Target;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.durations.Stated;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A job that reads logs, on generated events in their place. Nothing aims a log's records, so this
 * tries the thresholds, conditions and durations that they miss. It also plays the {@link Scenes},
 * which measure the values that a pass proves.
 *
 * <p>The job may rely on more than its contract says of those records. So a failure counts only if
 * the aiming, other numbers or the length of the span bring it about. Even then the topic may never
 * have such an event, so the trial is undecided.
 */
final class GeneratedTwin {
  private static final long LEAST_EVENTS = 2_000;
  private static final long MOST_EVENTS = 10_000;

  /** Of a span of two hours, these leave 7.5 minutes, 28 seconds, and a scene's shortest. */
  private static final List<Integer> SPAN_DIVISORS = List.of(16, 256, 4_096);

  private static final String BROKEN =
      "the job passes on its recorded or chained records, and fails on generated ones at a threshold, condition or duration that those miss. Run it without 'recorded' and 'from' to see that. If production never gets there, narrow the input's fields, or assume unreached-boundaries or harmless-expiry. The finding: ";

  private static final String OTHER_VERSION =
      "the job passes on its recorded or chained records, and fails on generated ones of a producer version that those lack. Run it without 'recorded' and 'from' to see that. If production has no such version, give it a share of 0 in the workload's versions. The finding: ";
  private static final String UNTRIED =
      "no generated events have tried them, since the job does not pass on such events or gets no verdict there (describe the input's fields as the topic has them, or say assume: {%s: true})"
          .formatted(Assumption.SUFFICIENT_RECORDS);
  private static final Map<String, Double> UNAIMED =
      Map.of(Edge.BOUNDARY_VALUES.toString(), 0.0, Edge.MET_CONDITIONS.toString(), 0.0);

  private final Harness job;
  private final WorkloadSpec workload;
  private final Optional<Harness> aimed;
  private final Optional<Scenes> scenes;

  GeneratedTwin(Harness job) {
    this.job = job;
    WorkloadSpec own = job.spec().workload();
    workload = own.resized(Math.max(LEAST_EVENTS, Math.min(own.events(), MOST_EVENTS)), own.keys());
    aimed = under(workload, job.spec().contract());
    scenes = aimed.filter(twin -> job.playsScenes()).map(Harness::newScenes);
  }

  private Optional<Harness> under(WorkloadSpec events, Contract contract) {
    // A log shows for itself whether its topic has transactions.
    Spec generated =
        job.spec()
            .withLogs(null)
            .withContract(contract)
            .withWorkload(events)
            .assuming(Assumption.NO_UPSTREAM_TRANSACTIONS);
    try {
      return Optional.of(job.withSpec(generated));
    } catch (BadInputException cannotBeGenerated) {
      return Optional.empty();
    }
  }

  /** Only the aiming knows a model's thresholds, so those always count as missed. */
  private static boolean logsMetAll(Spec spec, Set<Subject> missed) {
    return missed.isEmpty() && Stated.models(spec.contract()).isEmpty();
  }

  /** The verdict of a trial that has passed on its logs. */
  Verdict complete(
      Verdict passed,
      KnownSigns known,
      Set<Subject> missed,
      Commit logged,
      Progress progress,
      Recording recording) {
    Map<Harness, Verdict> tried = new HashMap<>();
    Function<Harness, Verdict> trial =
        twin ->
            tried.computeIfAbsent(
                twin,
                first -> known.without(progress.aside(() -> twin.run(passed.seed(), progress))));
    Verdict own = withValues(passed, known, missed, logged, trial, progress, recording);
    return own.outcome() == Outcome.PASS ? withVersions(own, trial) : own;
  }

  /** The producer versions that the logs lack are tried on generated events, or else stay owed. */
  private Verdict withVersions(Verdict own, Function<Harness, Verdict> trial) {
    Spec spec = job.spec();
    List<Scope.Gap> lacking = VersionGaps.ofLogs(spec, own.coverage());
    if (lacking.isEmpty()) {
      return own;
    }
    List<String> read = new ArrayList<>(own.coverage());
    Verdict tried = aimed.map(trial).orElse(own);
    Verdict control =
        tried.outcome() != Outcome.FAIL
            ? tried
            : under(VersionGaps.onlyThoseRead(spec, workload, read), spec.contract())
                .map(trial)
                .orElse(tried);
    if (!control.ending().repeatable()) {
      return cutShort(own, control);
    }
    if (tried.outcome() == Outcome.PASS) {
      read.addAll(tried.coverage());
    } else if (control.outcome() == Outcome.PASS) {
      return ended(
          own,
          OTHER_VERSION
              + tried.findings().stream().findFirst().map(Finding::message).orElse(tried.reason()));
    }
    Set<Subject> subjects = lacking.stream().map(Scope.Gap::subject).collect(Collectors.toSet());
    return without(own, gap -> subjects.contains(gap.subject()))
        .withCells(new Scope(List.of(), VersionGaps.ofLogs(spec, read), null).cells());
  }

  /**
   * It proves no values unless the twin has passed the scenes, and has done what the logs missed.
   */
  private Verdict withValues(
      Verdict passed,
      KnownSigns known,
      Set<Subject> missed,
      Commit logged,
      Function<Harness, Verdict> trial,
      Progress progress,
      Recording recording) {
    if (aimed.isEmpty()) {
      return provingValuesIf(
          logsMetAll(job.spec(), missed),
          SceneSeeds.predictsValues(job.spec())
              ? Scenes.notMeasured(passed, "a recorded or chained input cannot be generated")
              : passed);
    }
    Scenes.BesideLogs staged =
        scenes
            .map(all -> all.besideLogs(passed, known, progress, recording))
            .orElse(new Scenes.BesideLogs(passed, true, null));
    Verdict own = provingValuesIf(staged.allPassed(), staged.counted());
    if (own.outcome() != Outcome.PASS
        || (staged.failure() == null && logsMetAll(job.spec(), missed))) {
      return own;
    }
    Verdict tried = trial.apply(aimed.get());
    if (tried.outcome() == Outcome.PASS) {
      return staged.failure() == null
          ? withWhatWasMet(own, missed, tried)
          : undecided(own, staged.failure());
    }
    Verdict control = tried;
    // A longer span is tried only once the spec's own has passed.
    if (tried.outcome() == Outcome.FAIL && tried.ending().repeatable() && !tookLonger(tried)) {
      long spanMillis = Math.min(logged.spec().workload().spanMillis(), workload.spanMillis());
      WorkloadSpec plain =
          workload.withEdges(UNAIMED).measured(workload.events(), workload.keys(), spanMillis);
      Contract contract = job.spec().contract();
      control = under(plain, contract).map(trial).orElse(tried);
      // Ordinary events may meet a threshold too, but not those with a record's own numbers.
      if (control.outcome() == Outcome.FAIL && !tookLonger(control)) {
        for (Contract likeARecord : logged.logs().withOneRecordsNumbers(contract)) {
          Verdict next = under(plain, likeARecord).map(trial).orElse(control);
          if (next.outcome() == Outcome.FAIL || !next.ending().repeatable()) {
            control = next;
            break;
          }
          control = control.outcome() == Outcome.PASS ? control : next;
        }
      }
    }
    if (!control.ending().repeatable()) {
      return cutShort(own, control);
    }
    if (tried.outcome() == Outcome.FAIL
        && (control.outcome() == Outcome.PASS || tookLonger(control))) {
      return undecided(own, tried.findings().get(0).message());
    }
    return staged.failure() == null
        ? provingValuesIf(logsMetAll(job.spec(), missed), own)
        : unlessByADuration(own, staged.failure(), trial);
  }

  /**
   * Even ordinary events lie on both sides of a join's bound, unless their span is below it. So if
   * the job gets a scene wrong and a shorter one right, it lacks nothing that only real records
   * have.
   */
  private Verdict unlessByADuration(Verdict own, String failure, Function<Harness, Verdict> trial) {
    Spec spec = aimed.orElseThrow().spec();
    for (int divisor : SPAN_DIVISORS) {
      Scene shorter = Scene.of(spec, (int) LEAST_EVENTS, workload.keys(), divisor, true);
      Verdict control = trial.apply(job.withSpec(shorter.appliedTo(spec)));
      if (!control.ending().repeatable()) {
        return cutShort(own, control);
      }
      if (control.outcome() == Outcome.PASS
          && Proof.of(control.scope(), control.coverage()).stream()
              .anyMatch(proof -> !proof.aspects().isEmpty())) {
        return undecided(own, failure);
      }
    }
    return own;
  }

  private static Verdict cutShort(Verdict own, Verdict control) {
    return Verdict.inconclusive(
        own.seed(), new Ending(control.ending(), "on generated events, " + control.reason()));
  }

  private static Verdict undecided(Verdict own, String finding) {
    return ended(own, BROKEN + finding);
  }

  private static Verdict ended(Verdict own, String why) {
    Ending ending = new Ending(Ending.Kind.UNDECIDED, why);
    return Answers.revised(own, List.of(), ending, false, own.faults());
  }

  private static boolean tookLonger(Verdict verdict) {
    return SpanCells.factorIn(verdict.coverage()) > 1;
  }

  /** What the logs have missed, the twin owes as any generated workload does. */
  private static Verdict withWhatWasMet(Verdict own, Set<Subject> missed, Verdict tried) {
    List<Target> owed =
        Target.together(tried.targets()).stream()
            .filter(target -> missed.contains(target.subject()))
            .toList();
    Set<Subject> subjects = owed.stream().map(Target::subject).collect(Collectors.toSet());
    Verdict rest =
        without(own, gap -> subjects.contains(gap.subject()))
            .withCells(owed.stream().flatMap(target -> target.cells().stream()).toList());
    return owed.stream().allMatch(Target::met) ? rest : withoutValues(rest);
  }

  private static Verdict without(Verdict own, Predicate<Scope.Gap> closed) {
    List<String> cells =
        new Scope(List.of(), own.notChecked().stream().filter(closed).toList(), null).cells();
    return own.withCoverage(own.coverage().stream().filter(cell -> !cells.contains(cell)).toList());
  }

  private Verdict provingValuesIf(boolean allMet, Verdict own) {
    if (allMet || own.coverage().isEmpty()) {
      return own;
    }
    Spec spec = job.spec();
    Scope.Gap gap =
        GapKind.VALUES_BEHIND_A_LOG.unless(
            spec.assume().has(Assumption.SUFFICIENT_RECORDS),
            "the values that the recorded or chained records lack",
            UNTRIED);
    List<Scope.Gap> gaps = SceneSeeds.predictsValues(spec) ? List.of(gap) : List.of();
    return withoutValues(own).withCells(new Scope(List.of(), gaps, null).cells());
  }

  private static Verdict withoutValues(Verdict own) {
    return own.withCoverage(List.of())
        .withCells(own.coverage().stream().map(Proof::withoutValues).toList());
  }
}
