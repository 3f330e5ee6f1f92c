package dev.tidemark.oracle.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.ScriptedJob;
import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.taps.Step;
import dev.tidemark.verdict.FindingKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A window's trigger waits, and another branch archives the input. */
class StatedDelaysTest {
  private static final long MINUTE = 60_000;
  private static final String SPEC =
      """
      workload: {events: 60, keys: 1, span: 10m, late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: long 0..0}, watermarks: 20s}
        stages:
          minute: {key: k, window: {tumbling: 1m, lateness: 1h, late: dropped}}
        outputs:
          totals: {from: minute, max-delay: 2m}
          archive: {from: in%s}
      """;

  @ParameterizedTest
  @CsvSource({
    "30, '', false",
    "30, ', max-delay: 5s', false",
    "1200, '', true",
    "1200, ', max-delay: 1h', true"
  })
  void aStageHasTheDelayOfTheOutputsThatItFeeds(long seconds, String archive, boolean late) {
    ScriptedJob job = new ScriptedJob(SPEC.formatted(archive), 1);
    Map<Long, Long> lineageByEnd = new TreeMap<>();
    for (Fact event = job.read(0); event != null; event = job.read(0)) {
      job.write(1, Map.of("k", 0), event.lineage());
      job.arrive(event, 0);
      lineageByEnd.merge(
          Math.floorDiv(event.time(), MINUTE) * MINUTE + MINUTE, event.lineage(), Long::sum);
    }
    job.advance(
        Long.MAX_VALUE,
        () ->
            lineageByEnd.forEach(
                (end, lineage) -> {
                  job.step(0, Step.TIMER, 0, end - 1 + seconds * 1_000, 0);
                  job.fire(0, lineage, end, 0);
                  job.write(0, Map.of("k", 0), lineage);
                }));

    assertThat(job.finish()).isEqualTo(late ? List.of(FindingKind.STALLED_RESULT) : List.of());
  }
}
