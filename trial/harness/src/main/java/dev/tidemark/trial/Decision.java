package dev.tidemark.trial;

import static dev.tidemark.trial.plans.Plan.Twist.ASIDE;
import static dev.tidemark.trial.plans.Plan.Twist.DISTINCT_EVENTS;
import static dev.tidemark.trial.plans.Plan.Twist.FINE_DIGITS;
import static dev.tidemark.trial.plans.Plan.Twist.NO_ABORTS;
import static dev.tidemark.trial.plans.Plan.Twist.NO_FAULTS;
import static dev.tidemark.trial.plans.Plan.Twist.WATCHED_COPIES;

import dev.tidemark.oracle.checks.Hindsight;
import dev.tidemark.oracle.fine.Ties;
import dev.tidemark.oracle.fine.TimeCopies;
import dev.tidemark.spec.Spec;
import dev.tidemark.trial.plans.EarlyEnds;
import dev.tidemark.trial.plans.Foresight;
import dev.tidemark.trial.plans.History;
import dev.tidemark.trial.plans.LongerSpans;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Plan.Lessons;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.SharedKeys;
import dev.tidemark.trial.plans.Step;
import dev.tidemark.trial.plans.Step.End;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.trial.plans.Withdrawal;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The pure function that picks a trial's next plan, or its verdict. The rules read as if every plan
 * had been executed already. The first one that has not is the answer, and the rules are asked
 * again once it has. Each rule builds on the one below it, and {@link LongerSpans} on all.
 *
 * @param known the findings that the rules go on past
 */
record Decision(Terms terms, History history, KnownSigns known) {
  Decision(Terms terms, History history) {
    this(terms, history, KnownSigns.NONE);
  }

  /** A failure over a longer span, under a comparison, takes up to about a hundred. */
  static final int MOST_EXECUTIONS = 128;

  private static final Ending OVER_BUDGET =
      new Ending(
          Ending.Kind.OUT_OF_BUDGET,
          "the trial was still undecided after " + MOST_EXECUTIONS + " executions");

  private static final Ending DIVERGED =
      new Ending(
          Ending.Kind.DIVERGED,
          "DETERMINISM ALARM: the trial was executed twice in one process, and the traces differ");

  /**
   * What is known of a trial before it runs.
   *
   * @param copiesTimes whether some output must keep a time's digits below a millisecond
   * @param hasEqualEvents whether a plan's input has events that are equal in every field
   */
  record Terms(
      Spec spec,
      long seed,
      Rehearsal rehearsal,
      TrustedSinks sinks,
      boolean copiesTimes,
      Predicate<Plan> hasEqualEvents) {}

  Step next() {
    LongerSpans spans = new LongerSpans(terms.spec, terms.rehearsal, history, this::withSinks);
    Step step;
    try {
      step = isAScene() ? withSinks(Plan.FIRST) : withEarlyEnds(spans.judge(terms.seed));
    } catch (History.Exit exit) {
      step = exit.step;
    }
    if (step instanceof End end) {
      return isAScene() ? end : end.with(spans.marked(end));
    }
    return history.executions() < MOST_EXECUTIONS
        ? step
        : new End(Plan.FIRST, Verdict.inconclusive(terms.seed, OVER_BUDGET));
  }

  /** A scene tests values alone, so it needs neither another span nor finer times. */
  private boolean isAScene() {
    return terms.spec.workload().scene() != null;
  }

  private End withEarlyEnds(End whole) {
    return new EarlyEnds(terms.spec, terms.seed, history, plan -> unlessKnown(withLineage(plan)))
        .review(whole);
  }

  /** See {@link TrustedSinks}. */
  private End withSinks(Plan plan) {
    for (List<String> outputs : terms.sinks.choices()) {
      End end = unlessKnown(withFineDigits(plan.withOwnSinks(outputs)));
      if (end.verdict().outcome() != Outcome.INCONCLUSIVE) {
        return end;
      }
    }
    return unlessKnown(withFineDigits(plan));
  }

  private End unlessKnown(End end) {
    return end.with(known.without(end.verdict()));
  }

  /** See {@link FineTimes}. A copy is the same over any span, so the spec's own will do. */
  private End withFineDigits(Plan plan) {
    boolean rounds =
        FineTimes.roundUpIn(terms.seed)
            && FineTimes.canBeRounded(terms.spec)
            && (terms.copiesTimes || terms.spec.logs() == null);
    if (!(terms.copiesTimes || rounds) || plan.spanFactor() > 1 || isAScene()) {
      return withSharedKeys(plan);
    }
    // A case keeps its seed, whatever that draws.
    if (terms.spec.workload().cutDown() || !terms.copiesTimes) {
      return withCopies(plan.with(WATCHED_COPIES));
    }
    boolean drawn = FineTimes.areDrawnBy(terms.seed);
    End end = drawn ? withCopies(plan.with(WATCHED_COPIES)) : withSharedKeys(plan);
    return end.with(FineTimes.withTarget(known.without(end.verdict()), drawn));
  }

  private End withCopies(Plan whole) {
    Plan same = whole.with(ASIDE, FINE_DIGITS);
    Plan digits =
        FineTimes.differByEventIn(terms.seed)
            ? same.with(Plan.Twist.OWN_DIGITS)
            : FineTimes.roundUpIn(terms.seed) ? same.with(Plan.Twist.HIGH_DIGITS) : same;
    boolean enough =
        !terms.spec.workload().cutDown() && history.of(digits).verdict().outcome() == Outcome.PASS;
    End judged =
        enough ? new End(digits, history.of(digits).verdict()) : unlessKnown(withSharedKeys(whole));
    if (judged.verdict().outcome() != Outcome.PASS) {
      return judged;
    }
    Observations fine = history.of(digits);
    if (!fine.verdict().ending().ranToEnd()) {
      return judged.with(FineTimes.verdict(judged.verdict(), fine, FineTimes.breakdowns(fine)));
    }
    TimeCopies copies = Objects.requireNonNull(fine.copies());
    List<Finding> cuts = copies.cuts();
    if (cuts.isEmpty()) {
      cuts = copies.movedBeside(Objects.requireNonNull(history.of(judged.source()).copies()));
    }
    if (cuts.isEmpty()
        && digits.has(Plan.Twist.HIGH_DIGITS)
        && !fine.verdict().findings().isEmpty()) {
      cuts =
          FineTimes.ofRounding(
              terms.spec, withLineage(digits).verdict(), withLineage(same).verdict());
    }
    if (cuts.isEmpty() && copies.ties() != null) {
      cuts = misordered(digits, copies.ties());
    }
    return cuts.isEmpty() ? judged : judged.with(FineTimes.verdict(judged.verdict(), fine, cuts));
  }

  /** See {@link Ties}. */
  private List<Finding> misordered(Plan digits, Ties ties) {
    TimeCopies one = history.of(digits.ordering(ties)).copies();
    if (one == null || one.misorderedAlsoIn(one).isEmpty()) {
      return List.of();
    }
    TimeCopies other = history.of(digits.ordering(ties.theOtherWay())).copies();
    return other == null ? List.of() : one.misorderedAlsoIn(other);
  }

  /** See {@link SharedKeys}. */
  private End withSharedKeys(Plan plan) {
    End first = withLineage(plan);
    if (!sharing(first).wouldExplain(first.verdict())) {
      return first;
    }
    SharedKeys shared = sharing(withLineage(plan.with(ASIDE, NO_FAULTS, NO_ABORTS)));
    if (!shared.wouldExplain(first.verdict())) {
      return first;
    }
    if (!terms.hasEqualEvents.test(plan)) {
      return first.with(shared.hinted(first.verdict()));
    }
    if (first.verdict().outcome() == Outcome.FAIL && shared.leaveOtherOutputs()) {
      // A verdict has only the first finding of each kind, so the tables are made to lack no row.
      End generous = withLineage(plan.with(ASIDE).withEveryRowOf(shared.outputs()));
      List<Finding> elsewhere = shared.missingElsewhere(generous.verdict());
      if (!elsewhere.isEmpty()) {
        return first.with(first.verdict().withFindings(elsewhere));
      }
    }
    End distinct = withLineage(plan.with(DISTINCT_EVENTS));
    return distinct.with(shared.hinted(SharedKeys.marked(distinct.verdict())));
  }

  private SharedKeys sharing(End end) {
    return SharedKeys.of(terms.spec.contract(), history.of(end.source()).sightings().noRowAdded());
  }

  /**
   * See {@link Withdrawal}. An execution that adds up or retraces gives records other lineages, so
   * it takes the first's place. One with hindsight is the same as the first.
   */
  private End withLineage(Plan plan) {
    Optional<End> foreseen = new Foresight(terms.spec, terms.rehearsal, history).pass(plan);
    if (foreseen.isPresent()) {
      return foreseen.get();
    }
    Observations first = history.of(plan);
    Lessons known = plan.lessons();
    Set<String> toRetrace = Withdrawal.toRetrace(first, known.retraced());
    if (toRetrace.isEmpty()) {
      return withHindsight(plan);
    }
    Set<String> toAddUp = first.sightings().mayFlushSums();
    if (known.retraced().isEmpty() && !toAddUp.isEmpty()) {
      Plan sums = plan.taught(new Lessons(Hindsight.NONE, Set.of(), toAddUp));
      if (Withdrawal.standWithSums(history.of(sums))) {
        return withHindsight(sums);
      }
    }
    return withLineage(plan.taught(new Lessons(Hindsight.NONE, toRetrace, Set.of())));
  }

  private End withHindsight(Plan plan) {
    Observations first = history.of(plan);
    Hindsight gained = Withdrawal.forSecondExecution(first);
    if (gained == null) {
      return new End(plan, first.verdict());
    }
    Lessons known = plan.lessons();
    Observations second =
        history.of(plan.taught(new Lessons(gained, known.retraced(), known.addedUp())));
    if (!second.divergeFrom(first)) {
      return new End(plan, second.verdict());
    }
    // What the first has shown says nothing about an execution that went another way.
    boolean failed = first.verdict().outcome() == Outcome.FAIL && !plan.has(ASIDE);
    throw new History.Exit(
        new End(
            plan,
            failed
                ? first.verdict().endedBy(DIVERGED)
                : Verdict.inconclusive(terms.seed, DIVERGED)));
  }
}
