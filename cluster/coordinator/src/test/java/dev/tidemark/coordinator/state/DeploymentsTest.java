package dev.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.FindingKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the state says of a pipeline: which commit is deployed, and which is green. */
class DeploymentsTest {
  private static final RunOptions ONE = RunOptions.of(1, 0L, 0);
  private static final long KEPT_MILLIS = 1_000;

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

  private RunStatus passing(String label) {
    RunStatus run = state.submit(label, ONE);
    state.save(run, Stubs.pass(0), 1);
    return state.status(run.run());
  }

  private void deploy(String label, String id) {
    state.apply(new Command.Deploy(new Deployment.Request("risk", label, id), 5));
  }

  private List<String> keptAfter(long millis) {
    state.apply(new Command.Tick(millis, KEPT_MILLIS));
    return state.queries.runs("risk", null, 10).runs().stream()
        .map(RunPage.Summary::commit)
        .toList();
  }

  @Test
  void aDeployedCommitOutlastsRetentionAndIsKeptForARollback() {
    passing("old");
    deploy("old", "1");
    passing("never deployed");
    assertThat(keptAfter(5 * KEPT_MILLIS)).containsExactly("old");
    assertThat(state.queries.usesChunk(Stubs.digest("old", 1))).isTrue();

    passing("new");
    deploy("new", "2");
    assertThat(keptAfter(KEPT_MILLIS - 1)).containsExactly("new", "old");
    deploy("old", "3");

    assertThat(keptAfter(KEPT_MILLIS)).containsExactly("old");
    assertThat(state.queries.usesChunk(Stubs.digest("new", 1))).isFalse();
    assertThatThrownBy(() -> deploy("new", "4")).hasMessageContaining("has expired");
    assertThatThrownBy(() -> deploy("unknown", "5")).hasMessageContaining("has not run");
    assertThat(state.queries.pipelines().latest())
        .singleElement()
        .matches(RunPage.Summary::deployed);
  }

  @Test
  void aCommitIsKeptForTheRetentionAfterItsLastGate() {
    String run = passing("gated").run();
    for (int gate = 0; gate < 5; gate++) {
      assertThat(keptAfter(KEPT_MILLIS - 1)).containsExactly("gated");
      assertThat(state.submit("gated", ONE).run()).isEqualTo(run);
    }
    assertThat(keptAfter(KEPT_MILLIS)).isEmpty();
  }

  @Test
  void aLongRunIsKeptForTheRetentionAfterItsEnd() {
    RunStatus soak = state.submit("soak", ONE);
    keptAfter(5 * KEPT_MILLIS);
    state.save(soak, Stubs.pass(0), 1);

    assertThat(keptAfter(KEPT_MILLIS - 1)).containsExactly("soak");
    assertThat(keptAfter(1)).isEmpty();
  }

  @Test
  void everySizeOfADeployedRevisionIsKeptAndThenOutlastsItsSuccessorsMark() {
    for (Label label :
        List.of(new Label("v1", "pr"), new Label("v1", "weekly"), new Label("v10", "pr"))) {
      Submission sized = LedgerFixture.submission("any", label.text(), ONE).withLabel(label);
      state.save(state.submit(sized), Stubs.pass(0), 1);
    }
    deploy("v1", "1");
    assertThat(keptAfter(5 * KEPT_MILLIS)).containsExactly("v1@weekly", "v1@pr");

    passing("v2");
    deploy("v2", "2");
    assertThat(keptAfter(KEPT_MILLIS - 1)).containsExactly("v2", "v1@weekly", "v1@pr");
    assertThat(keptAfter(1)).containsExactly("v2");
  }

  @Test
  void expiredContentWithNoLabelIsGatedAgain() {
    Submission bare = LedgerFixture.submission(null, "content", ONE);
    Set<String> labels = new HashSet<>();
    for (int life = 0; life < 3; life++) {
      RunStatus run = state.submit(state.queries.pastExpiredLabels(bare));
      state.save(run, Stubs.pass(0), 1);
      assertThat(state.submit(state.queries.pastExpiredLabels(bare)).run()).isEqualTo(run.run());
      assertThat(labels.add(run.commit())).isTrue();
      assertThat(keptAfter(KEPT_MILLIS)).isEmpty();
    }
  }

  @Test
  void aRequestThatArrivesAgainUndoesNoLaterOne() {
    passing("old");
    passing("new");
    deploy("old", "1");
    deploy("new", "2");

    deploy("old", "1");

    assertThat(state.queries.deployment("risk").commit()).isEqualTo("new");
  }

  @Test
  void noRunOfACommitWithASavedFailurePasses() {
    RunStatus before = passing("wrong");
    RunStatus whole = state.submit("wrong", RunOptions.of(3, 0L, 0));
    state.save(whole, Stubs.pass(1), 1);
    state.save(whole, Stubs.fail(2, FindingKind.LOST), 1);

    RunStatus after = state.submit("wrong", RunOptions.of(1, 1L, 0));

    assertThat(before.outcome()).isEqualTo(RunStatus.Result.PASS);
    assertThat(state.status(before.run()).revision()).isGreaterThan(before.revision());
    assertThat(List.of(state.status(before.run()), after))
        .allMatch(run -> run.outcome() == RunStatus.Result.FAIL)
        .allSatisfy(run -> assertThat(run.reason()).contains("seed 2", whole.run()));
    assertThat(state.queries.runs(null, null, 10).runs())
        .noneMatch(run -> run.outcome() == RunStatus.Result.PASS);
  }

  @Test
  void runningAnOldCommitAgainHidesNoLaterOne() {
    passing("green");
    RunStatus red = state.submit("red", ONE);
    state.save(red, Stubs.fail(0, FindingKind.LOST), 1);
    state.save(state.submit("green", RunOptions.of(2, 0L, 0)), Stubs.pass(1), 1);

    assertThat(state.queries.pipelines().latest())
        .extracting(RunPage.Summary::run)
        .containsExactly(red.run());
  }
}
