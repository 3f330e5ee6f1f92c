package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Obstacles;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Target;
import dev.tidemark.verdict.UndecidedCells;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each defect takes green away, with or without a failure that a list could excuse. */
class GateRuleTest {
  private static final Ruling.Save CONFIRMED = new Ruling.Save(true, false, false);

  enum Defect {
    NONE,
    CANCELLED,
    INCONCLUSIVE_TRIAL,
    UNFINISHED_FAILURE,
    JOB_NEVER_RAN,
    UNASSUMED_HAZARD,
    TARGET_MISSED,
    ALARM,
    ALARM_IN_ANOTHER_RUN
  }

  private LedgerFixture state;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    state = new LedgerFixture(folder);
  }

  @AfterEach
  void close() {
    state.close();
  }

  private RunStatus submit(long firstSeed, int trials) {
    return state.submit("c1", RunOptions.of(trials, firstSeed, 0));
  }

  /** Twice, for the recheck. */
  private void save(RunStatus run, Verdict verdict) {
    state.save(run.commitId(), verdict, 1, 1, CONFIRMED);
    state.save(run.commitId(), verdict, 2, 2, CONFIRMED);
  }

  private void cancel(RunStatus run) {
    state.apply(new Command.Stop(run.run(), RunStatus.State.CANCELLED, "Cancelled", 0));
  }

  private RunStatus runWith(Verdict first, Defect defect) {
    RunStatus run = submit(0, 2);
    save(run, first);
    if (defect == Defect.CANCELLED) {
      cancel(run);
    }
    Verdict failed = Stubs.fail(1, FindingKind.LOST);
    save(
        run,
        switch (defect) {
          case INCONCLUSIVE_TRIAL -> Verdict.inconclusive(1, "No heap");
          case UNFINISHED_FAILURE -> failed.endedBy(new Ending(Ending.Kind.REFUSED, "It exits"));
          case JOB_NEVER_RAN -> failed.withCells(List.of(UndecidedCells.neverRan("risk")));
          case UNASSUMED_HAZARD -> failed.withCells(List.of(UndecidedCells.UNASSUMED));
          case TARGET_MISSED -> Stubs.pass(1).withTargets(List.of(new Target("a", "b", false)));
          default -> Stubs.pass(1);
        });
    if (defect == Defect.ALARM) {
      save(run, Stubs.pass(1, "other"));
    } else if (defect == Defect.ALARM_IN_ANOTHER_RUN) {
      RunStatus other = submit(9, 2);
      save(other, Stubs.pass(9));
      save(other, Stubs.pass(9, "other"));
    }
    return state.status(run.run());
  }

  @ParameterizedTest
  @EnumSource
  void aRunPassesOnlyWithNoDefect(Defect defect) {
    assertThat(runWith(Stubs.pass(0), defect).outcome() == RunStatus.Result.PASS)
        .isEqualTo(defect == Defect.NONE);
  }

  @ParameterizedTest
  @EnumSource
  void aFailureHidesNoDefect(Defect defect) {
    RunStatus run = runWith(Stubs.fail(0, FindingKind.LOST), defect);

    assertThat(requireNonNull(run.obstacles()).doubt() == null).isEqualTo(defect == Defect.NONE);
  }

  /** The other release reads the same coverage the other way round. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "TARGET_MISSED"})
  void aRunKeepsTheOutcomeThatAnotherReleaseGaveIt(Defect defect) {
    state.apply(new Command.Raise(ClusterVersion.CURRENT));
    RunStatus own = runWith(Stubs.pass(0), defect);
    Command.Conclude ownReading = state.queries.toConclude(own.run()).orElseThrow();

    String shortfall = defect == Defect.NONE ? "A later release asks for more" : null;
    state.apply(new Command.Conclude(own.run(), new Conclusion(null, shortfall)));
    state.apply(ownReading);

    RunStatus shown = state.status(own.run());
    assertThat(shown.outcome()).isNotEqualTo(own.outcome());
    assertThat(shown.reason()).isEqualTo(shortfall);
    assertThat(state.queries.runs(null, null, 1).runs().get(0).outcome())
        .isEqualTo(shown.outcome());
    assertThat(state.queries.toConclude(own.run())).isEmpty();
  }

  @Test
  void aLaterFailureTakesAConcludedPassAway() {
    state.apply(new Command.Raise(ClusterVersion.CURRENT));
    RunStatus passed = runWith(Stubs.pass(0), Defect.NONE);
    state.apply(state.queries.toConclude(passed.run()).orElseThrow());

    save(submit(9, 1), Stubs.fail(9, FindingKind.LOST));

    assertThat(state.status(passed.run()).outcome()).isEqualTo(RunStatus.Result.FAIL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.6", "0.7", "0.8"})
  void aRunThatGoesOnFailsEveryRunOfItsCommitThatHasEnded(String version) {
    state.apply(new Command.Raise(ClusterVersion.of(version)));
    RunStatus passed = submit(0, 1);
    save(passed, Stubs.pass(0));
    RunStatus cancelled = submit(1, 1);
    cancel(cancelled);
    RunStatus soak = submit(9, 100);
    long revision = state.status(cancelled.run()).revision();
    save(soak, Stubs.fail(9, FindingKind.LOST));

    for (RunStatus run : List.of(passed, cancelled)) {
      RunStatus now = state.status(run.run());
      assertThat(now.outcome()).isEqualTo(RunStatus.Result.FAIL);
      assertThat(now.reason()).contains("seed 9", soak.run());
      assertThat(requireNonNull(now.obstacles()).failedRuns())
          .containsExactly(new Obstacles.FailedRun(soak.run(), false));
    }
    assertThat(requireNonNull(state.status(passed.run()).obstacles()).doubt()).isNull();
    state.apply(new Command.Raise(ClusterVersion.CURRENT));
    assertThat(state.status(cancelled.run()).revision()).isGreaterThan(revision);
  }
}
