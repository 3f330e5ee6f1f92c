package dev.tidemark.simulation;

/** What a history is held to: the five promises, and two things that go without saying. */
public enum Promise {
  SAVED_IS_DURABLE,
  ONE_VERDICT_PER_SEED,
  REPLAY_IS_EXACT,
  NO_FALSE_PASS,
  PROGRESS_NEVER_FALLS,
  /** Once the faults stop, every run ends. */
  RUNS_END,
  /** Only the team that owns a pipeline submits to it, and cancels its runs. */
  OWNERSHIP,
  /** Nothing throws that should not, and replicas are equal. */
  NO_BUG
}
