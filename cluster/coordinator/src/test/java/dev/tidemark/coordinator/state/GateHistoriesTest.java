package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Label;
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
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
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

  /**
   * The revisions have names that look like sizes, and the sizes names that look like versions.
   * Whether a trial fails depends on its content and its seed, and no seed is chosen.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void anyOrderOfTheSameSubmitsGivesTheSameAnswers(long seed, @TempDir Path folder)
      throws IOException {
    Random random = new Random(seed);
    List<String> revisions = List.of("app@1.0", "app@1.1", "c1", "c2", "main@x", "main@y", "tag");
    List<Submission> submits = new ArrayList<>();
    for (String revision : revisions) {
      int build = random.nextInt(4);
      String previous = random.nextInt(3) == 0 ? "v0" : null;
      for (String size : Arrays.asList(null, "pr", "1000")) {
        for (int repeat = random.nextInt(3); repeat > 0; repeat--) {
          RunOptions options = RunOptions.of(1 + random.nextInt(3), null, 0);
          submits.add(
              submission(build, String.valueOf(size), previous, options, null)
                  .withLabel(random.nextInt(6) == 0 ? null : new Label(revision, size)));
        }
      }
    }
    List<String> names = Stream.concat(revisions.stream(), Stream.of("app", "main")).toList();

    Set<Map<Object, Object>> answers = new HashSet<>();
    for (int order = 0; order < 8; order++) {
      Collections.shuffle(submits, random);
      try (LedgerFixture cluster = new LedgerFixture(folder.resolve("order-" + order))) {
        cluster.apply(new Command.Raise(ClusterVersion.CURRENT));
        Map<Object, Object> answered = new HashMap<>(gateAll(cluster, submits, random));
        names.forEach(name -> answered.put(name, mark(cluster, name)));
        assertThat(List.of(answered.get("app"), answered.get("main"))).containsOnly("refused");
        answers.add(answered);
      }
    }
    assertThat(answers).hasSize(1);
  }

  /** Some runs end at once, and the others only after all were submitted. */
  private static Map<Submission, String> gateAll(
      LedgerFixture cluster, List<Submission> submits, Random random) {
    Map<Submission, RunStatus> runs = new LinkedHashMap<>();
    for (Submission each : submits) {
      runs.put(each, cluster.share(each));
      if (random.nextBoolean()) {
        execute(cluster, each, requireNonNull(runs.get(each)));
      }
    }
    runs.forEach((each, run) -> execute(cluster, each, run));
    Set<List<Jar>> failedAlone = new HashSet<>();
    runs.forEach(
        (each, run) -> {
          if (cluster.status(run.run()).failed() > 0 && each.spec().endsWith("after null")) {
            failedAlone.add(each.jars());
          }
        });
    Map<Submission, String> answers = new HashMap<>();
    runs.forEach(
        (each, accepted) -> {
          RunStatus run = cluster.status(accepted.run());
          if (failedAlone.contains(each.jars())) {
            assertThat(run.outcome()).as("%s", each).isEqualTo(RunStatus.Result.FAIL);
          }
          answers.put(each, run.outcome() + " " + run.firstSeed() + " " + run.failed());
        });
    return answers;
  }

  private static void execute(LedgerFixture cluster, Submission submitted, RunStatus run) {
    for (long seed = run.firstSeed(); seed < run.firstSeed() + run.trials(); seed++) {
      boolean fails = Stubs.digest(submitted.spec() + submitted.jars(), seed).startsWith("0");
      Verdict verdict = fails ? Stubs.fail(seed, FindingKind.LOST) : Stubs.pass(seed);
      cluster.save(run, verdict, 1);
      cluster.save(run, verdict, 2);
    }
  }

  private static String mark(LedgerFixture cluster, String name) {
    try {
      cluster.apply(new Command.Deploy(new Deployment.Request("risk", name, null), 0));
      Deployment mark = cluster.queries.deployment("risk");
      return mark.commit() + " of " + requireNonNull(mark.sizes()).keySet();
    } catch (ApiException hasNotRun) {
      return "refused";
    }
  }

  private void submit(int revision, String size) {
    String previous =
        previousOf.computeIfAbsent(revision, first -> Optional.ofNullable(deployed)).orElse(null);
    Label label = new Label("c" + revision, size);
    RunOptions options = new RunOptions(1, ++seeds, 0, false, false, "main");
    Submission submission =
        submission(revision / 2, size, previous, options, "id-" + seeds).withLabel(label);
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

  private static Submission submission(
      int build, String size, @Nullable String previous, RunOptions options, @Nullable String id) {
    return new Submission(
            "risk",
            null,
            ClusterVersion.CURRENT + ".0+1",
            size + " after " + previous,
            LedgerFixture.submission("any", "build-" + build, options).jars(),
            options,
            0,
            id)
        .withBuild(
            new Submission.Build(
                Stubs.digest("spec", 0), 1, previous == null ? null : Stubs.digest(previous, 0)));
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
        ofNewest.merge(
            each.size,
            run.outcome(),
            (earlier, last) -> !run.ended() && earlier == RunStatus.Result.FAIL ? earlier : last);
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
