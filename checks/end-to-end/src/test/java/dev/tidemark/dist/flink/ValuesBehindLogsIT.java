package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.verdict.MutantCount;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Proof;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
