package dev.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.Pipelines;
import dev.tidemark.protocol.message.Provenance;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.Usage;
import dev.tidemark.verdict.FindingKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainBranchTest {
  private static final Provenance MAIN = new Provenance("main", false, "bot", null);
  private static final Provenance ASIDE = new Provenance("fix", true, "bot", null);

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

  private RunStatus submit(String label, String content, int trials, Provenance whose) {
    return state.share(
        LedgerFixture.submission(label, content, RunOptions.of(trials, 0L, 0).from(whose)));
  }

  private RunStatus gate(String label, Provenance whose, boolean passes) {
    RunStatus run = submit(label, label, 1, whose);
    state.save(run, passes ? Stubs.pass(0) : Stubs.fail(0, FindingKind.LOST), 1);
    state.save(run, passes ? Stubs.pass(0) : Stubs.fail(0, FindingKind.LOST), 2);
    return state.status(run.run());
  }

  private static List<String> labels(List<RunPage.Summary> runs) {
    return runs.stream().map(RunPage.Summary::commit).toList();
  }

  @Test
  void onlyCommitsThatReachTheMainBranchTurnItRedOrGreen() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> newest = List.of();
    List<String> firstRed = List.of();
    for (int i = 0; i < 60; i++) {
      String label = "c" + i;
      boolean passes = random.nextInt(3) == 0;
      boolean proposed = random.nextBoolean();
      RunStatus run = gate(label, proposed ? ASIDE : MAIN, passes);
      if (!proposed || random.nextBoolean()) {
        assertThat(submit(label, label, 1, MAIN).run()).isEqualTo(run.run());
        submit(label, label, 1, ASIDE);
        newest = List.of(label);
        firstRed = passes ? List.of() : firstRed.isEmpty() ? newest : firstRed;
      }

      Pipelines shown = state.queries.pipelines();
      assertThat(labels(shown.latest())).isEqualTo(newest);
      assertThat(labels(shown.turnedRed())).isEqualTo(firstRed);
    }
  }

  @Test
  void aRedCommitStaysRedWhileItRunsAgain() {
    gate("red", MAIN, false);

    assertThat(submit("red", "red", 5, MAIN).ended()).isFalse();

    assertThat(state.queries.pipelines().latest())
        .extracting(RunPage.Summary::outcome)
        .containsExactly(RunStatus.Result.FAIL);
  }

  private RunStatus gate(@Nullable Label label, String build, String spec, boolean passes) {
    return gate(label, build, spec, passes, null);
  }

  private RunStatus gate(
      @Nullable Label label,
      String build,
      String spec,
      boolean passes,
      @Nullable Provenance whose) {
    RunOptions one = RunOptions.of(1, 0L, 0).from(whose);
    RunStatus run =
        state.share(
            new Submission(
                    "risk",
                    null,
                    TestCluster.HARNESS,
                    spec,
                    LedgerFixture.submission("", build, one).jars(),
                    one,
                    7)
                .withLabel(label)
                .withBuild(new Submission.Build(Stubs.digest(spec.substring(0, 1), 0), 1, null)));
    for (int machine = 1; machine <= 2; machine++) {
      state.save(run, passes ? Stubs.pass(0) : Stubs.fail(0, FindingKind.LOST), machine);
    }
    return run;
  }

  @Test
  void anOldCommitThatRunsAgainWithNoNameDoesNotTurnItGreen_butARevertDoes() {
    gate(new Label("c1", null), "right", "a", true);
    gate(new Label("c2", null), "wrong", "a", false);

    gate(null, "right", "a", true);
    gate(null, "wrong", "b", true);
    assertThat(labels(state.queries.pipelines().latest())).containsExactly("c2");

    gate(new Label("c3", null), "right", "a", true);
    assertThat(labels(state.queries.pipelines().latest())).containsExactly("c3");
  }

  @Test
  void aDeployedCommitIsShownAtItsWorstSize() {
    gate(new Label("c1", "a"), "wrong", "a", true);
    gate(new Label("c1", "b"), "wrong", "b", false);
    state.apply(new Command.Deploy(new Deployment.Request("risk", "c1", null), 0));

    assertThat(state.queries.pipelines().deployedRuns())
        .extracting(RunPage.Summary::outcome)
        .containsExactly(RunStatus.Result.FAIL);
  }

  @Test
  void aSearchPagesThroughItsMatches() {
    for (int i = 0; i < 10; i++) {
      submit("c" + i, "c" + i, 1, i % 2 == 0 ? ASIDE : MAIN);
    }
    List<String> found = new ArrayList<>();
    String before = null;
    do {
      RunPage page = state.queries.search(null, " Bot  fix", before, 2);
      found.addAll(labels(page.runs()));
      before = page.next();
    } while (before != null);

    assertThat(found).containsExactly("c8", "c6", "c4", "c2", "c0");
  }

  @Test
  void aSharedRunCostsNothing() {
    long millis = gate("first", MAIN, true).timing().trialMillis();
    submit("second", "first", 1, MAIN);

    Usage.Line line = state.queries.usageSince(0).pipelines().get(0);

    assertThat(millis).isPositive();
    assertThat(List.of(line.runs(), line.shared(), line.trialMillis()))
        .isEqualTo(List.of(2, 1, millis));
    assertThat(state.queries.usageSince(Long.MAX_VALUE).teams()).isEmpty();
  }

  private static Provenance inCi(String revision) {
    return new Provenance("main", false, "bot", "https://example.com/commit/" + revision);
  }

  private List<String> newestAfter(String label, String build, String spec, Provenance whose) {
    gate(new Label(label, null), build, spec, !build.equals("wrong"), whose);
    return labels(state.queries.pipelines().latest());
  }

  @Test
  void anOldCommitUnderANewLabelIsNotTheNewest_butARevertIs() {
    newestAfter("c0", "right", "a", inCi("c0"));
    newestAfter("c1", "right", "a", inCi("c1"));
    newestAfter("c2", "wrong", "a", inCi("c2"));

    assertThat(newestAfter("c1-larger", "right", "a-larger", inCi("c1"))).containsExactly("c2");
    assertThat(newestAfter("c1-again", "right", "a", inCi("c1"))).containsExactly("c2");
    assertThat(newestAfter("by-hand", "right", "a-smaller", null)).containsExactly("c2");
    assertThat(newestAfter("c3", "right", "a-larger", inCi("c3"))).containsExactly("c3");
    assertThat(newestAfter("c3-nightly", "right", "a-huge", inCi("c3")))
        .containsExactly("c3-nightly");
    assertThat(newestAfter("c2-larger", "wrong", "a-larger", inCi("c2")))
        .containsExactly("c3-nightly");
  }

  @Test
  void aLinkThatNeverChangesHidesNoRevert() {
    newestAfter("c1", "wrong", "a", inCi("any"));
    newestAfter("c2", "right", "a", inCi("any"));

    assertThat(newestAfter("c3", "wrong", "a", inCi("any"))).containsExactly("c3");
  }
}
