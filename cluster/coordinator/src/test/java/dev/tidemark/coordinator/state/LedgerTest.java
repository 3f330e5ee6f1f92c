package dev.tidemark.coordinator.state;

import static dev.tidemark.coordinator.Stubs.fail;
import static dev.tidemark.coordinator.Stubs.pass;
import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Receipt.Fate;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.RunStatus.State;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The promises about commits, runs and verdicts, one command at a time. */
class LedgerTest {
  private static final Ruling.Save CONFIRMED = new Ruling.Save(true, false, false);

  @TempDir Path folder;
  private LedgerFixture state;

  @BeforeEach
  void open() throws IOException {
    state = new LedgerFixture(folder);
  }

  @AfterEach
  void close() {
    state.close();
  }

  private RunStatus submit(int trials, double recheck) {
    return state.submit("abc", RunOptions.of(trials, 0L, recheck));
  }

  private RunStatus now(RunStatus run) {
    return state.status(run.run());
  }

  @Test
  void aCommitThatBeganAtItsHashKeepsThatFirstSeed() {
    RunOptions any = RunOptions.of(1, null, 0);
    RunStatus midUpgrade = state.submit("abc", any);

    state.apply(new Command.Raise(ClusterVersion.CURRENT));
    RunStatus later = state.submit(LedgerFixture.submission("later", "later", any));

    assertThat(midUpgrade.firstSeed() % 16).isNotZero();
    assertThat(state.submit("abc", any).run()).isEqualTo(midUpgrade.run());
    assertThat(later.firstSeed() % 16).isZero();
    assertThat(state.submit(LedgerFixture.submission("later", "later", any)).run())
        .isEqualTo(later.run());
  }

  @Test
  void aVerdictReportedTwiceIsSavedAndCountedOnce() {
    RunStatus run = submit(2, 0);
    assertThat(state.save(run, pass(0), 1)).isEqualTo(Fate.SAVED);
    assertThat(state.save(run, pass(0), 2)).isEqualTo(Fate.AGREED);
    assertThat(state.save(run, pass(2), 1)).isEqualTo(Fate.UNWANTED);
    assertThat(now(run).passed()).isEqualTo(1);
    assertThat(now(run).outcome()).isEqualTo(Result.RUNNING);
    assertThat(state.queries.verdict(run.run(), 0).verdict()).isEqualTo(pass(0));
  }

  @Test
  void otherContentUnderABoundLabelIsRefusedWithTheWayOut() {
    RunStatus run = submit(2, 0);
    assertThat(submit(2, 0).run()).isEqualTo(run.run());
    assertThatThrownBy(
            () -> state.submit(LedgerFixture.submission("abc", "other", RunOptions.of(2, 0L, 0))))
        .hasMessageContainingAll("other jars", "--commit");
  }

  @Test
  void moreSeedsOrAResubmitAfterACancelMakeANewRunThatReusesVerdicts() {
    RunStatus first = submit(2, 0);
    state.save(first, pass(0), 1);
    state.apply(new Command.Stop(first.run(), State.CANCELLED, "Cancelled", 0));
    RunStatus again = submit(2, 0);
    RunStatus wider = submit(3, 0);
    state.save(first, pass(1), 1);

    assertThat(List.of(first.run(), again.run(), wider.run())).doesNotHaveDuplicates();
    assertThat(wider.reused()).isEqualTo(1);
    assertThat(now(wider).passed()).isEqualTo(2);
    assertThat(now(again).outcome()).isEqualTo(Result.PASS);
    assertThat(now(first).outcome()).isEqualTo(Result.INCONCLUSIVE);
  }

  @Test
  void aRunPassesOnlyOnceAnotherProcessOnAnotherWorkerHasRecheckedItsSample() {
    RunStatus run = submit(1, 0.01);
    state.save(run, pass(0), 1);
    state.save(run.commitId(), pass(0), 1, 1, new Ruling.Save(false, true, false));
    state.save(run.commitId(), pass(0), 1, 99, new Ruling.Save(false, false, false));
    assertThat(now(run).outcome()).isEqualTo(Result.RUNNING);
    state.save(run, pass(0), 2);
    assertThat(now(run).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aRerunWithOtherDigestsIsSavedBesideAndRaisesAnAlarm() {
    RunStatus run = submit(1, 1);
    state.save(run, pass(0), 1);
    assertThat(state.save(run, pass(0, "leak"), 2)).isEqualTo(Fate.BESIDE);
    state.save(run, pass(0, "leak"), 2);

    assertThat(now(run).outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(now(run).alarms()).singleElement().asString().contains("They part at event 12.");
    assertThat(state.queries.verdict(run.run(), 0))
        .isEqualTo(new SavedVerdict(pass(0), true, List.of(pass(0, "leak"))));
  }

  @Test
  void twoFailsThatDifferRaiseAnAlarmThoughATransactionWasStranded() {
    state.apply(new Command.Raise(ClusterVersion.CURRENT));
    RunStatus run = submit(1, 1);
    Ending stranded = new Ending(Ending.Kind.UNRESOLVED, "any words");
    Verdict first = fail(0, LOST).endedBy(stranded);
    Verdict rerun =
        new Verdict(
            0,
            first.outcome(),
            "another",
            first.outputSha256(),
            first.checks(),
            first.findings(),
            first.reason(),
            first.faults(),
            first.coverage(),
            first.ending());
    state.save(run, first, 1);
    state.save(run, rerun, 2);

    assertThat(now(run).alarmCount()).isEqualTo(1);
  }

  @Test
  void aFailBesideAPassFailsAFinishedRunAndEveryLaterOne() {
    RunStatus run = submit(1, 0);
    state.save(run, pass(0), 1);
    for (int i = 0; i < 20; i++) {
      state.save(run, pass(0, "leak" + i), 2);
    }
    state.save(run, fail(0, LOST), 2);
    RunStatus later = submit(2, 0);
    state.save(later, pass(1), 1);

    assertThat(now(run).outcome()).isEqualTo(Result.FAIL);
    assertThat(now(run).passed()).isEqualTo(1);
    assertThat(now(later).outcome()).isEqualTo(Result.FAIL);
    assertThat(state.queries.verdict(run.run(), 0).beside()).contains(fail(0, LOST));
  }

  @Test
  void aDisagreementThatIsStillBeingLocatedKeepsAnAgreeingRecheckFromPassingTheRun() {
    RunStatus run = submit(1, 1);
    state.save(run, pass(0), 1);

    state.forewarn(run, pass(0, "leak"), 2);
    assertThat(now(run).ended()).as("it waits for the explanation").isFalse();
    state.save(run, pass(0), 3);
    assertThat(now(run).outcome()).isEqualTo(Result.INCONCLUSIVE);
    state.save(run, pass(0, "leak"), 2);

    assertThat(now(run).alarms()).singleElement().asString().contains("They part at event 12.");
    assertThat(state.queries.verdict(run.run(), 0).beside()).containsExactly(pass(0, "leak"));
  }

  @Test
  void noRerunThatDisagreesIsDroppedHoweverManyThereAre() {
    RunStatus run = submit(1, 0);
    state.save(run, pass(0), 1);
    List<Verdict> reruns = IntStream.range(0, 30).mapToObj(i -> pass(0, "leak" + i)).toList();

    reruns.forEach(rerun -> state.save(run, rerun, 2));

    assertThat(state.queries.verdict(run.run(), 0).beside()).isEqualTo(reruns);
  }

  @Test
  void anInconclusiveResultIsSavedOnlyWhenConfirmedAndIsNeverReplaced() {
    RunStatus run = submit(1, 0);
    Verdict hung = Verdict.inconclusive(0, "It hung");
    assertThat(state.save(run, hung, 1)).isEqualTo(Fate.UNCONFIRMED);
    assertThat(state.save(run.commitId(), hung, 2, 2, CONFIRMED)).isEqualTo(Fate.SAVED);
    assertThat(state.save(run, pass(0), 3)).isEqualTo(Fate.BESIDE);
    assertThat(now(run).outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(now(run).alarmCount()).isZero();
    assertThat(now(run).inconclusives())
        .containsExactly(new RunStatus.InconclusiveGroup("It hung", 1, List.of("0")));
  }

  @Test
  void aRecheckThatCannotBeMadeIsNoPass() {
    RunStatus run = submit(1, 1);
    state.save(run, pass(0), 1);
    state.save(run.commitId(), Verdict.inconclusive(0, "It hung"), 2, 2, CONFIRMED);
    assertThat(now(run).outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(now(run).reason()).contains("recheck of seed 0");
  }

  @Test
  void onlyTheFirstFailureOfEachKindIsRechecked() {
    RunStatus run = submit(3, 0);
    state.save(run, fail(0, LOST), 1);
    state.save(run, fail(1, LOST), 1);
    state.save(run, fail(2, DUPLICATE, LOST), 1);
    assertThat(now(run).rechecksDue()).isEqualTo(2);
    state.save(run, fail(0, LOST), 2);
    state.save(run, fail(2, DUPLICATE, LOST), 2);

    assertThat(now(run).outcome()).isEqualTo(Result.FAIL);
    assertThat(now(run).findings()).isEqualTo(Map.of("lost", 3, "duplicate", 1));
    assertThat(now(run).failures().get(0))
        .isEqualTo(new RunStatus.FailureGroup(LOST, 2, List.of("0", "1"), fail(0, LOST)));
    assertThat(now(run).timing().firstFailureMillis()).isEqualTo(1_007);
  }

  @Test
  void failFastStopsAfterTheRecheckAndTheNextCommitTriesThatSeedFirst() {
    RunStatus broken = state.submit("one", new RunOptions(100, 0L, 0, true, false, null));
    state.save(broken, fail(42, LOST), 1);
    assertThat(now(broken).ended()).isFalse();
    state.save(broken, fail(42, LOST), 2);
    assertThat(now(broken).state()).isEqualTo(State.FAILED_FAST);

    RunStatus next = state.submit("two", new RunOptions(10, 0L, 0, false, true, null));
    assertThat(next.extraSeeds()).containsExactly("42");
    assertThat(next.trials()).isEqualTo(11);
  }

  @Test
  void aCommitCancelsOnlyTheRunsThatItSupersedes() {
    RunStatus old = state.submit("one", new RunOptions(1, 0L, 0, false, false, "main"));
    RunStatus other = state.submit("two", new RunOptions(1, 0L, 0, false, false, "feature"));
    state.submit("three", new RunOptions(1, 0L, 0, false, false, "main"));
    assertThat(now(old).state()).isEqualTo(State.CANCELLED);
    assertThat(now(other).state()).isEqualTo(State.RUNNING);
    assertThat(state.queries.runs("risk", null, 2).runs())
        .extracting(RunPage.Summary::commit)
        .containsExactly("three", "two");
    assertThat(state.queries.runs(null, other.run(), 2).runs())
        .extracting(RunPage.Summary::commit)
        .containsExactly("one");
  }

  @Test
  void seedsThatCrossZeroOrTheLargestLongAreAllReadBackInOrder() {
    for (long first : new long[] {-2, Long.MAX_VALUE - 1}) {
      RunStatus run = state.submit("abc", RunOptions.of(4, first, 0));
      List<Verdict> all = LongStream.range(0, 4).mapToObj(i -> pass(first + i)).toList();
      all.forEach(verdict -> state.save(run, verdict, 1));
      assertThat(state.queries.verdicts(run.run(), 0).verdicts())
          .extracting(SavedVerdict::verdict)
          .isEqualTo(all);
      assertThat(state.queries.verdicts(run.run(), 3).verdicts()).hasSize(1);
    }
  }

  @Test
  void anExpiredCommitLosesItsVerdictsAndChunksAndNeverRunsAgain() {
    RunStatus run = submit(1, 0);
    state.apply(new Command.Tick(200, 100));
    assertThat(now(run).ended()).as("a running run is kept").isFalse();
    state.save(run, pass(0), 1);
    RunStatus young = state.submit("young", RunOptions.of(1, 0L, 0));
    state.save(young, pass(0), 1);
    state.apply(new Command.Tick(1, 100));

    assertThatThrownBy(() -> now(run)).hasMessageContaining("expired");
    assertThat(state.queries.usesChunk(Stubs.digest("abc", 1))).isFalse();
    assertThat(state.save(run, pass(0), 1)).isEqualTo(Fate.UNWANTED);
    assertThatThrownBy(() -> submit(1, 0)).hasMessageContainingAll("expired", "--commit");
    assertThat(state.queries.verdict(young.run(), 0).verdict()).isEqualTo(pass(0));
  }

  @Test
  void aSubmitWhoseChunksWereVouchedForLongAgoIsNotAccepted() {
    IntStream.rangeClosed(0, Counters.VOUCHED_EPOCHS)
        .forEach(i -> state.apply(new Command.Tick(1, 100)));
    var stale =
        new Command.Submit(LedgerFixture.submission("abc", "abc", RunOptions.of(1, 0L, 0)), 0, 0);
    assertThatThrownBy(() -> state.apply(stale)).hasMessageContaining("checked again");
  }

  @Test
  void installingACheckpointGoesBackToExactlyThatState() throws IOException {
    RunStatus run = submit(2, 0);
    state.save(run, pass(0), 1);
    RunStatus then = now(run);
    state.ledger.checkpoint(folder.resolve("checkpoint"));
    state.save(run, pass(1), 1);
    state.ledger.install(folder.resolve("checkpoint"));
    assertThat(now(run)).isEqualTo(then);
    assertThat(state.ledger.appliedIndex()).isEqualTo(2);
  }
}
