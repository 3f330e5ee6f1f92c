package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.Scheduler;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which labels and pipelines belong together, also where some are from before an upgrade. */
class RevisionsTest {
  private LedgerFixture state;
  private long seed;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    state = new LedgerFixture(folder);
  }

  @AfterEach
  void close() {
    state.close();
  }

  private void raise() {
    state.apply(new Command.Raise(ClusterVersion.CURRENT));
  }

  private Command.Accept request(
      @Nullable String label, String jar, String spec, Submission.@Nullable Build build) {
    RunOptions options = new RunOptions(1, ++seed, 0, false, false, "main");
    Submission plain = LedgerFixture.submission("any", jar, options);
    var submission =
        new Submission(
            "risk", label, plain.harness(), spec, plain.jars(), options, 0, null, build, null);
    return new Command.Accept(
        new Command.Submit(submission, state.queries.counters().epoch(), 0), Command.SLICE_BYTES);
  }

  private String gate(@Nullable String commit, String size, String jar) {
    var build = new Submission.Build(Stubs.digest("spec", 0), 1, null).of(commit);
    return send(
        new Command.Share(request(commit == null ? null : commit + size, jar, size, build)));
  }

  private String send(Command command) {
    return requireNonNull(state.apply(command).run());
  }

  private String finish(String run, Verdict verdict) {
    state.save(state.status(run), verdict, 1);
    state.save(state.status(run), verdict, 2);
    return run;
  }

  @Test
  void anAtSignInACommitsOwnNameMakesNoSize() {
    raise();
    String first = gate("risk@1.4", "", "a");
    String second = gate("risk@1.5", "", "b");
    String small = gate("risk@1.5", "@pr", "b");
    assertThat(List.of(first, second, small))
        .map(run -> state.status(run).ended())
        .containsExactly(true, false, false);
    state.apply(new Command.Deploy(new Deployment.Request("risk", "risk@1.5", null), 0));
    assertThat(state.queries.deployment("risk").withoutSize(any -> true)).isEqualTo("risk@1.5");
  }

  @Test
  void theSizesOfAnUnlabelledBuildAreOneCommit() {
    raise();
    String wide = gate(null, "@wide", "a");
    gate(null, "@pr", "a");
    assertThat(state.status(wide).ended()).isFalse();
    gate(null, "@pr", "b");
    assertThat(state.status(wide).ended()).isTrue();
  }

  @Test
  void aCommitFromBeforeTheUpgradeKeepsItsPlaceOnTheBranch() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    send(new Command.Share(request("c1", "a", "", null)));
    raise();
    String newer = gate("c2", "", "b");
    send(new Command.Share(request("c1", "a", "", null)));
    assertThat(state.status(newer).ended()).isFalse();
  }

  @Test
  void aCommitThatComesWithAFinishedRunIsNewerThanTheOneBeforeIt() {
    raise();
    finish(state.submit("c2", RunOptions.of(1, 50L, 0)).run(), Stubs.pass(50));
    gate("c1", "", "a");
    seed = 49;
    send(new Command.Share(request("c2", "c2", "{}", null)));
    String longer = send(new Command.Share(request("c2", "c2", "{}", null)));
    gate("c1", "", "a");
    assertThat(state.status(longer).ended()).isFalse();
  }

  @Test
  void anUnlabelledBuildsSecondSizeHasThePlaceOfItsFirst() {
    raise();
    gate(null, "@pr", "a");
    String newer = gate(null, "@pr", "b");
    gate(null, "@wide", "a");
    assertThat(state.status(newer).ended()).isFalse();
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(newer);
  }

  @Test
  void anUnsharedCommitThatFailsAfterTheUpgradeFailsItsContent() {
    state.apply(new Command.Raise(ClusterVersion.of("0.6")));
    finish(send(request("c1", "a", "", null)), Stubs.pass(seed));
    raise();
    finish(
        send(new Command.Share(request("c1", "a", "", null))), Stubs.fail(seed, FindingKind.LOST));
    String relabelled =
        finish(send(new Command.Share(request("c2", "a", "", null))), Stubs.pass(seed));
    assertThat(state.status(relabelled).outcome()).isEqualTo(RunStatus.Result.FAIL);
  }

  @Test
  void aFailedSizeIsKeptAsLongAsARunThatItFails() {
    raise();
    finish(gate("c1", "@wide", "a"), Stubs.fail(seed, FindingKind.LOST));
    String small = gate("c1", "@pr", "a");
    state.apply(new Command.Tick(60, 100));
    finish(small, Stubs.pass(seed));
    state.apply(new Command.Tick(60, 100));
    assertThat(state.status(small).outcome()).isEqualTo(RunStatus.Result.FAIL);
  }

  @Test
  void aPipelinesMutantsChangeHandsWithIt() {
    raise();
    state.submitAs("risk", "c1", RunOptions.of(1, 0L, 0));
    state.apply(new Command.SetTeam(new Team.Request("risk", 1, List.of("risk-mutants"))));
    state.apply(new Command.SetTeam(new Team.Request("heir", 1, List.of("risk"))));
    assertThat(state.queries.teams().ownerOf("risk-mutants")).isEqualTo("heir");
  }

  /**
   * As an earlier release sends it. Jars with one first letter are equally long, as rebuilds are.
   */
  private String unsaid(String label, String jar) {
    return unsaid(label, jar, label);
  }

  private String unsaid(String label, String jar, String spec) {
    Command.Submit submit = request(label, jar, spec, null).submit();
    Jar own = submit.submission().jars().get(0);
    Submission sized =
        submit
            .submission()
            .withJars(
                List.of(
                    new Jar(
                        own.name(), own.contentSha256(), jar.charAt(0) - 'a' + 1, own.chunks())),
                0);
    return send(
        new Command.Share(
            new Command.Accept(new Command.Submit(sized, submit.epoch(), 0), Command.SLICE_BYTES)));
  }

  @Test
  void anEarlierReleasesLabelsAreSizesOnlyIfTheyLookSoAndHaveOneJar() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    String otherJar = unsaid("main@one", "a");
    raise();
    unsaid("main@two", "b");
    assertThat(state.status(otherJar).ended()).isTrue();

    String version = unsaid("risk@1.4.0", "b");
    unsaid("risk@1.5.0", "b");
    assertThat(state.status(version).ended()).isTrue();

    String size = unsaid("c1@nightly", "a");
    unsaid("c1@pr", "a, rebuilt");
    gate("c1", "@1.5", "a");
    assertThat(state.status(size).ended()).isFalse();
  }

  @Test
  void aLabelThatMayBeANameOrASizeHidesNoFailure() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    finish(unsaid("main@a", "a"), Stubs.pass(seed));
    finish(unsaid("topic@b", "a"), Stubs.pass(seed));
    String failed = finish(unsaid("main@c", "a"), Stubs.fail(seed, FindingKind.LOST));
    raise();
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(failed);

    failed = finish(unsaid("c1@nightly", "b"), Stubs.fail(seed, FindingKind.LOST));
    finish(unsaid("c1@pr", "b"), Stubs.pass(seed));
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(failed);
  }

  @Test
  void anEarlierReleasesSizesMayBeNumbers() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    String failed = finish(unsaid("c1@40000", "a"), Stubs.fail(seed, FindingKind.LOST));
    String small = finish(unsaid("c1@1000", "a"), Stubs.pass(seed));
    raise();
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(failed);

    var mark = new Command.Deploy(new Deployment.Request("risk", "c1", "once"), 0);
    state.apply(mark);
    state.apply(new Command.Tick(200, 100));
    assertThat(List.of(failed, small)).allMatch(run -> state.status(run).ended());

    gate("c2", "", "b");
    state.apply(new Command.Deploy(new Deployment.Request("risk", "c2", null), 0));
    state.apply(mark);
    assertThat(state.queries.deployment("risk").commit()).isEqualTo("c2");
  }

  @Test
  void anEarlierReleasesSizeMayBeALongerRebuild() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    String failed = finish(unsaid("c1@nightly", "a"), Stubs.fail(seed, FindingKind.LOST));
    finish(unsaid("c1@pr", "b"), Stubs.pass(seed));
    raise();
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(failed);
  }

  @Test
  void anEarlierReleasesLabelsAreNoSizesIfTheyAreVersionsOfOtherJarsOrHaveOneSpec() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    finish(unsaid("risk@1.4.0", "a"), Stubs.fail(seed, FindingKind.LOST));
    String mended = finish(unsaid("risk@1.5.0", "b"), Stubs.pass(seed));
    raise();
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(mended);
    assertThatThrownBy(
            () -> state.apply(new Command.Deploy(new Deployment.Request("risk", "risk", null), 0)))
        .hasMessageContaining("has not run on this cluster");

    finish(unsaid("main@one", "c", "{}"), Stubs.fail(seed, FindingKind.LOST));
    mended = finish(unsaid("main@two", "d", "{}"), Stubs.pass(seed));
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(mended);
  }

  @Test
  void anEarlierReleasesNumberedSizesAreSplitIfTheirJarsDifferInLength() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    finish(unsaid("c1@40000", "a"), Stubs.fail(seed, FindingKind.LOST));
    String small = finish(unsaid("c1@1000", "b"), Stubs.pass(seed));
    raise();
    assertThat(state.queries.pipelines().latest().get(0).run())
        .as("expected to fail: numbered-sizes-of-rebuilds-are-split")
        .isEqualTo(small);
  }

  @Test
  void anAlarmAtOneSizeKeepsTheOthersFromPassingForAsLongAsTheyAreKept() {
    raise();
    RunStatus wide = state.status(finish(gate("c1", "@wide", "a"), Stubs.pass(seed)));
    state.save(wide, Stubs.pass(seed, "other"), 3);
    String small = gate("c1", "@pr", "a");
    state.apply(new Command.Tick(60, 100));
    finish(small, Stubs.pass(seed));
    state.apply(new Command.Tick(60, 100));
    assertThat(state.status(small).outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
    assertThat(state.status(small).reason()).contains("Determinism alarm", wide.run());

    String mended = finish(gate("c2", "@pr", "b"), Stubs.pass(seed));
    assertThat(state.status(mended).outcome()).isEqualTo(RunStatus.Result.PASS);
  }

  @Test
  void anEarlierReleasesMarkHasOnlyASizeThatTheSpecHas() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    unsaid("v1@hotfix", "a");
    state.apply(new Command.Deploy(new Deployment.Request("risk", "v1@hotfix", null), 0));
    raise();
    assertThat(state.queries.deployment("risk").withoutSize("pr"::equals)).isEqualTo("v1@hotfix");
    assertThat(state.queries.deployment("risk").withoutSize("hotfix"::equals)).isEqualTo("v1");

    gate("v2", "@dropped", "b");
    state.apply(new Command.Deploy(new Deployment.Request("risk", "v2", null), 0));
    assertThat(state.queries.deployment("risk").withoutSize("pr"::equals)).isEqualTo("v2");
  }

  @Test
  void noOtherTeamTakesTheNameOfAPipelinesMutants() {
    raise();
    state.submitAs("risk", "c1", RunOptions.of(1, 0L, 0));
    assertThatThrownBy(() -> state.submitAs("risk-mutants", "c1", RunOptions.of(1, 0L, 0)))
        .hasMessageContaining("belongs to team 'risk'");
    state.submitAs("other-mutants", "c1", RunOptions.of(1, 0L, 0));
  }

  @Test
  void contentThatIsTriedAnewMeetsTheSeedsThatItCouldNotEnd() {
    raise();
    RunOptions anySeed = RunOptions.of(1, null, 0);
    Function<String, RunStatus> gate =
        label ->
            state.status(
                send(
                    new Command.Share(
                        new Command.Accept(
                            new Command.Submit(
                                LedgerFixture.submission(label, "exits", anySeed),
                                state.queries.counters().epoch(),
                                0),
                            Command.SLICE_BYTES))));
    RunStatus first = gate.apply("c1");
    state.save(
        first.commitId(),
        Verdict.inconclusive(first.firstSeed(), "It exits"),
        1,
        1,
        new Scheduler.Ruling(true, false, false));

    RunStatus anew = gate.apply("c2");
    assertThat(anew.commitId()).isNotEqualTo(first.commitId());
    assertThat(anew.firstSeed()).isEqualTo(first.firstSeed());
  }
}
