package dev.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Drawn submits, trials, cancels and expiries. No run may show what its own jar would not give. */
class ReuseHistoriesTest {
  private final Map<String, RunStatus> shown = new HashMap<>();
  private final List<String> runs = new ArrayList<>();
  private final Set<String> reusing = new HashSet<>();
  private ReuseFixture cluster;
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("histories", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVerdictIsThatOfTheRunsOwnJar(int seed, @TempDir Path folder) throws IOException {
    random = new Random(seed);
    try (ReuseFixture fixture = new ReuseFixture(folder)) {
      cluster = fixture;
      for (int step = 0; step < 100; step++) {
        step(step);
        runs.removeIf(run -> !isKeptAndRight(run));
      }
      cluster.work();
      runs.removeIf(run -> !isKeptAndRight(run));
      assertThat(runs).allMatch(run -> shown.get(run).ended());
      assertEachFailureHasReachedTheCommitsThatAreAlike();

      for (int tick = 0; tick < 40; tick++) {
        cluster.age(ReuseFixture.RETENTION);
      }
      assertThat(cluster.state.queries.runs(null, null, 1).runs()).isEmpty();
      assertThat(cluster.state.rowsUnder(new byte[] {'g'})).isZero();
    }
  }

  private void step(int step) {
    int draw = random.nextInt(100);
    if (draw < 22) {
      submit("c" + step);
    } else if (draw < 26 && !runs.isEmpty()) {
      String run = runs.get(runs.size() - 1 - random.nextInt(Math.min(4, runs.size())));
      cluster.state.apply(new Command.Stop(run, RunStatus.State.CANCELLED, "Cancelled", 3_000));
    } else if (draw < 30) {
      cluster.age(random.nextInt(90));
    } else if (draw < 36) {
      cluster.spread();
    } else {
      List<Run> active = cluster.count();
      if (!active.isEmpty()) {
        Run run = active.get(random.nextInt(active.size()));
        List<Long> left = cluster.seedsLeft(run);
        cluster.execute(run.plan.commit(), left.get(random.nextInt(left.size())));
      }
    }
  }

  private void submit(String label) {
    String jar = "" + oneOf("aaaaaaabX") + oneOf("aaabX") + oneOf("abcdef");
    RunOptions options =
        new RunOptions(
            List.of(3, 3, 3, 6).get(random.nextInt(4)),
            random.nextBoolean() ? null : Long.valueOf(random.nextInt(4) == 0 ? 2 : 0),
            0.3,
            random.nextInt(4) == 0,
            random.nextInt(4) == 0,
            random.nextInt(3) == 0 ? "main" : null);
    String hosts = random.nextInt(10) == 0 ? null : ReuseFixture.HOSTS;
    RunStatus run =
        cluster.submitAt(random.nextInt(5) == 0 ? "large" : "usual", label, jar, options, hosts);
    runs.add(run.run());
    if (hosts != null) {
      reusing.add(run.run());
    }
  }

  /** No trial reads the third entry, so two jars that differ only there fail or pass together. */
  private void assertEachFailureHasReachedTheCommitsThatAreAlike() {
    Set<String> failed = new HashSet<>();
    runs.stream().filter(id -> shown.get(id).failed() > 0).forEach(id -> failed.add(read(id)));
    assertThat(runs)
        .filteredOn(id -> reusing.contains(id) && failed.contains(read(id)))
        .allMatch(id -> shown.get(id).outcome() == RunStatus.Result.FAIL);
  }

  private String read(String run) {
    return cluster.jarOf(shown.get(run).commitId()).substring(0, 2);
  }

  private char oneOf(String choices) {
    return choices.charAt(random.nextInt(choices.length()));
  }

  private boolean isKeptAndRight(String id) {
    RunStatus run;
    try {
      run = cluster.state.status(id);
    } catch (ApiException gone) {
      assertThat(gone.code()).isEqualTo(ApiError.Code.NOT_FOUND);
      assertThat(cluster.state.queries.harnessOf(shown.get(id).commitId())).isEmpty();
      return false;
    }
    String jar = cluster.jarOf(run.commitId());
    List<SavedVerdict> verdicts = cluster.state.queries.verdicts(id, 0).verdicts();
    for (SavedVerdict each : verdicts) {
      assertThat(each.verdict()).isEqualTo(ReuseFixture.trial(jar, each.verdict().seed()));
    }
    if (!cluster.state.queries.run(id).isCounting()) {
      assertThat(verdicts).hasSize(run.saved());
    }
    assertThat(run.outcome() == RunStatus.Result.FAIL && !jar.contains("X")).isFalse();
    RunStatus was = shown.put(id, run);
    if (was != null) {
      assertThat(run.saved()).isGreaterThanOrEqualTo(was.saved());
      assertThat(run.revision()).isGreaterThanOrEqualTo(was.revision());
      assertThat(was.outcome() == RunStatus.Result.FAIL && run.outcome() != was.outcome())
          .isFalse();
    }
    return true;
  }
}
