package dev.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.Trust;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a distrust does to the passes of a {@link ReuseFixture}. */
class DistrustTest {
  private static final RunOptions THREE = RunOptions.of(3, 0L, 0);

  private ReuseFixture cluster;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    cluster = new ReuseFixture(folder);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  private void pass(RunStatus run, long seed, String machine) {
    cluster.save(
        run.commitId(), ReuseFixture.trial("aaa", seed), ReuseFixture.readsOf(seed), machine);
  }

  private void distrust(String machine) {
    boolean isKnown = cluster.state.queries.mayHaveAResultFrom(machine);
    cluster.state.apply(new Command.ChangeTrust(Trust.Change.distrusting(machine), isKnown, 0));
  }

  @Test
  void aRunThatAMachineMadeGreenWaitsForThoseSeeds_thoughTheMachineIsOff() {
    RunStatus run = cluster.submit("aaa", THREE);
    pass(run, 0, "sick");
    pass(run, 0, "one");
    pass(run, 1, "sick");
    pass(run, 2, "one");
    RunStatus echo = cluster.submit("aab", THREE);
    assertThat(echo.outcome()).isEqualTo(Result.PASS);

    distrust("sick");

    assertThat(cluster.state.status(run.run()).outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(cluster.now(echo).reason()).contains("leaves 1 of its passes", "Submit aab again");
    RunStatus again = cluster.submit("aaa", THREE);
    assertThat(cluster.work()).isOne();
    assertThat(List.of(run, echo, again))
        .allMatch(each -> cluster.now(each).outcome() == Result.PASS);
  }

  @Test
  void aRunThatGoesOnTakesThoseSeedsUpBeforeItEnds() {
    RunStatus run = cluster.submit("aaa", THREE);
    pass(run, 0, "sick");
    distrust("sick");
    pass(run, 1, "one");
    pass(run, 2, "one");
    assertThat(cluster.now(run).ended()).isFalse();

    assertThat(cluster.work()).isOne();
    assertThat(cluster.now(run).outcome()).isEqualTo(Result.PASS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "second"})
  void aJobThatDoesNotReplayRaisesItsAlarmAgain(String distrusted) {
    RunOptions one = RunOptions.of(1, 0L, 1);
    RunStatus run = cluster.submit("aaa", one);
    Consumer<String> execute =
        machine ->
            cluster.save(run.commitId(), Stubs.pass(0, machine), ReuseFixture.readsOf(0), machine);
    execute.accept("first");
    execute.accept("second");

    distrust(distrusted);

    assertThat(cluster.now(run).outcome()).isEqualTo(Result.INCONCLUSIVE);
    RunStatus again = cluster.submit("aaa", one);
    assertThat(again.ended()).isFalse();
    execute.accept("third");
    assertThat(cluster.now(again).reason()).contains("Determinism alarm");
  }

  @Test
  void twoTrustedMachinesThatDisagreeRaiseAnAlarm_thoughOneRepeatsTheDistrustedOne() {
    RunOptions one = RunOptions.of(1, 0L, 0);
    RunStatus run = cluster.submit("aaa", one);
    pass(run, 0, "sick");
    distrust("sick");
    RunStatus again = cluster.submit("aaa", one);
    cluster.now(run);

    cluster.save(run.commitId(), Stubs.pass(0, "other"), ReuseFixture.readsOf(0), "second");
    pass(run, 0, "third");

    assertThat(cluster.now(again).outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(cluster.now(again).reason()).contains("Determinism alarm");
    distrust("second");
    assertThat(cluster.now(again).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aRunThatLacksNoWordAnswersItsSubmit_thoughNobodyHasLookedYet() {
    RunStatus run = cluster.submit("aaa", THREE);
    pass(run, 0, "sick");
    pass(run, 0, "one");
    cluster.work();

    distrust("sick");

    RunStatus again = cluster.submit("aaa", THREE);
    assertThat(again.run()).isEqualTo(run.run());
    assertThat(again.outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aPassThatAFailureDisputesIsNotSavedAfterACancel() {
    RunStatus run = cluster.submit("Xaa", THREE);
    cluster.withhold(run.commitId(), ReuseFixture.trial("Xaa", 0), "one");
    cluster.state.apply(new Command.Stop(run.run(), RunStatus.State.CANCELLED, "Cancelled", 2_000));

    pass(run, 0, "sick");

    assertThat(cluster.now(run).saved()).isZero();
  }

  @Test
  void takingTheMachineBackBeforeAnybodyLooksRevivesNoneOfItsPasses() {
    RunStatus run = cluster.submit("aaa", THREE);
    LongStream.range(0, 3).forEach(seed -> pass(run, seed, "sick"));
    distrust("sick");
    cluster.state.apply(new Command.ChangeTrust(Trust.Change.restoring("sick"), false, 0));

    cluster.submit("aab", THREE);

    assertThat(cluster.work()).isEqualTo(3);
    assertThat(cluster.now(run).outcome()).isEqualTo(Result.INCONCLUSIVE);
  }

  @Test
  void soItIsWithPassesFromBeforeTheUpgrade(@TempDir Path folder) throws IOException {
    cluster.close();
    cluster = new ReuseFixture(folder, ClusterVersion.V0_9);
    RunStatus run = cluster.submit("aaa", THREE);
    pass(run, 0, "sick");
    cluster.state.apply(new Command.ChangeTrust(Trust.Change.distrusting("sick"), true, 0));

    cluster.state.apply(new Command.Raise(ClusterVersion.V0_10));

    assertThat(cluster.work()).isEqualTo(3);
    assertThat(cluster.now(run).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aFailedSeedThatOnlyThatMachinePassedIsAskedForAgain() {
    cluster.submit("aXa", RunOptions.of(1, 4L, 0));
    cluster.work();
    pass(cluster.submit("bXa", THREE), 4, "sick");
    assertThat(cluster.submit("cXa", THREE).extraSeeds()).isEmpty();

    distrust("sick");

    assertThat(cluster.submit("dXa", THREE).extraSeeds()).containsExactly("4");
  }

  @Test
  void aMachineThatHasBeenOffSinceTheUpgradeIsFoundByItsVerdicts(@TempDir Path folder)
      throws IOException {
    cluster.close();
    cluster = new ReuseFixture(folder, ClusterVersion.V0_9);
    RunStatus run = cluster.submit("aaa", THREE);
    pass(run, 0, "off");
    cluster.work();
    cluster.submit("baa", THREE);
    cluster.work();
    cluster.state.apply(new Command.Raise(ClusterVersion.V0_10));

    assertThatThrownBy(() -> distrust("misspelt")).hasMessageContaining("no record");
    distrust("off");

    assertThat(cluster.now(run).reason()).contains("leaves 1 of its passes");
  }

  @Test
  void aSearchThatStopsAtItsBoundRulesOutNoMachine(@TempDir Path folder) throws IOException {
    cluster.close();
    cluster = new ReuseFixture(folder, ClusterVersion.V0_9);
    cluster.submit("aaa", THREE);
    cluster.work();

    assertThat(new EarlierMachines(cluster.state.rows(), 3).mayInclude("off")).isFalse();
    assertThat(new EarlierMachines(cluster.state.rows(), 2).mayInclude("off")).isTrue();
  }
}
