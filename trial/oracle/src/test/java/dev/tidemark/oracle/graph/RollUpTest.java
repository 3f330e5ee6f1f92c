package dev.tidemark.oracle.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.ScriptedJob;
import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.taps.Step;
import dev.tidemark.verdict.FindingKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One session fires at each event. Each window of the roll-up keeps the newest total that it gets,
 * which is all that a job can do.
 */
class RollUpTest {
  private static final long GAP = 3_600_000;
  private static final String SPEC =
      """
      workload: {events: 24, keys: 1, span: 5m, late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: long 0..0}, watermarks: 20s}
        stages:
          visit:
            key: k
            window: {session: 1h, lateness: 1d, late: dropped, early: true}
            fields: {n: count(), tier: count() %% %d}
            filter: n >= %d and n <= %d
          roll:
            key: tier
            window: {tumbling: %dms, lateness: 1d, late: dropped, updates: %s}
            fields: {n: sum(n)}
        outputs:
          out: {fields: {n: n}}
      """;

  private enum Form {
    WITH_FIELDS,
    WITHOUT_FIELDS,
    BY_THE_CLOCK
  }

  private record Pane(long key, long end) {}

  private record Held(long lineage, long events) {}

  @ParameterizedTest
  @CsvSource({
    "1, 0, 99, 86400000, replace,",
    "1, 5, 99, 86400000, replace,",
    "1, 0, 99,    60000, replace, DUPLICATE",
    "2, 0, 99, 86400000, replace, DUPLICATE",
    "1, 0,  5, 86400000, replace, WRONG_TOTAL",
    "2, 0,  5,    60000, add,"
  })
  void itFailsIfAnUpdateCannotReachTheTotalThatItReplaces(
      int tiers, int least, int most, long size, String updates, @Nullable FindingKind kind) {
    assertThat(Form.values())
        .allSatisfy(
            form ->
                assertThat(judge(form, tiers, least, most, size, updates))
                    .isEqualTo(kind == null ? List.of() : List.of(kind)));
  }

  private static List<FindingKind> judge(
      Form form, int tiers, int least, int most, long size, String updates) {
    String spec = SPEC.formatted(tiers, least, most, size, updates);
    ScriptedJob job =
        new ScriptedJob(
            switch (form) {
              case WITH_FIELDS -> spec;
              case WITHOUT_FIELDS ->
                  spec.replace("fields: {n: sum(n)}", "").replace("{n: n}", "{n: ignored}");
              case BY_THE_CLOCK ->
                  spec.replace(
                      "lateness: 1d, late: dropped, updates", "processing-time: true, updates");
            },
            1);
    List<Fact> events = new ArrayList<>();
    job.forEach(0, events::add);
    events.sort(Comparator.comparingLong(Fact::time));
    Map<Pane, Held> panes = new LinkedHashMap<>();
    long lineage = 0;
    long count = 0;
    for (Fact event : events) {
      lineage += event.lineage();
      long stamp = event.time() + GAP - 1;
      job.arrive(event, 0);
      job.fire(0, lineage, stamp + 1, 0);
      if (++count >= least && count <= most) {
        job.step(1, Step.ARRIVED, lineage, stamp, count % tiers);
        panes.merge(
            new Pane(count % tiers, stamp - Math.floorMod(stamp, size) + size),
            new Held(lineage, count),
            (old, next) ->
                new Held(
                    old.lineage + next.lineage,
                    next.events + (updates.equals("add") ? old.events : 0)));
      }
    }
    job.advance(
        Long.MAX_VALUE,
        () ->
            panes.forEach(
                (pane, held) -> {
                  job.fire(1, held.lineage, pane.end, pane.key);
                  job.write(0, Map.of("n", held.events), held.lineage);
                }));

    return job.finish();
  }
}
