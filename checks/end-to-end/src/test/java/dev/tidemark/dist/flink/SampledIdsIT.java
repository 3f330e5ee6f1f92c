package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.Tidemark;
import dev.tidemark.dist.flink.jobs.IdsJob;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The copies of a sample have made-up keys and ids, which a job may check or remember. */
class SampledIdsIT {
  private static final String SPEC =
      """
      pipeline: {name: ids, engine: flink, jars: ['%s', '%s'], entry-point: %s, parallelism: 2}
      workload: {events: %d}
      contract:
        compare: fault-free
        inputs:
          events:
            key: key
            time: time
            time-unit: millis
            sample: {file: events.jsonl, ids: [count]}
            watermarks: {disorder: 5s, idleness: 2m}
        outputs: {results: {}}
      """;
  private static final String WITH_A_CHECK_DIGIT = "K%2$08d";

  @TempDir Path folder;

  private Path sample(String key) throws Exception {
    return Files.write(
        folder.resolve("events.jsonl"),
        IntStream.range(0, 100)
            .mapToObj(
                n ->
                    "{\"key\":\"%s\",\"time\":%d,\"count\":%d,\"amount\":%d}"
                        .formatted(
                            key.formatted(n % 40, 1 + 97 * 9_973 * (n % 40)),
                            1_767_600_000_000L + 700L * n,
                            5_000_000_000L + 13L * n,
                            n % 5))
            .toList());
  }

  private Verdict trial(String key, int events, String... settings) throws Exception {
    sample(key);
    String yaml =
        SPEC.formatted(HostedJob.pack(folder), connectors(), IdsJob.class.getName(), events);
    return TimeRun.of(folder, yaml, LongStream.of(1), settings).verdicts().get(0);
  }

  private static Path connectors() {
    return Examples.file("flink-risk", "target/flink-risk.jar");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"check-digit; K%2$08d; 1000", "width; K%1$03d; 4000", "range; K%2$08d; 1000"})
  void aJobThatChecksItsIdsIsNotBlamedForMadeUpOnes_andPassesWithTheCure(
      String checks, String key, int events) throws Exception {
    Verdict verdict = trial(key, events, "checks=" + checks);

    assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("keep-keys: true", "out of 'ids'", "no such record");
    String cure = "contract.inputs.events.sample={file: events.jsonl, keep-keys: true}";
    assertThat(trial(key, events, "checks=" + checks, cure).outcome()).isEqualTo(Outcome.PASS);
  }

  @Test
  void aJobThatThrowsOnTheSamplesOwnRecordsStillFails() throws Exception {
    assertThat(trial(WITH_A_CHECK_DIGIT, 1_000, "checks=amount").outcome()).isEqualTo(Outcome.FAIL);
  }

  @Test
  void theDraftOfAJobThatDeduplicatesFindsThatItForgetsItsIds() throws Exception {
    Path spec = folder.resolve("drafted.yaml");
    new Tidemark(folder)
        .run(
            "init",
            HostedJob.pack(folder),
            connectors(),
            "--entry-point=" + IdsJob.class.getName(),
            "--sample=events=" + sample(WITH_A_CHECK_DIGIT),
            "--out",
            spec)
        .expect(0);
    String draft = Files.readString(spec).replaceAll("# CONFIRM.*", "");
    String small = "workload.events=3000";

    TimeRun.of(folder, draft, LongStream.rangeClosed(1, 4), small).assertEachTrialPasses();
    TimeRun.of(folder, draft, LongStream.rangeClosed(1, 4), small, "forgets=yes")
        .assertFailsWith(FindingKind.DUPLICATE, "");
  }
}
