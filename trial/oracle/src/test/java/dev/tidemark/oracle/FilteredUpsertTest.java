package dev.tidemark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.SummingJob.Row;
import dev.tidemark.verdict.FindingKind;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An upsert of the totals below a limit. Late events take some of them beyond it. */
class FilteredUpsertTest {
  private static final long LIMIT = 1_500;
  private static final int SEEDS = 6;
  private static final String SPEC =
      """
      workload: {events: 600, keys: 8, span: 10m, late: 25%%, too-late: 0, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, time: t, fields: {k: string, x: long 1..1000}, watermarks: 5s}
        %s
        outputs:
          totals: {guarantee: upsert, %s}
      """;
  private static final List<String> SPECS =
      List.of(
          SPEC.formatted(
              "window: {tumbling: 20s, lateness: 40s, late: dropped}",
              "filter: sum(x) < 1500, fields: {k: key, start: window.start, sum: sum(x)}"),
          ofStages("small: {filter: sum < 1500}"),
          ofStages("small: {filter: sum < 1500}, more: {fields: {sum: sum + 0}}"),
          ofStages(
              "tiny: {from: sums, filter: sum < 0}, small: {from: sums, filter: sum < 1500}, both: {from: [tiny, small]}"));

  enum Habit {
    DELETES_WHAT_IT_WROTE,
    DELETES_EACH_TIME,
    KEEPS_THE_ROW(FindingKind.WRONG_TOTAL),
    DELETES_BEFORE_AN_UPDATE(FindingKind.LOST),
    DELETES_AFTER_AN_UPDATE(FindingKind.LOST);

    @SuppressWarnings("ImmutableEnumChecker")
    final List<FindingKind> found;

    Habit(FindingKind... found) {
      this.found = List.of(found);
    }
  }

  private static String ofStages(String stages) {
    return SPEC.formatted(
        "stages: {sums: {key: k, window: {tumbling: 20s, lateness: 40s, late: dropped}, fields: {start: window.start, sum: sum(x)}}, %s}"
            .formatted(stages),
        "key: [k, start], fields: {k: k, start: start, sum: sum}");
  }

  @ParameterizedTest
  @EnumSource
  void aRowIsDeletedJustIfItsTotalLeavesTheFilter(Habit habit) {
    for (String spec : SPECS) {
      for (long seed = 0; seed < SEEDS; seed++) {
        ScriptedJob job = new ScriptedJob(spec, seed);
        Set<String> standing = new HashSet<>();
        SummingJob summing =
            new SummingJob(job, seed, false, row -> write(job, habit, row, standing));
        summing.crashes = false;
        summing.run();

        assertThat(job.finish()).as("seed %d of %s", seed, spec).isEqualTo(habit.found);
      }
    }
  }

  @Test
  void aJobThatAlwaysDeletesPassesThoughRestartsLeaveRows() {
    for (String spec : SPECS) {
      for (long seed = 0; seed < 4 * SEEDS; seed++) {
        ScriptedJob job = new ScriptedJob(spec, seed);
        SummingJob summing =
            new SummingJob(
                job, seed, false, row -> write(job, Habit.DELETES_EACH_TIME, row, new HashSet<>()));
        summing.zombiesWait = false;
        summing.run();
        job.finish();

        assertThat(job.findings.list()).as("seed %d of %s", seed, spec).isEmpty();
      }
    }
  }

  private static void write(ScriptedJob job, Habit habit, Row row, Set<String> standing) {
    if (row.output() != 0) {
      return;
    }
    String key = row.window().toString();
    if ((Long) Objects.requireNonNull(row.fields().get("sum")) >= LIMIT) {
      if (habit == Habit.DELETES_EACH_TIME
          || (standing.remove(key) && habit != Habit.KEEPS_THE_ROW)) {
        job.deleteFromTable(0, key);
      }
      return;
    }
    boolean updates = !standing.add(key);
    if (updates && habit == Habit.DELETES_BEFORE_AN_UPDATE) {
      job.deleteFromTopic(0, key);
    }
    job.addToTable(0, row.fields(), row.lineage(), key);
    if (updates && habit == Habit.DELETES_AFTER_AN_UPDATE) {
      job.deleteFromTable(0, key);
    }
  }
}
