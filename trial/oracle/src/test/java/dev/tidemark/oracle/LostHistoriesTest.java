package dev.tidemark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rolled-back rows that their history's arrivals alone do not settle. */
class LostHistoriesTest {
  private static final String RACING =
      """
      workload: {events: 6, keys: 1, span: 1m, late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        model: '%s'
        inputs:
          in: {format: json, key: k, time: t, fields: {x: long 1..9}, watermarks: 5s}
        outputs:
          out: {guarantee: at-least-once}
      """;
  private static final String JOINED =
      """
      workload: {events: 40, keys: 1, span: 1m, late: 0, too-late: 0, edges: never, inputs: {a: {partitions: 1}, b: {partitions: 1, share: 50%}}}
      contract:
        inputs:
          a: {format: json, key: k, time: t, fields: {x: long 1..9}, watermarks: 5s}
          b: {format: json, key: k, time: t, fields: {y: long 5..5}, watermarks: 5s}
        window: {input: a, tumbling: 1h, late: dropped}
        join: {input: b, kind: as-of, late: used, lineage: values-only}
        outputs:
          out: {guarantee: at-least-once, fields: {k: key, start: window.start, n: count(), y: 'coalesce(partner.y, 0)'}}
      """;

  /** At each event's time, it says how many events it has had. */
  public static final class Counts implements SequentialModel {
    private int events;

    @Override
    public void onEvent(String input, Values event, Context context) {
      events++;
      context.setTimer(context.time());
    }

    @Override
    public void onTimer(Context context) {
      context.emit("out", Map.of("at", context.time(), "n", events));
    }
  }

  /**
   * The watermark is restored ahead of all events, so the earliest timer may fire before any later
   * one.
   */
  @ParameterizedTest
  @CsvSource({"5, PASS", "7, FAIL"})
  void someOrderOfItsTimersMustGiveARow(int count, Outcome outcome) {
    ScriptedJob job = new ScriptedJob(RACING.formatted(Counts.class.getName()), 1);
    job.advance(Long.MAX_VALUE / 2, () -> {});
    job.checkpoint();
    job.restart();
    job.write(0, Map.of("at", take(job).get(0).time(), "n", count), 0);
    job.restart();
    take(job).stream()
        .map(Fact::time)
        .distinct()
        .forEach(time -> job.write(0, Map.of("at", time, "n", 6), 0));
    job.finish();

    assertThat(job.outcome())
        .as("%s %s", job.findings.list(), job.judge.doubt())
        .isEqualTo(outcome);
  }

  @ParameterizedTest
  @CsvSource({
    "5, true, PASS",
    "0, false, PASS",
    "0, true, FAIL",
    "6, true, FAIL",
    "6, false, FAIL"
  })
  void aRowMustHaveAPartnerThatTheLogHas_andNoOlderOneThanItsCheckpoint(
      int partner, boolean saved, Outcome outcome) {
    ScriptedJob job = new ScriptedJob(JOINED, 1);
    if (saved) {
      job.forEach(1, job::arriveAsPartner);
    }
    job.checkpoint();
    fire(job, partner);
    job.restart();
    job.forEach(1, job::arriveAsPartner);
    fire(job, 5);
    job.finish();

    assertThat(job.outcome()).as("%s", job.findings.list()).isEqualTo(outcome);
  }

  private static void fire(ScriptedJob job, int partner) {
    Map<Long, List<Fact>> windows =
        take(job).stream()
            .collect(
                Collectors.groupingBy(
                    event -> event.time() - Math.floorMod(event.time(), 3_600_000)));
    job.advance(Long.MAX_VALUE, () -> {});
    windows.forEach(
        (start, events) ->
            job.write(
                0,
                Map.of(
                    "k",
                    Objects.requireNonNull(events.get(0).fields().get("k")),
                    "start",
                    start,
                    "n",
                    events.size(),
                    "y",
                    partner),
                events.stream().mapToLong(Fact::lineage).sum()));
  }

  private static List<Fact> take(ScriptedJob job) {
    List<Fact> events = new ArrayList<>();
    job.forEach(0, events::add);
    events.forEach(event -> job.arrive(event, event.key()));
    return events;
  }
}
