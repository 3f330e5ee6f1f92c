package dev.tidemark.oracle.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.ScriptedJob;
import dev.tidemark.oracle.ScriptedJob.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A guard holds events until a watermark comes, and hands them to its window before that. */
class ReleasedRecordsTest {
  private static final String SPEC =
      """
      workload: {events: 50, keys: 1, span: 5m, late: 0, too-late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: long 0..0, x: long 1..1000}, watermarks: 30s}
        stages:
          sums: {key: k, window: {tumbling: 1m, late: dropped}, fields: {x: sum(x)}}
        outputs: {sums: {}}
      """;

  private static List<?> findings(BiConsumer<ScriptedJob, Runnable> handOver) {
    ScriptedJob job = new ScriptedJob(SPEC, 3);
    List<Fact> held = new ArrayList<>();
    job.forEach(0, held::add);
    job.advance(
        Long.MAX_VALUE,
        () -> {
          handOver.accept(job, () -> held.forEach(event -> job.arrive(event, 0)));
          held.stream()
              .collect(Collectors.groupingBy(event -> Math.floorDiv(event.time(), 60_000)))
              .forEach((minute, events) -> fire(job, minute, events));
        });
    job.finish();
    return job.findings.list();
  }

  private static void fire(ScriptedJob job, long minute, List<Fact> events) {
    long lineage = events.stream().mapToLong(Fact::lineage).sum();
    long sum = events.stream().mapToLong(event -> event.get("x")).sum();
    job.fire(0, lineage, (minute + 1) * 60_000, 0);
    job.write(0, Map.of("k", 0, "x", sum), lineage);
  }

  @Test
  void theyAreNotLateByTheWatermarkThatReleasesThem() {
    assertThat(findings(ScriptedJob::release)).isEmpty();
  }

  @Test
  void othersThatFollowThatWatermarkAre() {
    assertThat(findings((job, arrivals) -> arrivals.run())).isNotEmpty();
  }
}
