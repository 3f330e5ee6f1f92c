package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.confirmation.Word;
import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.Trust;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private Command.Accept request(@Nullable String label, String jar, String spec) {
    return accept(submission(jar, spec).withLabel(label == null ? null : new Label(label, null)));
  }

  private Submission submission(String jar, String spec) {
    RunOptions options = new RunOptions(1, ++seed, 0, false, false, "main");
    List<Jar> jars = LedgerFixture.submission("any", jar, options).jars();
    return new Submission("risk", null, ClusterVersion.CURRENT + ".0+1", spec, jars, options, 0);
  }

  private Command.Accept accept(Submission submission) {
    return new Command.Accept(
        new Command.Submit(submission, state.queries.counters().epoch(), 0), Command.SLICE_BYTES);
  }

  private String gate(@Nullable String commit, @Nullable String size, String jar) {
    Submission sized =
        submission(jar, String.valueOf(size))
            .withLabel(commit == null ? null : new Label(commit, size))
            .withBuild(new Submission.Build(Stubs.digest("spec", 0), 1, null));
    return send(new Command.Share(accept(sized)));
  }

  private Deployment deploy(String name) {
    state.apply(new Command.Deploy(new Deployment.Request("risk", name, null), 0));
    return state.queries.deployment("risk");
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
    String first = gate("risk@1.4", null, "a");
    String second = gate("risk@1.5", null, "b");
    String small = gate("risk@1.5", "pr", "b");
    assertThat(List.of(first, second, small))
        .map(run -> state.status(run).ended())
        .containsExactly(true, false, false);
    assertThat(deploy("risk@1.5").sizes()).containsOnlyKeys("risk@1.5", "risk@1.5@pr");
  }

  @Test
  void anUnconfirmedFailureBarsAPassAtEverySize() {
    raise();
    RunStatus wide = state.status(gate("c1", "wide", "a"));
    Word failure = Word.of("sick", 1, false, Stubs.fail(seed, FindingKind.LOST), null);
    var note = new Findings.Note(new TrialId(wide.commitId(), seed), Findings.Entry.of(failure));
    RunStatus passed = state.status(finish(gate("c1", "pr", "a"), Stubs.pass(seed)));
    assertThat(passed.outcome()).isEqualTo(RunStatus.Result.PASS);

    state.apply(
        new Command.Testify(
            new Command.Save(List.of(), List.of(), List.of(), List.of(), 0), List.of(note)));
    RunStatus barred = state.status(passed.run());
    assertThat(barred.outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
    assertThat(barred.reason()).contains(wide.run(), "waits for a witness");
    assertThat(barred.revision()).isGreaterThan(passed.revision());

    state.apply(new Command.ChangeTrust(Trust.Change.distrusting("sick"), false, 0));
    assertThat(state.status(passed.run()).outcome()).isEqualTo(RunStatus.Result.PASS);
    assertThat(state.status(passed.run()).revision()).isGreaterThan(barred.revision());
  }

  @Test
  void theSizesOfAnUnlabelledBuildAreOneCommit() {
    raise();
    String wide = gate(null, "wide", "a");
    gate(null, "pr", "a");
    assertThat(state.status(wide).ended()).isFalse();
    gate(null, "pr", "b");
    assertThat(state.status(wide).ended()).isTrue();
  }

  @Test
  void aCommitFromBeforeTheUpgradeKeepsItsPlaceOnTheBranch() {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    send(new Command.Share(request("c1", "a", "")));
    raise();
    String newer = gate("c2", null, "b");
    send(new Command.Share(request("c1", "a", "")));
    assertThat(state.status(newer).ended()).isFalse();
  }

  @Test
  void aCommitThatComesWithAFinishedRunIsNewerThanTheOneBeforeIt() {
    raise();
    Submission first = submission("c2", "{}").withLabel(new Label("c2", null));
    finish(state.submit(first.withOptions(RunOptions.of(1, 50L, 0))).run(), Stubs.pass(50));
    gate("c1", null, "a");
    seed = 49;
    send(new Command.Share(request("c2", "c2", "{}")));
    String longer = send(new Command.Share(request("c2", "c2", "{}")));
    gate("c1", null, "a");
    assertThat(state.status(longer).ended()).isFalse();
  }

  @Test
  void anUnlabelledBuildsSecondSizeHasThePlaceOfItsFirst() {
    raise();
    gate(null, "pr", "a");
    String newer = gate(null, "pr", "b");
    gate(null, "wide", "a");
    assertThat(state.status(newer).ended()).isFalse();
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(newer);
  }

  @Test
  void anUnsharedCommitThatFailsAfterTheUpgradeFailsItsContent() {
    state.apply(new Command.Raise(ClusterVersion.of("0.6")));
    finish(send(request("c1", "a", "")), Stubs.pass(seed));
    raise();
    finish(send(new Command.Share(request("c1", "a", ""))), Stubs.fail(seed, FindingKind.LOST));
    String relabelled = finish(send(new Command.Share(request("c2", "a", ""))), Stubs.pass(seed));
    assertThat(state.status(relabelled).outcome()).isEqualTo(RunStatus.Result.FAIL);
  }

  @Test
  void aFailedSizeIsKeptAsLongAsARunThatItFails() {
    raise();
    finish(gate("c1", "wide", "a"), Stubs.fail(seed, FindingKind.LOST));
    String small = gate("c1", "pr", "a");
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

  /** As 0.7.0 sent it, with its size in its text. */
  private String whole(String label, String jar) {
    return send(new Command.Share(request(label, jar, label)));
  }

  @ParameterizedTest
  @CsvSource({"app@1.0, app@1.1", "c1@40000, c1@1000", "c1@nightly, c1@pr"})
  void aLabelThatCameWithNoSizeIsOneWholeName(String older, String newer) {
    state.apply(new Command.Raise(ClusterVersion.of("0.7")));
    String failed = finish(whole(older, "a"), Stubs.fail(seed, FindingKind.LOST));
    String passed = finish(whole(newer, "b"), Stubs.pass(seed));
    raise();

    assertThat(state.status(failed).outcome()).isEqualTo(RunStatus.Result.FAIL);
    assertThat(state.queries.pipelines().latest().get(0).run()).isEqualTo(passed);
    assertThatThrownBy(() -> deploy(older.substring(0, older.indexOf('@'))))
        .hasMessageContaining("has not run on this cluster");
    assertThat(deploy(newer).sizes()).containsOnlyKeys(newer);
  }

  @Test
  void aLabelThatAMarkKeptByAGuessExpiresAfterTheUpgrade() {
    state.apply(new Command.Raise(ClusterVersion.of("0.8")));
    String marked = finish(whole("c1@nightly", "a"), Stubs.pass(seed));
    String guessed = finish(whole("c1@pr", "a"), Stubs.pass(seed));
    deploy("c1");
    state.apply(new Command.Tick(200, 100));
    raise();

    state.apply(new Command.Tick(99, 100));
    assertThat(state.status(guessed).ended()).isTrue();
    state.apply(new Command.Tick(1, 100));
    assertThatThrownBy(() -> state.status(guessed)).hasMessageContaining("expired");
    assertThat(state.status(marked).ended()).isTrue();
  }

  @Test
  void aClientOfTheLastReleaseStillSaysWhereItsSizeBegins() {
    raise();
    var build = new Submission.Build(Stubs.digest("spec", 0), 1, null, "app@1.0", null);
    Submission older = submission("a", "pr").withLabel(new Label("app@1.0@pr", null));
    send(new Command.Share(accept(older.withBuild(build))));
    gate("app@1.0", "1000", "a");

    assertThat(deploy("app@1.0").sizes()).containsOnlyKeys("app@1.0@1000", "app@1.0@pr");
  }

  @Test
  void anAlarmAtOneSizeKeepsTheOthersFromPassingForAsLongAsTheyAreKept() {
    raise();
    RunStatus wide = state.status(finish(gate("c1", "wide", "a"), Stubs.pass(seed)));
    state.save(wide, Stubs.pass(seed, "other"), 3);
    String small = gate("c1", "pr", "a");
    state.apply(new Command.Tick(60, 100));
    finish(small, Stubs.pass(seed));
    state.apply(new Command.Tick(60, 100));
    assertThat(state.status(small).outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
    assertThat(state.status(small).reason()).contains("Determinism alarm", wide.run());

    String mended = finish(gate("c2", "pr", "b"), Stubs.pass(seed));
    assertThat(state.status(mended).outcome()).isEqualTo(RunStatus.Result.PASS);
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
        new Ruling.Save(true, false, false));

    RunStatus anew = gate.apply("c2");
    assertThat(anew.commitId()).isNotEqualTo(first.commitId());
    assertThat(anew.firstSeed()).isEqualTo(first.firstSeed());
  }
}
