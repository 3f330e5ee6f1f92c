package dev.tidemark.trial;

import static dev.tidemark.trial.plans.Plan.Twist.ASIDE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.fine.TimeCopies;
import dev.tidemark.sim.spi.LineageGap;
import dev.tidemark.sim.spi.Sightings;
import dev.tidemark.sim.spi.SumsSeen;
import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.times.FineDigits;
import dev.tidemark.trial.plans.History;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Observations.Hindrance;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.Step;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.trial.scope.Answers;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenarios;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What holds of a trial whatever its executions show. */
class DecisionTest {
  private static final Spec SPEC =
      SpecFile.parse(
          """
          pipeline: {name: any, jars: none.jar, entry-point: none.None}
          workload: {events: 500, inputs: {events: {resent: 2%}}}
          assume: {harmless-expiry: [seen]}
          contract:
            compare: fault-free
            inputs:
              events: {key: k, time: t, watermarks: {disorder: 5s}}
            outputs: {a: {}, b: {}}
          """,
          Path.of("."), List.of());

  private static final Spec LARGE = SPEC.withWorkload(SPEC.workload().resized(2_000_000, 50_000));

  private static final TimeCopies NO_CUTS =
      new TimeCopies(
          SPEC.contract(),
          Scenarios.of(SPEC).create(0, DecisionTest.class.getClassLoader()),
          List.of(),
          List.of(),
          FineDigits.Kind.SAME,
          new Findings(() -> 0, first -> {}),
          () -> {});

  private static final Verdict PASS = ScriptedJob.verdict(null, Ending.Kind.FINISHED);

  /** Draws what comes of a plan when it is first asked for. */
  private static final class Chance implements Function<Plan, Observations> {
    final Map<Plan, Observations> drawn = new HashMap<>();
    final Decision.Terms terms;
    final ScriptedJob job = new ScriptedJob(this);
    private final SplittableRandom random;

    Chance(long seed) {
      random = new SplittableRandom(seed);
      boolean equalEvents = random.nextBoolean();
      terms =
          new Decision.Terms(
              random.nextBoolean() ? SPEC : LARGE,
              0,
              Rehearsal.NONE,
              new TrustedSinks(List.of("a", "b").subList(0, random.nextInt(3))),
              random.nextBoolean(),
              plan -> equalEvents);
    }

    Step.End run(Recording recording) {
      return new Trial(terms, job).run(recording);
    }

    Observations last() {
      return apply(job.executed.get(job.count() - 1));
    }

    @Override
    public Observations apply(Plan plan) {
      return drawn.computeIfAbsent(plan, first -> draw());
    }

    private Observations draw() {
      Ending.Kind ending =
          oneIn(4)
              ? Ending.Kind.values()[random.nextInt(Ending.Kind.values().length)]
              : Ending.Kind.FINISHED;
      Verdict verdict =
          ScriptedJob.verdict(
              sometimes(3, oneIn(2) ? FindingKind.LOST : FindingKind.DUPLICATE), ending);
      Sightings sightings =
          new Sightings(
              sometimes(4, new LineageGap("a gap", names(), oneIn(2))),
              names(),
              names(),
              new SumsSeen(oneIn(2), oneIn(2), oneIn(2)),
              null,
              new TimersLeft(length(), names(), 0, oneIn(2), length()),
              oneIn(2),
              length(),
              names());
      return new Observations(
          oneIn(2) ? verdict : withAFault(verdict),
          sightings,
          length(),
          verdict.findings(),
          !verdict.findings().isEmpty() && oneIn(4),
          Map.of(),
          oneIn(20) ? "another trace" : "a trace",
          List.of(),
          List.of(),
          NO_CUTS,
          Hindrance.values()[random.nextInt(Hindrance.values().length)]);
    }

    private long length() {
      return oneIn(3) ? random.nextLong(1L << 32) : 0;
    }

    private Set<String> names() {
      return oneIn(2) ? Set.of() : Set.of(oneIn(2) ? "a" : "b");
    }

    private <T> @Nullable T sometimes(int times, T value) {
      return oneIn(times) ? value : null;
    }

    private boolean oneIn(int times) {
      return random.nextInt(times) == 0;
    }
  }

  private static Verdict withAFault(Verdict calm) {
    Happening restore = new Happening(0, "job", Happening.Kind.RESTORE, 1, "");
    return new Verdict(
        0,
        calm.outcome(),
        "",
        "",
        calm.checks(),
        calm.findings(),
        calm.reason(),
        List.of(restore),
        calm.coverage(),
        calm.ending());
  }

  @Property(seed = "1", tries = 3_000)
  void noPlanIsExecutedTwice_andTheSameHistoryGivesTheSameStep(@ForAll long seed) {
    Chance chance = new Chance(seed);
    Step.End end = chance.run(Recording.NOTHING);

    assertThat(chance.job.executed).doesNotHaveDuplicates().contains(end.source());
    History history = History.EMPTY;
    for (Plan plan : chance.job.executed) {
      assertThat(new Decision(chance.terms, history).next()).isEqualTo(plan);
      history = history.with(plan, chance.apply(plan), history.executions() + 1);
    }
    assertThat(new Decision(chance.terms, history).next()).isEqualTo(end);
  }

  @Property(seed = "2", tries = 3_000)
  void anExecutionThatEndsWhereItsMachineDidEndsTheTrial(@ForAll long seed) {
    Chance chance = new Chance(seed);
    Verdict verdict = chance.run(Recording.NOTHING).verdict();

    assertThat(chance.job.executed.subList(0, chance.job.count() - 1))
        .allMatch(plan -> chance.apply(plan).verdict().ending().repeatable());
    if (!chance.last().verdict().ending().repeatable()) {
      assertThat(verdict.ending()).isEqualTo(chance.last().verdict().ending());
    }
  }

  @Property(seed = "3", tries = 3_000)
  void aPassIsOneOverTheSpecsSpan_andAFailureThatNothingExplainsStands(@ForAll long seed) {
    Chance chance = new Chance(seed);
    Step.End end = chance.run(Recording.NOTHING);

    if (end.verdict().outcome() == Outcome.PASS) {
      assertThat(end.source().spanFactor()).isOne();
      assertThat(end.source().has(ASIDE)).isEqualTo(end.source().has(Plan.Twist.FINE_DIGITS));
    }
    boolean plainFailure =
        chance.drawn.entrySet().stream()
            .anyMatch(
                each ->
                    !each.getKey().has(ASIDE)
                        && each.getKey().lessons().equals(Plan.Lessons.NONE)
                        && each.getValue().found().stream()
                            .anyMatch(found -> found.kind() == FindingKind.DUPLICATE)
                        && each.getValue().sightings().gap() == null
                        && !each.getValue().mayBeMisnamed());
    if (plainFailure) {
      assertThat(end.verdict().outcome()).isEqualTo(Outcome.FAIL);
    }
  }

  @Property(seed = "4", tries = 3_000)
  void aRecordingChangesNoVerdict_andLastSeesTheExecutionThatItTellsOf(@ForAll long seed) {
    Chance recorded = new Chance(seed);
    Step.End end = recorded.run(new Recording() {});

    assertThat(end).isEqualTo(new Chance(seed).run(Recording.NOTHING));
    if (end.verdict().ending().repeatable()) {
      assertThat(recorded.job.shown).endsWith(end.source());
    }
  }

  /** The same job without its first finding is the model. */
  @Property(seed = "5", tries = 3_000)
  void aFindingHidesNothingThatTheTrialWouldElseHaveShown(@ForAll long seed) {
    Chance chance = new Chance(seed);
    Verdict alone = chance.run(Recording.NOTHING).verdict();
    Finding listed =
        ScriptedJob.verdict(FindingKind.PHANTOM, Ending.Kind.FINISHED).findings().get(0);
    ScriptedJob both =
        new ScriptedJob(
            plan -> {
              Observations seen = chance.apply(plan);
              boolean first = plan.equals(Plan.FIRST) && seen.verdict().outcome() == Outcome.PASS;
              return first
                  ? seen.with(
                      Answers.revised(
                          seen.verdict(), List.of(listed), Ending.FINISHED, true, List.of()))
                  : seen;
            });
    Trial trial = new Trial(chance.terms, both);
    Verdict first = trial.run(Recording.NOTHING).verdict();
    if (first.findings().equals(List.of(listed))) {
      Verdict all = trial.goOnPast(first);
      assertThat(all.findings())
          .map(Finding::sign)
          .startsWith(listed.sign())
          .containsAll(alone.findings().stream().map(Finding::sign).toList());
      assertThat(all.findings().size() == 1 && KnownSigns.failsOnlyByFindings(all))
          .isEqualTo(alone.outcome() == Outcome.PASS);
    }
  }

  @Test
  void aJobThatLeavesNoDoubtIsExecutedOnce() {
    ScriptedJob job = new ScriptedJob(plan -> ScriptedJob.seen(PASS, TimersLeft.NONE));

    assertThat(new Trial(plainTerms(), job).run(Recording.NOTHING).verdict()).isEqualTo(PASS);
    assertThat(job.executed).containsExactly(Plan.FIRST);
  }

  @Test
  void oneThatLeavesANewDoubtEachTimeMeetsTheBudget() {
    Verdict lost = ScriptedJob.verdict(FindingKind.LOST, Ending.Kind.FINISHED);
    ScriptedJob job =
        new ScriptedJob(
            plan -> {
              LineageGap gap =
                  new LineageGap("", Set.of("operator " + plan.lessons().retraced().size()), false);
              Sightings sightings =
                  new Sightings(
                      gap,
                      Set.of(),
                      Set.of(),
                      Sightings.NONE.sums(),
                      null,
                      TimersLeft.NONE,
                      false,
                      0,
                      Set.of());
              return new Observations(
                  lost,
                  sightings,
                  0,
                  lost.findings(),
                  false,
                  Map.of(),
                  "",
                  List.of(),
                  List.of(),
                  null,
                  Hindrance.NONE);
            });

    assertThat(new Trial(plainTerms(), job).run(Recording.NOTHING).verdict().ending())
        .isEqualTo(Ending.Kind.OUT_OF_BUDGET);
    assertThat(job.count()).isEqualTo(Decision.MOST_EXECUTIONS);
  }

  private static Decision.Terms plainTerms() {
    return ScriptedJob.termsOf(SPEC, 0);
  }
}
