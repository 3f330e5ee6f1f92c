package dev.tidemark.trial;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.sim.spi.Sightings;
import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Spec;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Observations.Hindrance;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.trial.scope.Answers;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stands in for a job: a function says what comes of each plan. */
final class ScriptedJob implements Trial.Executions {
  final List<Plan> executed = new ArrayList<>();
  final List<Plan> shown = new ArrayList<>();
  private final Function<Plan, Observations> script;

  ScriptedJob(Function<Plan, Observations> script) {
    this.script = script;
  }

  @Override
  public Observations of(Plan plan, Recording recording) {
    executed.add(plan);
    if (recording != Recording.NOTHING) {
      shown.add(plan);
    }
    return script.apply(plan);
  }

  @Override
  public int count() {
    return executed.size();
  }

  static Decision.Terms termsOf(Spec spec, long seed) {
    return new Decision.Terms(
        spec, seed, Rehearsal.NONE, new TrustedSinks(List.of()), false, plan -> false);
  }

  static Verdict verdict(@Nullable FindingKind found, Ending.Kind ending) {
    Findings all = new Findings(() -> 0, first -> {});
    if (found != null) {
      all.add(found, () -> new Evidence("scripted"));
    }
    List<Finding> findings = all.list();
    String reason = ending == Ending.Kind.FINISHED ? null : ending.toString();
    Outcome outcome = Answers.outcome(findings, reason);
    return new Verdict(
        0,
        outcome,
        "",
        "",
        Checks.all(outcome),
        findings,
        reason,
        List.of(),
        List.of("a/b"),
        ending);
  }

  static Observations seen(Verdict verdict, TimersLeft left) {
    return seen(verdict, left, Hindrance.NONE, List.of());
  }

  static Observations seen(
      Verdict verdict, TimersLeft left, Hindrance hindrance, List<Happening> timeline) {
    Sightings sightings =
        new Sightings(
            null, Set.of(), Set.of(), Sightings.NONE.sums(), null, left, false, 0, Set.of());
    return new Observations(
        verdict,
        sightings,
        0,
        verdict.findings(),
        false,
        Map.of(),
        "",
        List.of(),
        timeline,
        null,
        hindrance);
  }
}
