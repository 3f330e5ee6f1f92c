package dev.tidemark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.verdict.Outcome;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key's last row comes from a lost history, for an event that is late in the replay. */
class ZombieRowsOfAModelTest {
  private static final String SPEC =
      """
      workload: {events: 3, keys: 1, span: 1h, late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        model: '%s'
        inputs:
          in: {format: json, key: k, time: t, fields: {k: string}, watermarks: 5s}
        outputs:
          out: {guarantee: upsert, key: k}
      """;

  /** A key is busy from an event that is on time until that event's timer. */
  public static final class Presence implements SequentialModel {
    @Override
    public void onEvent(String input, Values event, Context context) {
      if (context.time() > context.watermark()) {
        context.emit("out", row(context.key(), context.time(), "busy"));
        context.setTimer(context.time());
      }
    }

    @Override
    public void onTimer(Context context) {
      context.emit("out", row(context.key(), context.time(), "idle"));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false, PASS", "true, false, PASS", "false, true, PASS", "true, true, FAIL"})
  void itIsStaleOnlyIfAZombieWroteItOverTheReplay(
      boolean byAZombie, boolean replayWrites, Outcome outcome) {
    ScriptedJob job = new ScriptedJob(SPEC.formatted(Presence.class.getName()), 1);
    takeOnTime(job);
    job.checkpoint();

    Fact second = arrive(job);
    if (!byAZombie) {
      job.write(0, row(second, "busy"), second.lineage());
    }
    job.restart();

    job.advance(second.time(), () -> {});
    arrive(job);
    if (replayWrites) {
      takeOnTime(job);
    } else {
      job.advance(Long.MAX_VALUE / 2, () -> {});
      arrive(job);
    }
    if (byAZombie) {
      job.commitAsZombie(0, row(second, "busy"), second.lineage());
    }
    job.finish();

    assertThat(job.outcome())
        .as("%s %s", job.findings.list(), job.judge.doubt())
        .isEqualTo(outcome);
  }

  private static void takeOnTime(ScriptedJob job) {
    Fact event = arrive(job);
    job.write(0, row(event, "busy"), event.lineage());
    job.advance(event.time(), () -> job.write(0, row(event, "idle"), event.lineage()));
  }

  private static Fact arrive(ScriptedJob job) {
    Fact event = Objects.requireNonNull(job.read(0));
    job.arrive(event, event.key());
    return event;
  }

  private static Map<String, Object> row(Fact event, String state) {
    return row(Objects.requireNonNull(event.fields().get("k")), event.time(), state);
  }

  private static Map<String, Object> row(Object key, long since, String state) {
    return Map.of("k", key, "since", since, "state", state);
  }
}
