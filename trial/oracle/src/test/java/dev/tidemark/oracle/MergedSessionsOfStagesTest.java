package dev.tidemark.oracle;

import static dev.tidemark.verdict.FindingKind.DUPLICATE;
import static dev.tidemark.verdict.FindingKind.LOST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.verdict.FindingKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Late events lengthen one session of a stage, which so has a row for each of its lengths. */
class MergedSessionsOfStagesTest {
  private static final long GAP = 3_600_000;
  private static final String SPEC =
      """
      workload: {events: 20, keys: 1, span: 5m, late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: long 0..0, x: long 1..1000}, watermarks: 20s}
        stages:
          visit:
            key: k
            window: {session: 1h, lateness: 1d, late: dropped}
            fields: {opened: window.start, closed: window.end, total: sum(x)}
        outputs:
          out: {from: visit, guarantee: upsert, key: [k, opened, closed]}
      """;

  private ScriptedJob job = new ScriptedJob(SPEC, 1);
  private String recordKey = "";

  @Test
  void partsThatStayAreDuplicates() {
    run(false, false);
    assertThat(finish()).containsExactly(DUPLICATE);
  }

  @Test
  void aJobThatDeletesThePartsPasses() {
    run(true, false);
    assertThat(finish()).isEmpty();
  }

  @Test
  void aJobThatWritesOverThePartsPasses() {
    job = new ScriptedJob(SPEC.replace("[k, opened, closed]", "[k, opened]"), 1);
    run(false, true);
    assertThat(finish()).isEmpty();
  }

  @Test
  void aDeletedSessionThatNoneMergedIsLost() {
    run(true, false);
    job.deleteFromTable(0, recordKey);
    assertThat(finish()).containsExactly(LOST);
  }

  private void run(boolean deletesParts, boolean keyedByStart) {
    List<Fact> events = new ArrayList<>();
    job.forEach(0, events::add);
    events.sort(Comparator.comparingLong(Fact::time));
    long start = events.get(0).time();
    job.advance(start + 2 * GAP, () -> {});
    long total = 0;
    long lineage = 0;
    for (Fact event : events) {
      total += event.get("x");
      lineage += event.lineage();
      long end = event.time() + GAP;
      job.arrive(event, event.key());
      job.fire(0, lineage, end, event.key());
      if (deletesParts && !recordKey.isEmpty()) {
        job.deleteFromTable(0, recordKey);
      }
      recordKey = start + "/" + (keyedByStart ? "" : end);
      Map<String, Long> row = Map.of("k", 0L, "opened", start, "closed", end, "total", total);
      job.addToTable(0, row, lineage, recordKey);
    }
  }

  private List<FindingKind> finish() {
    job.advance(Long.MAX_VALUE, () -> {});
    return job.finish();
  }
}
