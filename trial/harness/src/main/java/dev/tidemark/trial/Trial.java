package dev.tidemark.trial;

import dev.tidemark.trial.plans.History;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Step;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One seed: the loop that executes plans until a {@link Decision} gives the verdict. */
final class Trial {
  /** The only part of a trial that has effects. */
  interface Executions {
    Observations of(Plan plan, Recording shown);

    /** How often the job has run so far. */
    int count();
  }

  private final Decision.Terms terms;
  private final Executions executions;
  private History history = History.EMPTY;

  Trial(Decision.Terms terms, Executions executions) {
    this.terms = terms;
    this.executions = executions;
  }

  /**
   * The recording sees the first execution that is not a small one. If the verdict tells of
   * another, that one is repeated for it, so no rule knows of recordings.
   */
  Step.End run(Recording recording) {
    List<Plan> recorded = new ArrayList<>();
    Step.End end =
        decide(
            KnownSigns.NONE,
            plan -> {
              if (!recorded.isEmpty() || plan.has(Plan.Twist.SMALL)) {
                return Recording.NOTHING;
              }
              recorded.add(plan);
              return recording;
            });
    boolean shown = recording == Recording.NOTHING || recorded.contains(end.source());
    if (shown || !end.verdict().ending().repeatable()) {
      return end;
    }
    recording.forget();
    Verdict again = executions.of(end.source(), recording).verdict();
    return again.ending().repeatable() ? end : end.with(again);
  }

  /** Adds what the executions show that the seed would have gone on to, had it passed. */
  Verdict goOnPast(Verdict failure) {
    Verdict all = failure;
    KnownSigns known = KnownSigns.NONE;
    while (KnownSigns.failsOnlyByFindings(all) && !known.equals(known.and(all))) {
      known = known.and(all);
      all = KnownSigns.merged(all, decide(known, plan -> Recording.NOTHING).verdict());
    }
    return all;
  }

  private Step.End decide(KnownSigns known, Function<Plan, Recording> shown) {
    Step step = new Decision(terms, history, known).next();
    while (step instanceof Plan plan) {
      Observations seen = executions.of(plan, shown.apply(plan));
      history = history.with(plan, seen, executions.count());
      step = new Decision(terms, history, known).next();
    }
    return (Step.End) step;
  }
}
