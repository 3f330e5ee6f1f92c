package dev.tidemark.verdict;

import dev.tidemark.verdict.Scope.Gap;

/**
 * Every kind of thing that a run may leave untested, and what that does to its outcome. A {@link
 * Gap} or a {@link Target} is made only here, so none is harmless because its author said nothing.
 * A verdict stores a gap's words and whether it bars a pass, and not its kind.
 */
public enum GapKind {
  // The contract, and what it rests on.
  NOTHING_PROVED(Effect.BARS, "a rule for an output or a stage"),
  HAZARD(Effect.BARS, "its key of assume"),
  TABLE(Effect.BARS, "its CREATE TABLE or SET in contract.ddl"),
  UNCOMPARED_FORMULA(Effect.BARS, "the field in an output"),

  // The cases that the inputs must reach.
  CUT_WORKLOAD(Effect.BARS, "no workload.only"),
  LATE_EVENT(Effect.BARS, "workload.late: 0"),
  EMPTY_OUTPUT(Effect.BARS, "holds: unchecked"),
  ROWS_BEFORE_THE_END(Effect.BARS, "pipeline.bounded"),
  STILL_EVENT_TIME(Effect.BARS, "idleness, or more workload.events"),
  PRODUCER_VERSION(Effect.BARS, "a share of 0 in the input's versions"),
  BOUNDARY(Effect.BARS, "assume.unreached-boundaries"),
  UNPLAYED_SCENE(Effect.BARS, "more run.trials, or assume.unreached-boundaries"),
  LAST_DELETE(Effect.BARS, "more workload.events"),
  STEP_OF_A_LIFE(Effect.BARS, "more workload.events, or a life that lasts longer"),
  TELLING_COPIES(Effect.BARS, "the sample's ids, drawn, or keep-keys: false"),
  VALUES_BEHIND_A_LOG(Effect.BARS, "assume.sufficient-records"),
  FIELD_OF_A_LOG(Effect.BARS, "the input's fields without it"),
  MISSING_SEED(Effect.BARS, "no --no-extra-seed, or more run.trials"),
  OWN_SPAN(Effect.BARS, "more run.trials"),
  FINE_TIMES(Effect.BARS, "more run.trials"),

  // The faults that must strike.
  FAULT(Effect.BARS, "faults.search: none"),
  PINNED_FAULT(Effect.BARS, "no such entry in faults.pinned"),
  UPGRADE(Effect.BARS, "faults.exclude: [upgrade]"),
  ROWS_ACROSS_UPGRADE(Effect.BARS, "assume.compatible-state"),
  SPLITS_BACK(Effect.BARS, "faults.exclude: [kill, close]"),
  LAST_RESTART(Effect.BARS, "assume.resubmitted-after-failure"),
  UNNAMED_DEPLOYMENT(Effect.BARS, "a name in tidemark.guard.timeline"),
  PENDING_WORK(Effect.BARS, "more workload.events, or the class in assume.harmless-pools"),

  // What the spec leaves out in so many words.
  COPIED_CONTRACT(Effect.STATED, "the marks that confirm took off"),
  COMPARISON(Effect.STATED, "compare: fault-free"),
  UNCHECKED(Effect.STATED, "holds: unchecked, or unchecked: true"),
  LOOSE_STAGE(Effect.STATED, "a stage's filter: unknown, early, repeats, purges or rows"),
  NO_FORMULAS(Effect.STATED, "an output with no fields"),
  IGNORED_FIELD(Effect.STATED, "ignored"),
  UNNAMED(Effect.STATED, "a contract that does not name it"),
  TOLERANCE(Effect.STATED, "tolerance"),
  WEAKER_GUARANTEE(Effect.STATED, "guarantee: at-least-once or upsert"),
  VALUES_ONLY(Effect.STATED, "a contract that follows no lineage"),
  ANY_ORDER(Effect.STATED, "an output with no order: by-key"),
  NO_DEADLINE(Effect.STATED, "an output with no max-delay"),
  NO_UNREADABLE_RECORDS(Effect.STATED, "corrupt: 0"),
  LOGGED_INPUT(Effect.STATED, "an input's recorded or from"),
  DROPPED_BACKLOG(Effect.STATED, "backlog: dropped"),
  FIXED_LOOKUP(Effect.STATED, "the rows of pipeline.tables"),
  REPLACED_SINK(Effect.STATED, "assume.sink-guarantee"),
  NO_PREVIOUS_RELEASE(Effect.STATED, "a spec with no pipeline.previous"),
  NO_TIMELINE(Effect.STATED, "no timeline, and no deployment or no too-late event"),
  NEW_TIMELINE(Effect.STATED, "another name in tidemark.guard.timeline"),
  NO_REWIND(Effect.STATED, "faults that do not include rewind"),

  // What a result only reports.
  UNAIMED_BOUNDARY(Effect.LIMIT, "no input may exist that meets it"),
  END_OF_LATENESS(Effect.LIMIT, "no event may come that late behind another stage"),
  UNFOLLOWED_LINEAGE(Effect.LIMIT, "the rows are still judged, by their values"),
  UNREADABLE_ROW(Effect.LIMIT, "a record that cannot be read has no true values"),
  NO_RESTART(Effect.LIMIT, "the result then claims neither duplicates nor loss"),
  UNDRAWN_WORLD(Effect.LIMIT, "only some seeds draw it"),
  THREADS(Effect.LIMIT, "a trial has one thread, and no trial looks into a library"),
  HOSTS_OWN_BUG(Effect.LIMIT, "a bug that only the host has makes no wrong job pass"),
  FLINKS_OWN_BUG(Effect.LIMIT, "it is in Flink, and a trial that meets it fails"),
  OLD_CASE(Effect.LIMIT, "only the release that saved a case has its timing");

  /** What a gap does to a run in which every trial has it. */
  public enum Effect {
    /** The run is inconclusive, until the spec has the line that lifts the gap. */
    BARS,
    /** The run can pass, since the gap comes from a line of the spec. */
    STATED,
    /** The run can pass, since neither a line of the spec nor a trial is sure to close the gap. */
    LIMIT
  }

  private final Effect effect;
  private final String remark;

  GapKind(Effect effect, String remark) {
    this.effect = effect;
    this.remark = remark;
  }

  public Effect effect() {
    return effect;
  }

  /** The line that lifts or states the gap. For a limit, it is why the gap bars no pass. */
  public String remark() {
    return remark;
  }

  /**
   * A gap of one trial. A run has it only if all its trials do, so its words must hold nothing that
   * differs between seeds.
   *
   * @param what a {@link Check}, a {@link Subject}, or a part of the spec in words
   */
  public Gap of(Object what, String why) {
    return new Gap(what.toString(), why, effect == Effect.BARS);
  }

  /** The same, but it is only listed if the spec has lifted it. */
  public Gap unless(boolean lifted, Object what, String why) {
    requireThatItBars();
    return new Gap(what.toString(), why, !lifted);
  }

  /** A gap that a run has once one trial has missed it, and until another has met it. */
  public Target target(String what, String why, boolean met) {
    requireThatItBars();
    return new Target(what, why, met);
  }

  private void requireThatItBars() {
    if (effect != Effect.BARS) {
      throw new IllegalStateException(this + " bars no pass, so it is neither lifted nor owed");
    }
  }
}
