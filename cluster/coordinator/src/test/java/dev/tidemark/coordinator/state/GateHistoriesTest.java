package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories of one pipeline's gates, held to a small model. No trial is run. */
class GateHistoriesTest {
  private static final List<String> SIZES = List.of("pr", "nightly");
  private static final long RETENTION = 100;

  /** A run, and what it tested. Two revisions in a row have one build. */
  private record Gated(String run, int revision, String size, @Nullable String previous) {
    int build() {
      return revision / 2;
    }
  }

  private record Failure(Gated of, boolean ranPrevious) {
    boolean spoils(Gated other) {
      return of.build() == other.build()
          && (!ranPrevious || Objects.equals(of.previous, other.previous));
    }
  }

  private final List<Gated> gated = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>();
  private final Map<Command, Command.Reply> requests = new LinkedHashMap<>();
  private final Map<Integer, Optional<String>> previousOf = new HashMap<>();
  private LedgerFixture state;
  private @Nullable String deployed;
  private int oldest;
  private int newest;
  private long seeds;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    state = new LedgerFixture(folder);
    state.apply(new Command.Raise(ClusterVersion.CURRENT));
  }

  @AfterEach
  void close() {
    state.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noFailureIsForgottenAndNoRepeatChangesAnything(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 1; step <= 200; step++) {
      String size = SIZES.get(random.nextInt(2));
      if (gated.isEmpty()) {
        submit(newest, size);
      }
      Gated any = gated.get(Math.max(0, gated.size() - 1 - random.nextInt(5)));
      switch (random.nextInt(8)) {
        case 0 -> submit(++newest, size);
        case 1, 2 -> submit(Math.max(oldest, newest - random.nextInt(3)), size);
        case 3, 4 -> finish(any, random.nextInt(3) == 0, random.nextBoolean());
        case 5 -> state.apply(new Command.Stop(any.run, RunStatus.State.CANCELLED, "Asked", 0));
        case 6 -> deploy(any.revision);
        default -> repeat(List.copyOf(requests.keySet()).get(random.nextInt(requests.size())));
      }
      check();
      if (step % 50 == 0) {
        expireAllButTheDeployed();
      }
    }
  }

  private void submit(int revision, String size) {
    String previous =
        previousOf.computeIfAbsent(revision, first -> Optional.ofNullable(deployed)).orElse(null);
    String label = "c" + revision + "@" + size;
    RunOptions options = new RunOptions(1, ++seeds, 0, false, false, "main");
    Submission plain = LedgerFixture.submission(label, "build-" + revision / 2, options);
    var build =
        new Submission.Build(
            Stubs.digest("spec", 0), 1, previous == null ? null : Stubs.digest(previous, 0));
    var submission =
        new Submission(
            "risk",
            label,
            plain.harness(),
            size + " after " + previous,
            plain.jars(),
            options,
            0,
            "id-" + seeds,
            build,
            null);
    var submit = new Command.Submit(submission, state.queries.counters().epoch(), 0);
    List<Gated> open = gated.stream().filter(each -> !state.status(each.run).ended()).toList();

    String run = send(new Command.Share(new Command.Accept(submit, Command.SLICE_BYTES))).run();

    gated.add(new Gated(requireNonNull(run), revision, size, previous));
    for (Gated each : open) {
      assertThat(state.status(each.run).ended())
          .as("%s after %s", each, label)
          .isEqualTo(each.revision < revision);
    }
  }

  private Command.Reply send(Command request) {
    Command.Reply reply = state.apply(request);
    requests.put(request, reply);
    return reply;
  }

  private void finish(Gated gate, boolean fails, boolean avoidsPrevious) {
    RunStatus run = state.status(gate.run);
    if (run.saved() > 0) {
      return;
    }
    Verdict verdict =
        fails ? Stubs.fail(run.firstSeed(), FindingKind.LOST) : Stubs.pass(run.firstSeed());
    if (gate.previous != null && avoidsPrevious) {
      verdict = verdict.withCells(List.of(RestoreCells.WITHOUT_PREVIOUS));
    }
    state.save(run, verdict, 1);
    state.save(run, verdict, 2);
    if (fails) {
      failures.add(new Failure(gate, gate.previous != null && !avoidsPrevious));
    }
  }

  private void deploy(int revision) {
    deployed = "c" + revision;
    send(new Command.Deploy(new Deployment.Request("risk", deployed, "id-" + ++seeds), 0));
  }

  private void repeat(Command request) {
    List<Object> before = everything();

    assertThat(state.apply(request)).isEqualTo(requests.get(request));
    assertThat(everything()).isEqualTo(before);
  }

  private List<Object> everything() {
    return List.of(state.queries.runs("risk", null, 500), state.queries.pipelines());
  }

  private void expireAllButTheDeployed() {
    gated.forEach(
        each -> state.apply(new Command.Stop(each.run, RunStatus.State.CANCELLED, "Asked", 0)));
    gated.forEach(each -> state.apply(new Command.Tick(RETENTION, RETENTION)));
    gated.clear();
    requests.clear();
    newest += 2;
    oldest = newest;
  }

  private void check() {
    Map<String, RunStatus.Result> ofNewest = new HashMap<>();
    for (Gated each : gated) {
      RunStatus run = state.status(each.run);
      RunStatus.Result expected =
          run.state() == RunStatus.State.COMPLETE
              ? RunStatus.Result.PASS
              : RunStatus.Result.INCONCLUSIVE;
      if (failures.stream().anyMatch(failure -> failure.spoils(each))) {
        expected = RunStatus.Result.FAIL;
      }
      assertThat(run.outcome())
          .as("%s", each)
          .isEqualTo(run.ended() ? expected : RunStatus.Result.RUNNING);
      if (each.revision == newest) {
        ofNewest.put(each.size, run.outcome());
      }
    }
    RunPage.Summary shown = state.queries.pipelines().latest().get(0);
    assertThat(shown.commit()).startsWith("c" + newest + "@");
    assertThat(shown.outcome() == RunStatus.Result.PASS)
        .isEqualTo(Set.copyOf(ofNewest.values()).equals(Set.of(RunStatus.Result.PASS)));
    assertThat(shown.outcome() == RunStatus.Result.FAIL)
        .isEqualTo(ofNewest.containsValue(RunStatus.Result.FAIL));
  }
}
