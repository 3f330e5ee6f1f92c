package dev.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.Receipt.Fate;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.RunStatus.State;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Labels with equal content. */
class SharingTest {
  private static final RunOptions ONE = RunOptions.of(1, null, 0);
  private static final RunOptions TWO = RunOptions.of(2, 0L, 0);
  private static final long RETENTION = 100;

  private LedgerFixture state;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    state = new LedgerFixture(folder);
    state.apply(new Command.Raise(ClusterVersion.CURRENT));
  }

  @AfterEach
  void close() {
    state.close();
  }

  private RunStatus submit(Submission submission) {
    return state.share(submission);
  }

  private RunStatus submit(String label, RunOptions options) {
    return submit(LedgerFixture.submission(label, "same", options));
  }

  private RunStatus passed(String label) {
    RunStatus run = submit(label, ONE);
    assertThat(state.save(run, Stubs.pass(run.firstSeed()), 1)).isEqualTo(Fate.SAVED);
    return now(run);
  }

  private RunStatus now(RunStatus run) {
    return state.status(run.run());
  }

  private void stop(RunStatus run, State how) {
    state.apply(new Command.Stop(run.run(), how, "Stopped", 0));
  }

  private void age(long millis) {
    state.apply(new Command.Tick(millis, RETENTION));
  }

  private static Verdict failure(long seed) {
    return Stubs.fail(seed, FindingKind.DUPLICATE);
  }

  @Test
  void anyNumberOfNewLabelsGetTheVerdictAtOnceAndLoseItTogether() {
    RunStatus first = passed("first");
    RunStatus last = first;
    for (int i = 0; i < 1_100; i++) {
      last = submit("label-" + i, ONE);
      assertThat(last.outcome()).isEqualTo(Result.PASS);
    }
    assertThat(first.sharedWith()).isNull();
    assertThat(last.sharedWith()).isEqualTo("first");
    assertThat(last.commit()).isEqualTo("label-1099");
    assertThat(last.reused()).isEqualTo(1);
    assertThat(state.queries.verdicts(last.run(), 0))
        .isEqualTo(state.queries.verdicts(first.run(), 0));
    assertThat(submit("label-1099", ONE).run()).isEqualTo(last.run());
    assertThat(state.queries.activeRuns()).isEmpty();
    submit("first", TWO);
    assertThat(state.queries.pipelines().latest())
        .extracting(RunPage.Summary::run)
        .containsExactly(last.run());

    state.save(first, failure(first.firstSeed()), 2);
    assertThat(now(last).outcome()).isEqualTo(Result.FAIL);
    assertThat(now(last).revision()).isGreaterThan(last.revision());
  }

  @Test
  void aFailureUnderOtherSeedsFailsEveryLabel() {
    RunStatus first = passed("first");
    state.save(submit("nightly", TWO), failure(1), 1);

    assertThat(now(first).outcome()).isEqualTo(Result.FAIL);
    assertThat(submit("next", ONE).outcome()).isEqualTo(Result.FAIL);
  }

  @Test
  void aFailureThatComesAfterItsContentWasTriedAnewFailsEveryLabel() {
    RunStatus first = submit("first", TWO);
    state.save(
        first.commitId(),
        Verdict.inconclusive(0, "No heap"),
        1,
        1,
        new Ruling.Save(true, false, false));
    age(RETENTION - 1);
    RunStatus anew = passed("anew");
    assertThat(anew.commitId()).isNotEqualTo(first.commitId());
    assertThat(anew.outcome()).isEqualTo(Result.PASS);

    state.save(first, failure(1), 1);
    stop(first, State.CANCELLED);
    age(RETENTION - 1);

    assertThat(now(anew).outcome()).isEqualTo(Result.FAIL);
    state.apply(new Command.Deploy(new Deployment.Request("risk", "anew", null), 0));
    age(2 * RETENTION);
    assertThat(now(anew).outcome()).as("while it is deployed").isEqualTo(Result.FAIL);
    assertThat(submit("later", TWO).failed()).isOne();
  }

  @Test
  void aSharingLabelsRepeatedSubmitGetsItsRunAndSupersedesNothing() {
    RunOptions branch = new RunOptions(2, 0L, 0, false, false, "main");
    submit("first", TWO);
    Submission same = LedgerFixture.submission("old", "same", branch);
    Submission repeated =
        new Submission(
            "risk", "old", same.harness(), same.spec(), same.jars(), branch, 0, "its-id");
    RunStatus old = submit(repeated);
    RunStatus newer = submit(LedgerFixture.submission("newer", "other", branch));

    assertThat(submit(repeated).run()).isEqualTo(old.run());
    assertThat(now(newer).state()).isEqualTo(State.RUNNING);
  }

  @Test
  void anyDifferenceSharesNothingAndASharingLabelStaysBound() {
    RunStatus first = passed("first");
    Submission same = LedgerFixture.submission("same", "same", ONE);
    for (Submission other :
        List.of(
            LedgerFixture.submission("jar", "other", ONE),
            new Submission("risk", "harness", "newer", "{}", same.jars(), ONE, 0),
            new Submission("risk", "spec", same.harness(), "{\"a\":1}", same.jars(), ONE, 0),
            new Submission("other", "pipeline", same.harness(), "{}", same.jars(), ONE, 0))) {
      assertThat(submit(other).commitId()).as(other.label()).isNotEqualTo(first.commitId());
    }
    assertThat(submit(same).commitId()).isEqualTo(first.commitId());
    assertThatThrownBy(() -> submit(LedgerFixture.submission("same", "other", ONE)))
        .hasMessageContaining(
            "Commit 'same' of pipeline 'risk' was first submitted with other jars");
  }

  @Test
  void aLabelGoesOnWhenTheOneThatItSharesWithIsCancelledOrSuperseded() {
    RunOptions branch = new RunOptions(2, 0L, 0, false, false, "main");
    RunStatus first = submit("first", TWO);
    RunStatus second = submit("second", branch);
    state.save(first, Stubs.pass(0), 1);
    stop(first, State.CANCELLED);
    assertThat(now(second).state()).isEqualTo(State.RUNNING);

    RunStatus third = submit("third", branch);
    state.save(first, Stubs.pass(1), 1);
    assertThat(now(second).reason()).contains("Superseded by commit 'third'");
    assertThat(now(third).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void verdictsStayUntilTheLastLabelExpires() {
    RunStatus first = passed("first");
    age(RETENTION - 1);
    RunStatus second = submit("second", ONE);
    age(RETENTION - 1);
    assertThat(state.queries.verdicts(second.run(), 0).verdicts()).hasSize(1);
    assertThat(state.queries.usesChunk(Stubs.digest("same", 1))).isTrue();

    age(1);
    assertThat(state.queries.usesChunk(Stubs.digest("same", 1))).isFalse();
    assertThatThrownBy(() -> now(second)).hasMessageContaining("expired");
    RunStatus third = passed("third");
    assertThat(third.commitId()).isNotEqualTo(first.commitId());
    assertThatThrownBy(() -> submit("second", ONE)).hasMessageContaining("has expired");
  }

  @Test
  void theDeployedLabelIsTheMarkedOneAndKeepsWhatItShares() {
    passed("first");
    RunStatus second = submit("second", ONE);
    for (String label : List.of("first", "second")) {
      state.apply(new Command.Deploy(new Deployment.Request("risk", label, null), 0));
    }
    age(2 * RETENTION);

    assertThat(state.queries.runs("risk", null, 9).runs())
        .filteredOn(RunPage.Summary::deployed)
        .extracting(RunPage.Summary::run)
        .containsExactly(second.run());
  }

  @Test
  void aCommitThatRanOnlyAtSomeSizeCanBeDeployed() {
    submit(LedgerFixture.submission("abc1", "same", ONE).withLabel(new Label("abc1", "pr")));
    assertThatThrownBy(
            () -> state.apply(new Command.Deploy(new Deployment.Request("risk", "abc", null), 0)))
        .hasMessageContaining("has not run");

    state.apply(new Command.Deploy(new Deployment.Request("risk", "abc1", null), 0));
    assertThat(state.queries.deployment("risk").commit()).isEqualTo("abc1@pr");
  }

  @Test
  void aRefusedLabelThatTookOtherContentGetsNoVerdictOfTheOld() {
    RunStatus first = submit("first", TWO);
    RunStatus second = submit("second", TWO);
    stop(first, State.REFUSED);
    stop(second, State.REFUSED);
    submit(LedgerFixture.submission("second", "mended", TWO));

    assertThat(state.save(submit("first", TWO), Stubs.pass(0), 1)).isEqualTo(Fate.SAVED);
    assertThat(now(second).saved()).isZero();
  }

  @Test
  void aNewLabelTriesAgainAfterALackOfHeapUnlessASeedHasFailed() {
    Verdict lack = Verdict.inconclusive(0, new Ending(Ending.Kind.EXHAUSTED, "Out of heap"));
    var confirmed = new Ruling.Save(true, false, false);
    state.save(submit("first", TWO).commitId(), lack, 1, 1, confirmed);
    RunStatus second = submit("second", TWO);
    assertThat(second.saved()).isZero();

    state.save(second.commitId(), lack, 1, 1, confirmed);
    state.save(second, failure(1), 1);
    assertThat(submit("third", TWO).failed()).isEqualTo(1);
  }

  @Test
  void aLabelWhoseOwnRunsWereRefusedTakesMendedContentAndStillKnowsARepeat() {
    stop(submit("first", TWO), State.CANCELLED);
    Submission plain = LedgerFixture.submission("second", "same", TWO);
    var broken =
        new Submission("risk", "second", plain.harness(), "{}", plain.jars(), TWO, 0, "its-id");
    RunStatus refused = submit(broken);
    stop(refused, State.REFUSED);

    assertThat(submit(LedgerFixture.submission("second", "mended", TWO)).ended()).isFalse();
    assertThat(submit(broken).run()).isEqualTo(refused.run());
  }

  @Test
  void contentThatHasFailedNeverRunsOutOfRuns() {
    state.apply(new Command.Configure(new Settings(16, 4, 4, 50, 100, 5, 10, 60, 16_000, 100)));
    state.save(submit("first", TWO), failure(1), 1);

    for (long seed = 2; seed < 12; seed++) {
      RunStatus run = submit("label-" + seed, RunOptions.of(1, seed, 0));
      state.save(run, Stubs.pass(seed), 1);
      assertThat(now(run).outcome()).isEqualTo(Result.FAIL);
    }
  }

  @Test
  void aFailureFromBeforeLabelsSharedFailsANewLabel(@TempDir Path older) throws IOException {
    state.close();
    state = new LedgerFixture(older);
    state.save(state.submit(LedgerFixture.submission("old", "same", TWO)), failure(1), 1);
    state.apply(new Command.Raise(ClusterVersion.CURRENT));

    assertThat(passed("new").outcome()).isEqualTo(Result.FAIL);
  }
}
