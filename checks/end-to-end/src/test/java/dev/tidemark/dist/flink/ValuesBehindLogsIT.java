package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.MutantCount;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Proof;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job sums a recording of five minutes, in which no amount is negative. */
class ValuesBehindLogsIT {
  private static final String OPEN_AMOUNTS = "contract.inputs.events.fields.amount=long";
  private static final String ABSOLUTE = "contract.outputs.results.fields.amount=abs(sum(amount))";

  @TempDir Path folder;

  @Test
  void aMistakeThatNoRecordShowsKeepsTheTrialFromPassing() throws Exception {
    Verdict verdict = recorded(OPEN_AMOUNTS, ABSOLUTE);

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("fails on generated ones", "leaves events.amount open");
  }

  @Test
  void aPassCountsTheMistakesThatWouldShowAndNamesTheOthers() throws Exception {
    Verdict verdict = recorded(ABSOLUTE);

    assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
    assertThat(Proof.of(verdict.scope(), verdict.coverage())).noneMatch(Proof::lacksValues);
    assertThat(MutantCount.in(verdict.coverage()))
        .satisfies(
            count -> {
              assertThat(count.toldApart()).isPositive();
              assertThat(count.survivors()).anyMatch(mistake -> mistake.contains("abs("));
              assertThat(count.notMeasured()).isEmpty();
            });
  }

  /**
   * The job joins the five minutes before each window's end. No recorded rate is near that bound.
   */
  @ParameterizedTest
  @CsvSource({"-300s, PASS", "-301s, INCONCLUSIVE"})
  void aJoinsBoundThatIsASecondShortKeepsEachTrialFromPassing(String from, Outcome outcome)
      throws Exception {
    record("events", "amount");
    record("rates", "rate");
    String[] sets = {
      "pipeline.options.join=interval",
      "workload.inputs={events: {recorded: events.jsonl}, rates: {recorded: rates.jsonl}}",
      "contract.inputs.events.time-unit=millis",
      "contract.inputs.rates.time-unit=millis"
    };
    String join = "kind: interval, from: %s, to: 0s, late: used, drop-updates: true";
    try (Harness harness =
        new HostedJob(folder, "2.3").open("tumbling: 1m", join.formatted(from), sets)) {
      assertThat(LongStream.range(0, 3).mapToObj(seed -> harness.run(seed, new Progress())))
          .extracting(Verdict::outcome)
          .containsOnly(outcome);
    }
  }

  /** The job reads the field 'amount', which one of these second versions lacks. */
  @ParameterizedTest
  @CsvSource({"'{}', PASS", "'{fields: {mills: amount * 10}}', INCONCLUSIVE"})
  void aVersionThatNoRecordHasIsTriedOnGeneratedEvents(String second, Outcome outcome)
      throws Exception {
    TimeRun run =
        behindRecords(
            folder, "first", "contract.inputs.events.versions={v1: {}, v2: " + second + "}");

    Verdict verdict = run.verdicts().get(0);
    assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(outcome);
    if (outcome == Outcome.PASS) {
      assertThat(verdict.notChecked()).noneMatch(gap -> gap.what().startsWith("version"));
    } else {
      assertThat(verdict.reason()).contains("a producer version that those lack");
    }
  }

  @Test
  void andStaysOwedIfTheJobRefusesThose() throws Exception {
    String versions = "contract.inputs.events.versions={v1: {}, v2: {}}";

    assertThat(ofRealKeys(folder, versions).shortfall()).contains("version v2 of events");
    assertThat(
            ofRealKeys(folder, versions, "workload.inputs.events.versions={v1: 1, v2: 0}")
                .shortfall())
        .doesNotContain("version");
  }

  /** A job that throws at any key but its recording's. */
  static TimeRun ofRealKeys(Path folder, String... settings) throws Exception {
    return behindRecords(folder, "real-keys", settings);
  }

  private static TimeRun behindRecords(Path folder, String release, String... settings)
      throws Exception {
    String version = String.join("", settings).contains("v1") ? "\"version\":\"v1\"," : "";
    String line =
        "{%s\"partition\":0,\"ts\":%d,\"payload\":\"{'key':'real-%3$d','time':%2$d,'amount':%4$d}\"}"
            .replace("'", "\\\"");
    Files.write(
        folder.resolve("events.jsonl"),
        IntStream.range(0, 600)
            .mapToObj(
                n -> line.formatted(version, 1_767_600_000_000L + 500L * n, n % 5, 1 + n % 50))
            .toList());
    Stream<String> recording =
        Stream.of(
            "faults.search=none",
            "workload.inputs.events.recorded=events.jsonl",
            "contract.inputs.events.time-unit=millis");
    return TimeRun.of(
        folder,
        Files.readString(new Releases(folder, "2.3").spec(release, false)),
        LongStream.of(1),
        Stream.concat(recording, Stream.of(settings)).toArray(String[]::new));
  }

  private void record(String topic, String field) throws Exception {
    Files.write(
        folder.resolve(topic + ".jsonl"),
        IntStream.range(0, 120)
            .mapToObj(
                n ->
                    "{\"key\":\"k%d\",\"time\":%d,\"%s\":%d}"
                        .formatted(
                            n % 5, 1_767_600_000_000L + 20_000L * n + 7_000, field, 1 + n % 50))
            .toList());
  }

  private Verdict recorded(String... settings) throws Exception {
    Files.write(
        folder.resolve("events.jsonl"),
        IntStream.range(0, 600)
            .mapToObj(
                n ->
                    "{\"key\":\"k%d\",\"time\":%d,\"amount\":%d}"
                        .formatted(n % 5, 1_767_600_000_000L + 500L * n, 1 + n % 50))
            .toList());
    Stream<String> recording =
        Stream.of(
            "workload.inputs.events.recorded=events.jsonl",
            "contract.inputs.events.time-unit=millis");
    String[] all = Stream.concat(recording, Stream.of(settings)).toArray(String[]::new);
    return TimeRun.ofSeed(folder, Basis.WINDOW, 1, all).verdicts().get(0);
  }
}
