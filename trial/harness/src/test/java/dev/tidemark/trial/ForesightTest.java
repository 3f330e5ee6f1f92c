package dev.tidemark.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.checks.Hindsight;
import dev.tidemark.sim.spi.LineageGap;
import dev.tidemark.sim.spi.Sightings;
import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A large trial of a job whose sink may buffer rows, beside the same one with no foresight. */
class ForesightTest {
  private static final Spec SPEC =
      SpecFile.parse(
          """
          pipeline: {name: sums, jars: none.jar, entry-point: none.None}
          workload: {events: 200_000}
          contract:
            inputs:
              payments: {key: card, time: time, watermarks: {disorder: 5s}}
            window: {tumbling: 1m, late: dropped}
            outputs: {sums: {fields: {card: key, start: window.start, payments: count()}}}
          """,
          Path.of("."),
          List.of());

  private enum Sink {
    PLAIN(null),
    BUFFERS(new LineageGap("it buffers", Set.of(), false)),
    HOLDS_ROWS(new LineageGap("it holds rows", Set.of(), true)),
    BEHIND_A_GAP(new LineageGap("it merges", Set.of("merge"), false));

    @SuppressWarnings("ImmutableEnumChecker") // Its sets are immutable.
    final @Nullable LineageGap gap;

    Sink(@Nullable LineageGap gap) {
      this.gap = gap;
    }
  }

  @Test
  void aBufferingSinkCostsNoSecondLargeExecution_evenForARecording() {
    ScriptedJob job = job(Sink.BUFFERS, Sink.BUFFERS, false);
    Rehearsal rehearsal = Rehearsal.of(SPEC, job.of(Rehearsal.PLAN, Recording.NOTHING));

    assertThat(run(job, rehearsal).outcome()).isEqualTo(Outcome.PASS);
    assertThat(job.executed).filteredOn(plan -> !plan.has(Plan.Twist.SMALL)).hasSize(1);
    assertThat(job.shown).containsExactly(job.executed.get(job.count() - 1));
  }

  @Property(seed = "1")
  void whateverTheSmallExecutionShowsTheVerdictIsTheSame(
      @ForAll Sink small, @ForAll Sink large, @ForAll boolean wrong) {
    Rehearsal foreseeing = new Rehearsal(1, TimersLeft.NONE, List.of(), true);

    assertThat(run(job(small, large, wrong), foreseeing))
        .isEqualTo(run(job(small, large, wrong), Rehearsal.NONE));
  }

  private static Verdict run(ScriptedJob job, Rehearsal rehearsal) {
    Decision.Terms terms =
        new Decision.Terms(SPEC, 0, rehearsal, new TrustedSinks(List.of()), false, plan -> false);
    return new Trial(terms, job).run(new Recording() {}).verdict();
  }

  /** Judged with the wrong hindsight, even the wrong job passes. */
  private static ScriptedJob job(Sink small, Sink large, boolean wrong) {
    return new ScriptedJob(
        plan -> {
          LineageGap gap = (plan.has(Plan.Twist.SMALL) ? small : large).gap;
          Hindsight told = plan.lessons().hindsight();
          boolean fits =
              gap == null
                  ? !told.byValues()
                  : told.byValues() && !gap.atArrivals() && told.rowsHeld() == gap.rowsHeld();
          boolean undecided = gap != null && !told.byValues();
          Verdict found =
              ScriptedJob.verdict(
                  undecided || (wrong && fits) ? FindingKind.LOST : null, Ending.Kind.FINISHED);
          Sightings none = Sightings.NONE;
          return new Observations(
              undecided ? ScriptedJob.verdict(null, Ending.Kind.UNDECIDED) : found,
              new Sightings(
                  gap, Set.of(), Set.of(), none.sums(), null, TimersLeft.NONE, false, 0, Set.of()),
              0,
              found.findings(),
              false,
              Map.of(),
              "",
              List.of(),
              List.of(),
              null,
              Observations.Hindrance.NONE);
        });
  }
}
