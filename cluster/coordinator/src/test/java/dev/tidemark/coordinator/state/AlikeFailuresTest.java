package dev.tidemark.coordinator.state;

import static dev.tidemark.coordinator.state.ReuseFixture.HOSTS;
import static dev.tidemark.coordinator.state.ReuseFixture.readsOf;
import static dev.tidemark.coordinator.state.ReuseFixture.trial;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.protocol.message.Obstacles;
import dev.tidemark.protocol.message.Provenance;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.message.VerdictPage;
import dev.tidemark.protocol.reuse.Questions;
import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Doubts, alarms and disagreements among the commits of a {@link ReuseFixture}. */
class AlikeFailuresTest {
  private static final RunOptions THREE = RunOptions.of(3, 0L, 0);
  private static final RunOptions SEED_FOUR = RunOptions.of(1, 4L, 0);
  private static final RunOptions OTHER_SEEDS = RunOptions.of(2, 20L, 0);

  private ReuseFixture cluster;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    cluster = new ReuseFixture(folder);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  private RunStatus worked(RunStatus run) {
    cluster.work();
    return cluster.now(run);
  }

  private RunStatus gated(String jar, RunOptions options) {
    return worked(cluster.submit(jar, options));
  }

  private RunStatus large(String jar, RunOptions options) {
    return cluster.submitAt("large", jar + "@large", jar, options, HOSTS);
  }

  private void cancel(RunStatus run) {
    cluster.state.apply(new Command.Stop(run.run(), RunStatus.State.CANCELLED, "Cancelled", 2_000));
  }

  private void distrust(String machine) {
    cluster.state.apply(new Command.ChangeTrust(Trust.Change.distrusting(machine), true, 0));
  }

  @Test
  void anUnconfirmedFailureAtAnotherSizeHoldsUpAlikeCommits_earlierAndLater_untilItIsDropped() {
    RunStatus earlier = gated("aXa", THREE);
    RunStatus nightly = large("aXb", SEED_FOUR);
    cluster.withhold(nightly.commitId(), trial("aXb", 4), "three");
    cancel(nightly);
    RunStatus later = gated("aXc", THREE);
    RunStatus doubted = cluster.now(earlier);

    assertThat(later.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(later.reason()).contains(nightly.run(), "submit aXb@large again");
    assertThat(doubted.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(doubted.revision()).isGreaterThan(earlier.revision());
    assertThat(gated("aaa", THREE).outcome()).isEqualTo(Result.PASS);

    distrust("three");

    assertThat(cluster.now(later).outcome()).isEqualTo(Result.PASS);
    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.PASS);
    assertThat(cluster.now(earlier).revision()).isGreaterThan(doubted.revision());
  }

  @Test
  void aDoubtThatIsConfirmedBecomesAFailure_thoughOtherTrialsHaveReadMoreMeanwhile() {
    RunStatus nightly = large("Xaa", RunOptions.of(2, 3L, 0));
    cluster.withhold(nightly.commitId(), trial("Xaa", 3), "three");
    cluster.save(nightly.commitId(), Stubs.pass(4), readsOf(4), "one");
    RunStatus alike = cluster.submit("Xba", OTHER_SEEDS);
    cluster.save(alike.commitId(), Stubs.pass(20), readsOf(20), "one");
    cluster.save(alike.commitId(), Stubs.pass(21), readsOf(21), "one");
    assertThat(cluster.now(alike).outcome()).isEqualTo(Result.INCONCLUSIVE);

    cluster.confirm(nightly.commitId(), trial("Xaa", 3), "two");

    assertThat(cluster.now(alike).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aFalseFailureThatReadLessDoesNotMakeTheTrueOneCountAgainstItsCure() {
    RunStatus run = cluster.submit("aXa", SEED_FOUR);
    Verdict real = trial("aXa", 4);
    Verdict phantom =
        new Verdict(
            4,
            real.outcome(),
            Stubs.digest("phantom", 0),
            real.outputSha256(),
            real.checks(),
            real.findings(),
            null,
            real.faults(),
            real.coverage());
    cluster.withhold(run.commitId(), phantom, readsOf(3), "sick");
    cluster.withhold(run.commitId(), real, "one");
    cluster.confirm(run.commitId(), real, "two");

    assertThat(gated("aaa", SEED_FOUR).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void alarmsThatMayBeLiftedDoNotCrowdOutAFailure() {
    worked(large("aXa", SEED_FOUR));
    for (char unread = 'a'; unread < 'g'; unread++) {
      long seed = 5L * unread;
      RunStatus other = gated("aa" + unread, RunOptions.of(1, seed, 0));
      cluster.save(other.commitId(), Stubs.pass(seed, "other"), readsOf(seed), "sick");
    }
    RunStatus alike = gated("aXb", OTHER_SEEDS);
    distrust("sick");

    assertThat(cluster.now(alike).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aNewCommitOfThatSizeDecidesTheSeedItself_thoughAnotherTrialWasCutShort() {
    RunStatus doubted = cluster.submit("aaa", RunOptions.of(2, 3L, 0));
    Verdict stopped = Verdict.inconclusive(3, new Ending(Ending.Kind.STOPPED, "It loops"));
    cluster.save(doubted.commitId(), stopped, null, "one");
    cluster.withhold(doubted.commitId(), trial("aXa", 4), "sick");
    cancel(doubted);

    RunStatus next = gated("aab", THREE);

    assertThat(next.extraSeeds()).containsExactly("4");
    assertThat(next.outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aFailureThatIsSavedWhileItsDoubtIsSpreadIsSpreadToo() {
    RunStatus alike = gated("aXa", THREE);
    RunStatus nightly = large("aXb", SEED_FOUR);
    cluster.withhold(nightly.commitId(), trial("aXb", 4), "three");
    Command payment =
        cluster
            .state
            .queries
            .toSettle(alike.commitId(), (one, other) -> Optional.of(Questions.NONE), 0)
            .orElseThrow();
    distrust("three");
    cluster.execute(nightly.commitId(), 4);
    cluster.state.apply(payment);

    assertThat(worked(alike).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void anAlarmSaysNothingOfWhatALaterFailureRead() {
    RunStatus earlier = gated("aXa", OTHER_SEEDS);
    RunStatus run = cluster.submit("aXb", RunOptions.of(2, 3L, 0));
    cluster.execute(run.commitId(), 3);
    cluster.save(run.commitId(), Stubs.pass(3, "other"), readsOf(3), "sick");
    distrust("sick");

    assertThat(worked(earlier).outcome()).isEqualTo(Result.FAIL);
    assertThat(gated("aab", RunOptions.of(2, 3L, 0)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aFailureCountsWhileOneOfItsTwoMachinesIsTrusted() {
    worked(large("aXa", SEED_FOUR));
    distrust("one");

    assertThat(gated("aXb", THREE).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aTrialThatFailsAndThenHangsHidesNoLaterFailure_andBlamesNoOtherCommit() {
    RunStatus run = cluster.submit("aXa", RunOptions.of(2, 3L, 0));
    cluster.execute(run.commitId(), 3);
    Verdict failed = trial("aXa", 4);
    Verdict hung =
        new Verdict(
            4,
            failed.outcome(),
            failed.traceSha256(),
            failed.outputSha256(),
            failed.checks(),
            failed.findings(),
            "It loops",
            failed.faults(),
            failed.coverage(),
            Ending.Kind.STOPPED);
    cluster.save(run.commitId(), hung, null, "one");
    assertThat(gated("aab", OTHER_SEEDS).outcome()).isEqualTo(Result.PASS);

    gated("aXa", RunOptions.of(1, 9L, 0));

    assertThat(gated("aXb", OTHER_SEEDS).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void noReuseIsNoWayPastAFailure() {
    gated("aXa", RunOptions.of(5, 0L, 0));
    RunStatus run = cluster.submitWithNoReuse("aXb", THREE.withExtraSeed(0));

    assertThat(cluster.work()).isEqualTo(3);
    assertThat(cluster.now(run).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aSeedThatIsExecutedBesideItsEchoIsComparedWithIt() {
    gated("aaa", THREE);
    RunStatus echo = cluster.submit("aab", THREE);
    RunStatus afresh = cluster.submitWithNoReuse("aab", THREE);
    cluster.save(afresh.commitId(), Stubs.pass(1, "other"), readsOf(1), "three");

    assertThat(worked(afresh).alarmCount()).isOne();
    assertThat(cluster.now(echo).reason()).contains("Determinism alarm: seed 1");
    assertThat(cluster.now(echo).revision()).isGreaterThan(echo.revision());
    assertThat(cluster.state.queries.verdict(afresh.run(), 1).verdict()).isEqualTo(trial("aab", 1));
  }

  @Test
  void soIsOneOfARunThatJoinsACommitAtWork() {
    gated("aaa", THREE);
    cluster.submit("aab", THREE);
    String commit = cluster.submit("aab", OTHER_SEEDS).commitId();
    cluster.execute(commit, 20);
    RunStatus joined = cluster.submit("aab", RunOptions.of(4, 0L, 0));
    cluster.save(commit, Stubs.pass(1, "other"), readsOf(1), "three");

    assertThat(worked(joined).alarmCount()).isOne();
  }

  @Test
  void anEchoDoesNotPassWhileAFailureOfItsOwnCommitWaits() {
    gated("aaa", THREE);
    RunStatus echo = cluster.submit("aab", THREE);
    RunStatus afresh = cluster.submitWithNoReuse("aab", THREE);
    cluster.withhold(afresh.commitId(), trial("Xab", 1), "three");

    assertThat(cluster.now(echo).outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(cluster.now(echo).revision()).isGreaterThan(echo.revision());
  }

  @Test
  void aCommitThatDiffersRunsTheFailedSeed_untilOneHasPassedItAtItsSize() {
    worked(large("aXa", SEED_FOUR));

    RunStatus nearby = gated("bXa", THREE);
    assertThat(nearby.extraSeeds()).containsExactly("4");
    assertThat(nearby.outcome()).isEqualTo(Result.FAIL);

    assertThat(worked(large("baa", THREE)).extraSeeds()).containsExactly("4");
    assertThat(gated("caa", THREE).extraSeeds()).containsExactly("4");
    assertThat(gated("daa", THREE).extraSeeds()).isEmpty();
  }

  @Test
  void aFailureWhoseReadsAreNotKnownIsRunAgain() {
    RunStatus run = cluster.submit("aXa", SEED_FOUR);
    cluster.save(run.commitId(), trial("aXa", 4), null, "one");
    cancel(run);

    assertThat(gated("aXb", THREE).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aCommitWhoseJarsCannotBeComparedJustNowWaits() {
    RunStatus earlier = gated("aXa", THREE);
    worked(large("aXb", SEED_FOUR));
    cluster.lacksJars = true;

    assertThatThrownBy(() -> cluster.now(earlier)).hasMessageContaining("has the chunk");
    assertThat(cluster.state.status(earlier.run()).outcome()).isEqualTo(Result.INCONCLUSIVE);

    cluster.lacksJars = false;
    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aFailureCountsAfterAnyNumberOfRuns() {
    worked(large("aXa", SEED_FOUR));
    for (char other = 'b'; other < 'b' + 120; other++) {
      cancel(cluster.submit("c" + (int) other, other + "aa", THREE, HOSTS));
    }

    RunStatus reverted = cluster.submit("aXb", THREE.withExtraSeed(0));

    assertThat(worked(reverted).reason()).contains("a trial of a build that is the same");
  }

  @Test
  void onlyThoseKindsOfARunsFailuresCountWhoseTrialsReadNothingThatDiffers() {
    RunStatus run = cluster.submit("XXa", RunOptions.of(2, 3L, 0));
    cluster.execute(run.commitId(), 3);
    cluster.save(run.commitId(), Stubs.fail(4, FindingKind.LOST), readsOf(4), "one");
    cancel(run);

    RunStatus halfMended = cluster.submit("Xab", OTHER_SEEDS);
    cancel(halfMended);

    assertThat(cluster.now(halfMended).obstacles().failedRuns())
        .singleElement()
        .satisfies(
            failed ->
                assertThat(failed.signs())
                    .extracting(Obstacles.Sign::finding)
                    .containsExactly("duplicate"));
  }

  @Test
  void anAnswerIsReadAtOneMoment_thoughAFailureIsConfirmedMeanwhile() {
    RunStatus gate = gated("aXa", THREE);
    cluster.submit("aXa", SEED_FOUR);
    cluster.withhold(gate.commitId(), trial("aXa", 4), "one");

    var answer =
        cluster.state.queries.atOnce(
            state -> {
              cluster.confirm(gate.commitId(), trial("aXa", 4), "two");
              return state.status(gate.run(), any -> Optional.empty());
            });

    assertThat(answer.value().outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(cluster.now(gate).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aPageOfFailuresOnlyCountsThePassesOfDrawnSeeds() {
    RunStatus run = gated("aXa", RunOptions.of(10, 0L, 0).withExtraSeed(20));

    VerdictPage page = cluster.state.queries.failures(run.run(), 0);

    assertThat(page.verdicts())
        .extracting(each -> each.verdict().seed())
        .containsExactly(20L, 4L, 9L);
    assertThat(Obstacles.Sign.of(page.verdicts().get(1).verdict()))
        .isEqualTo(Obstacles.Sign.of(trial("aXa", 4)));
    assertThat(page.leftOut()).isEqualTo(new VerdictPage.LeftOut(8, 0));
  }

  private static Reads reads(String... entries) {
    return new Reads(HOSTS, Questions.of(List.of(entries)));
  }

  @Test
  void aSecondBugOfOneKindCounts_thoughItsFailureWasSavedOnOneWord() {
    RunStatus earlier = gated("aab", THREE);
    RunStatus nightly = large("aXb", RunOptions.of(2, 4L, 0));
    cluster.execute(nightly.commitId(), 4);
    cluster.save(nightly.commitId(), trial("Xaa", 5), reads("entry-0", "entry-2"), "one");
    cluster.save(nightly.commitId(), trial("Xaa", 5), reads("entry-0", "entry-2"), "two");

    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.FAIL);
    assertThat(cluster.submit("baa", THREE).extraSeeds()).containsExactly("4", "5");
  }

  @Test
  void aPassOnAnotherBranchLeavesTheFailedSeedAskedFor() {
    gated("aXa", SEED_FOUR.from(new Provenance("fix", true, null, null)));
    gated("baa", THREE.from(new Provenance("main", false, null, null)));

    assertThat(gated("bXa", THREE).outcome()).isEqualTo(Result.FAIL);
  }

  /** Seed 4 fails with a witness, and then seed 5 on one machine's word, having read less. */
  private RunStatus nightlyWithASecondFailure(String machine) {
    RunStatus nightly = large("aXb", RunOptions.of(2, 4L, 0));
    cluster.execute(nightly.commitId(), 4);
    cluster.save(nightly.commitId(), trial("Xaa", 5), readsOf(5), machine);
    return nightly;
  }

  @Test
  void aSecondBugOfOneKindThatReadLessGetsAWitness_andReachesAnEarlierCommit() {
    RunStatus earlier = gated("aab", THREE);
    RunStatus nightly = nightlyWithASecondFailure("one");
    RunStatus held = cluster.now(earlier);
    assertThat(held.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(cluster.seedsLeft(cluster.state.queries.run(nightly.run()))).containsExactly(5L);

    cluster.save(nightly.commitId(), trial("Xaa", 5), reads("entry-0", "entry-1"), "two");

    assertThat(cluster.now(nightly).ended()).isTrue();
    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.FAIL);
    assertThat(cluster.now(earlier).revision()).isGreaterThan(held.revision());
  }

  @Test
  void theNextRunGetsThatWitnessAfterACancel() {
    RunStatus earlier = gated("aab", THREE);
    RunStatus nightly = nightlyWithASecondFailure("one");
    cluster.state.apply(
        new Command.Stop(nightly.run(), RunStatus.State.CANCELLED, "Cancelled", 2_000));
    assertThat(cluster.now(earlier).reason()).contains("waits for a witness");

    RunStatus again = large("aXb", THREE);

    assertThat(cluster.seedsLeft(cluster.state.queries.run(again.run()))).contains(5L);
    cluster.save(nightly.commitId(), trial("Xaa", 5), readsOf(5), "two");
    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aSickMachinesSecondFailureFailsNoOtherCommit() {
    RunStatus earlier = gated("aab", THREE);
    RunStatus nightly = nightlyWithASecondFailure("sick");

    cluster.execute(nightly.commitId(), 5);
    assertThat(cluster.now(earlier).reason()).contains("Determinism alarm");

    cluster.state.apply(new Command.ChangeTrust(Trust.Change.distrusting("sick"), true, 0));
    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aFailureThatReachesNoFurtherCommitNeedsNoWitness() {
    RunStatus nightly = large("Xab", RunOptions.of(2, 3L, 0));
    cluster.execute(nightly.commitId(), 3);

    cluster.save(nightly.commitId(), trial("Xab", 4), readsOf(4), "one");

    assertThat(cluster.now(nightly).ended()).isTrue();
  }

  @Test
  void aSecondBugCountsThoughTheFirstHasManyRows() {
    RunStatus earlier = gated("aab", THREE);
    RunStatus nightly = large("aXb", RunOptions.of(7, 10L, 0));
    for (long seed = 10; seed <= 16; seed++) {
      Reads read = reads(seed == 16 ? "entry-0" : "entry-1", "of-" + seed);
      cluster.save(nightly.commitId(), trial("Xaa", seed), read, "one");
      cluster.save(nightly.commitId(), trial("Xaa", seed), read, "two");
    }

    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aFailureThatACancelLeftUnconfirmedIsADoubtAtAnotherSize_thoughItsLikeIsSaved() {
    RunStatus gate = gated("Xaa", THREE);
    RunStatus nightly = large("Xaa", THREE);
    cluster.execute(nightly.commitId(), 0);
    cluster.withhold(nightly.commitId(), trial("Xaa", 1), "one");
    cluster.state.apply(
        new Command.Stop(nightly.run(), RunStatus.State.CANCELLED, "Cancelled", 2_000));

    assertThat(cluster.now(gate).obstacles().doubt())
        .as("expected to fail: cancelled-failure-bars-known")
        .contains("waits for a witness");

    large("Xaa", RunOptions.of(1, 0L, 0));
    assertThat(cluster.work()).isOne();
    assertThat(cluster.now(gate).obstacles().doubt()).isNull();
  }

  /** As when the commit has its confirmed failure from a lender. */
  @Test
  void evenACommitsFirstFailureFailsNoOtherOnOneMachinesWord() {
    RunStatus earlier = gated("aab", THREE);
    RunStatus nightly = large("aXb", THREE);

    cluster.save(nightly.commitId(), trial("Xaa", 1), readsOf(1), "sick");

    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.INCONCLUSIVE);
  }

  @Test
  void aMachineThatRechecksItselfIsNoWitness_soTheNextRunAsksAgain() {
    RunStatus earlier = gated("aab", THREE);
    RunStatus nightly = nightlyWithASecondFailure("one");
    var alone = new Ruling.Save(false, true, false);
    cluster.state.save(nightly.commitId(), trial("Xaa", 5), "one".hashCode(), 77, alone);
    assertThat(cluster.now(nightly).ended()).isTrue();
    assertThat(cluster.now(earlier).reason()).contains("waits for a witness");

    RunStatus again = large("aXb", RunOptions.of(2, 4L, 0));
    assertThat(again.ended()).isFalse();
    cluster.save(nightly.commitId(), trial("Xaa", 5), readsOf(5), "two");

    assertThat(cluster.now(again).ended()).isTrue();
    assertThat(cluster.now(earlier).outcome()).isEqualTo(Result.FAIL);
  }
}
