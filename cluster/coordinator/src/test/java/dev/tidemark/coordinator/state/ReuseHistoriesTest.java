package dev.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds the state machine to the {@link FailureModel} over {@link DrawnHistory drawn histories}. No
 * run may show a verdict that its own jar would not give, or another outcome than the model's.
 */
class ReuseHistoriesTest {
  private final Map<String, RunStatus> shown = new HashMap<>();
  private ReuseFixture cluster;
  private DrawnHistory history;

  static IntStream seeds() {
    int first = Integer.getInteger("firstHistory", 0);
    return IntStream.range(first, first + Integer.getInteger("histories", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRunShowsTheVerdictsOfItsOwnJar_andTheOutcomeOfTheModel(int seed, @TempDir Path folder)
      throws IOException {
    Random random = new Random(seed);
    try (ReuseFixture fixture = new ReuseFixture(folder)) {
      cluster = fixture;
      history = new DrawnHistory(cluster, random);
      // A reader settles a commit, so in some histories most are never read.
      int oneIn = List.of(1, 3, 30).get(seed % 3);
      for (int step = 0; step < 100; step++) {
        history.step();
        assertNoKeptCommitLosesAFailure();
        history.runs.keySet().stream()
            .filter(run -> random.nextInt(oneIn) == 0)
            .forEach(this::check);
      }
      while (history.workOnASeed()
          || cluster.review()
          || !cluster.state.queries.activeRuns().isEmpty()) {
        // Every run comes to an end.
      }
      history.runs.keySet().forEach(this::check);
      assertThat(history.runs.keySet()).allMatch(run -> shown.get(run).ended());
      assertAllExpires();
    }
  }

  private void assertNoKeptCommitLosesAFailure() {
    for (FailureModel.Execution failure : history.dropExpired()) {
      assertThat(history.runs.values())
          .filteredOn(kept -> history.model.submittedWithHosts.contains(kept.commit()))
          .noneMatch(failure::wouldGoSoWith);
    }
  }

  private void assertAllExpires() {
    cluster.submit("last", "ccc", RunOptions.of(1, 0L, 0), ReuseFixture.HOSTS);
    cluster.work();
    cluster.state.apply(new Command.Deploy(new Deployment.Request("risk", "last", null), 0));
    for (int tick = 0; tick < 40; tick++) {
      cluster.age(ReuseFixture.RETENTION);
      assertNoKeptCommitLosesAFailure();
    }
    assertThat(history.runs).isEmpty();
    assertThat(cluster.state.rowsUnder(Key.failureRows("risk", TestCluster.HARNESS))).isZero();
    assertThat(cluster.state.rowsUnder(Key.heldUpTo("risk", TestCluster.HARNESS))).isOne();
    assertThat(cluster.state.rowsUnder(Key.toSettle())).isZero();
    assertThat(cluster.state.rowsUnder(Key.askedSeeds("risk", TestCluster.HARNESS))).isZero();
    long last = cluster.state.queries.counters().commits();
    assertThat(cluster.state.rowsUnder(new byte[] {'g'}))
        .isEqualTo(cluster.state.rowsUnder(Key.reuseOf(last)));
  }

  private void check(String id) {
    Queries state = cluster.state.queries;
    FailureModel.Tested tested = history.runs.get(id);
    List<Run> ofItsBuild =
        history.runs.keySet().stream()
            .filter(each -> history.runs.get(each).jar().equals(tested.jar()))
            .map(state::run)
            .toList();
    Set<RunStatus.Result> expected = history.model.outcomesOf(state.run(id), tested, ofItsBuild);
    if (cluster.state.status(id).outcome() == RunStatus.Result.PASS) {
      assertThat(expected).as("before %s is settled", id).contains(RunStatus.Result.PASS);
    }
    RunStatus run = cluster.status(id);
    assertThat(run.outcome()).as("%s of %s: %s", id, tested, run.reason()).isIn(expected);
    assertThat(state.runsFrom("risk", id, 1).runs().get(0).outcome()).isEqualTo(run.outcome());

    List<SavedVerdict> verdicts = state.verdicts(id, 0).verdicts();
    verdicts.stream()
        .map(SavedVerdict::verdict)
        .filter(each -> each.ending().repeatable())
        .forEach(each -> assertThat(each).isEqualTo(ReuseFixture.trial(tested.jar(), each.seed())));
    if (!state.run(id).isCounting()) {
      assertThat(verdicts).hasSize(run.saved());
    }
    RunStatus was = shown.put(id, run);
    if (was != null) {
      assertThat(run.saved()).isGreaterThanOrEqualTo(was.saved());
      assertThat(run.revision())
          .isGreaterThanOrEqualTo(was.revision() + (was.outcome() == run.outcome() ? 0 : 1));
    }
  }
}
