package dev.tidemark.oracle.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.ScriptedJob;
import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.taps.Step;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every event reaches the window, whose function skips those below some bound. */
class SkippedRecordsTest {
  private static final long SIZE = 20_000;
  private static final String SPEC =
      """
      workload: {events: 90, keys: 1, span: 10m, late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: long 0..0, x: long 1..9}, filter: x >= 6, watermarks: 5s}
        stages:
          sums: {key: k, window: {tumbling: 20s, late: dropped}, fields: {n: count(), top: max(x)}}
        outputs:
          out: {fields: {n: %s, top: top}}
      """;

  @ParameterizedTest
  @CsvSource({
    "n, 6, false, PASS",
    "n, 5, false, FAIL",
    "n, 6, true, FAIL",
    "ignored, 5, false, FAIL"
  })
  void itMayIfACountShowsThatItDid(String count, long least, boolean emitsEmpty, Outcome outcome) {
    ScriptedJob job = new ScriptedJob(SPEC.formatted(count), 1);
    Map<Long, List<Fact>> byEnd = new TreeMap<>();
    job.forEach(
        0,
        event -> {
          job.arrive(event, 0);
          long end = event.time() - Math.floorMod(event.time(), SIZE) + SIZE;
          byEnd.computeIfAbsent(end, first -> new ArrayList<>()).add(event);
        });
    job.advance(
        Long.MAX_VALUE,
        () ->
            byEnd.forEach(
                (end, events) -> {
                  long lineage = events.stream().mapToLong(Fact::lineage).sum();
                  LongSummaryStatistics kept =
                      events.stream()
                          .mapToLong(each -> each.get("x"))
                          .filter(x -> x >= least)
                          .summaryStatistics();
                  job.step(0, Step.FIRED, lineage, end - 1, 0);
                  if (kept.getMax() >= 6 || emitsEmpty) {
                    job.step(0, Step.EMITTED, lineage, end - 1, 0);
                    job.write(
                        0,
                        Map.of("n", kept.getCount(), "top", Math.max(0, kept.getMax())),
                        lineage);
                  }
                }));
    job.finish();

    assertThat(job.outcome()).as("%s", job.findings.list()).isEqualTo(outcome);
  }
}
