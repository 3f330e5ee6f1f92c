package dev.tidemark.trial.plans;

import dev.tidemark.spec.Spec;
import dev.tidemark.taps.Headway;

/**
 * How many records, timers and rows an execution may have. An ordinary job has about a dozen for
 * each event. Over the spec's own span only a loop is stopped. Over a longer one an execution may
 * be too large, and then gives way to a smaller one: see {@link Sizes}.
 */
public final class StepBudget {
  private static final long BASE = 20_000_000;
  private static final long BASE_OF_A_GUESS = 2_000_000;
  private static final long PER_EVENT = 100;

  private StepBudget() {}

  /**
   * @param applied the spec with the plan applied to it
   */
  public static Headway.Budget of(Plan plan, Spec applied) {
    long ofEvents = PER_EVENT * applied.workload().events();
    long usual = BASE + ofEvents;
    if (plan.has(Plan.Twist.SPARSE)) {
      return new Headway.Budget(BASE_OF_A_GUESS + ofEvents, usual, BASE_OF_A_GUESS + ofEvents);
    }
    return new Headway.Budget(usual, usual, plan.spanFactor() > 1 ? usual : Long.MAX_VALUE);
  }
}
