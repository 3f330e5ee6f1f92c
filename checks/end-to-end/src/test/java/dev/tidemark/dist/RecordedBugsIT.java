package dev.tidemark.dist;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tidemark.logs.recorded.SavedRecords;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Json;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Scenarios;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reference pipeline, on a dump of one seed's events with a few stray timestamps. */
class RecordedBugsIT {
  /** By line, how many days off its timestamp is. */
  private static final Map<Integer, Integer> STRAYS = Map.of(0, -30, 100, 400, 3_000, -7);

  @TempDir static Path folder;

  @BeforeAll
  static void record() throws IOException {
    Spec spec =
        SpecFile.load(
                Path.of(Tidemark.SPEC),
                List.of(
                    "workload.events=6000",
                    "workload.keys=150",
                    "workload.edges.negative-time=never"))
            .spec();
    var scenario = Scenarios.of(spec).create(1, RecordedBugsIT.class.getClassLoader());
    for (var input :
        SavedRecords.of(spec, scenario).orElseThrow().logsOrNone().recorded().entrySet()) {
      List<String> lines = new ArrayList<>();
      for (String saved : requireNonNull(input.getValue().saved()).lines()) {
        ObjectNode line = (ObjectNode) Json.MAPPER.readTree(saved);
        long offMillis = Duration.ofDays(STRAYS.getOrDefault(lines.size(), 0)).toMillis();
        lines.add(line.put("ts", line.remove("at").asLong() + offMillis).toString());
      }
      Files.write(folder.resolve(input.getKey()), lines);
    }
  }

  private static Harness open(String... sets) {
    Stream<String> files =
        Stream.of("trades", "limits")
            .flatMap(
                input ->
                    Stream.of(
                        "workload.inputs.%s.recorded=%s".formatted(input, folder.resolve(input)),
                        "contract.inputs.%s.time-unit=millis".formatted(input)));
    LoadedSpec loaded =
        SpecFile.load(Path.of(Tidemark.SPEC), Stream.concat(files, Stream.of(sets)).toList());
    return Harness.open(loaded.spec(), loaded.jars());
  }

  private static Stream<Verdict> trials(Harness harness, int count) {
    return LongStream.rangeClosed(1, count).mapToObj(seed -> harness.run(seed, new Progress()));
  }

  @Test
  void theRightPipelinePasses() {
    try (Harness harness = open()) {
      assertThat(trials(harness, 10)).allMatch(verdict -> verdict.outcome() == Outcome.PASS);
    }
  }

  /** Kafka has no timestamp for the bug of negative times. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "gap-duplicate",
        "gap-loss",
        "recommit",
        "commit-on-snapshot",
        "exact-notice",
        "abort-discards",
        "resend-on-lost-reply",
        "swallowed-commit-error",
        "transaction-id-reuse",
        "rescale-drops-pending",
        "no-final-commit",
        "side-output-unguarded",
        "no-alignment",
        "offset-off-by-one",
        "snapshot-aliasing",
        "timers-not-restored",
        "join-state-not-saved",
        "max-watermark",
        "watermark-not-restored",
        "lateness-off-by-one",
        "late-dropped",
        "late-both-routes",
        "update-added-twice",
        "idle-under-backpressure",
        "dedup-by-value",
        "unit-ignored",
        "default-lost",
        "fields-by-position",
        "rollback-misreads-state"
      })
  void aPlantedBugIsCaught(String bug) {
    try (Harness harness = open("pipeline.options.bug=" + bug)) {
      assertThat(trials(harness, 100).anyMatch(verdict -> verdict.outcome() == Outcome.FAIL))
          .as(bug)
          .isTrue();
    }
  }

  /** The pipeline has no filter. No recorded trade needs one, and half of the generated ones do. */
  @Test
  void aJobThatFailsOnValuesWhichOnlyGeneratedEventsHaveIsUndecided() {
    try (Harness harness =
        open(
            "contract.inputs.trades.fields.quantity=int 1..30",
            "contract.inputs.trades.filter=quantity < 15")) {
      Verdict verdict = harness.run(1, new Progress());

      assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
      assertThat(verdict.reason()).contains("fails on generated ones");
    }
  }
}
