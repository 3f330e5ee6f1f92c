package dev.tidemark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.oracle.ScriptedJob.Fact;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A copy of the model must judge a lost history as a new instance does from the first event. */
public class LostBranchesTest {
  private static final String SPEC =
      """
      workload: {events: 200, keys: 4, late: 0, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        model: '%s'
        inputs:
          in: {format: json, key: k, time: t, fields: {k: string, x: long 1..1000}, watermarks: 5s}
        outputs:
          out: {%s}
      """;
  private static final int EVENTS_OF_A_STRETCH = 20;
  private static final AtomicInteger CALLS = new AtomicInteger();

  /** Its rows depend on the order of a key's events, and on those of the other keys. */
  public static class Running implements SequentialModel {
    private final Map<String, long[]> sums = new HashMap<>();
    private long events;

    @Override
    public void onEvent(String input, Values event, Context context) {
      CALLS.incrementAndGet();
      long[] sum = sums.computeIfAbsent(context.key(), first -> new long[1]);
      sum[0] += event.getLong("x");
      context.emit("out", Map.of("k", context.key(), "sum", sum[0], "n", ++events));
    }
  }

  /** It cannot be copied. */
  public static final class RunningWithAThread extends Running {
    final Thread maker = Thread.currentThread();
  }

  /** The job's own state. */
  private record Sums(Map<Object, Long> byKey, long[] events) {
    Sums copy() {
      return new Sums(new HashMap<>(byKey), events.clone());
    }
  }

  private record Run(Outcome outcome, String findings, int arrivals, int calls) {}

  static LongStream seeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRightJobCostsOneCallForEachArrival(long seed) {
    Run copied = run(Running.class, seed, 0);
    Run replayed = run(RunningWithAThread.class, seed, 0);

    assertThat(List.of(copied.outcome, replayed.outcome)).containsOnly(Outcome.PASS);
    assertThat(copied.calls).isEqualTo(copied.arrivals);
    assertThat(replayed.calls).isGreaterThan(copied.arrivals);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWrongRowOfALostHistoryIsFoundInTheSameWords(long seed) {
    Run copied = run(Running.class, seed, 1);

    assertThat(copied.outcome).isEqualTo(Outcome.FAIL);
    assertThat(copied.findings).isEqualTo(run(RunningWithAThread.class, seed, 1).findings);
  }

  /**
   * @param error is added to the last row of each stretch that is lost
   */
  private static Run run(Class<?> model, long seed, int error) {
    String output = seed % 3 == 0 ? "guarantee: upsert, key: k" : "guarantee: at-least-once";
    ScriptedJob job = new ScriptedJob(SPEC.formatted(model.getName(), output), seed);
    Random random = new Random(seed);
    Sums saved = new Sums(new HashMap<>(), new long[1]);
    int arrivals = 0;
    for (int stretch = 0, taken = 1; taken > 0; stretch++) {
      boolean lost = stretch == 3 || random.nextInt(3) == 0;
      Sums sums = saved.copy();
      taken = takeStretch(job, sums, random, lost ? error : 0);
      arrivals += taken;
      if (lost) {
        job.restart();
      } else {
        job.checkpoint();
        saved = sums;
      }
    }
    CALLS.set(0);
    job.finish();
    return new Run(job.outcome(), job.findings.list().toString(), arrivals, CALLS.get());
  }

  private static int takeStretch(ScriptedJob job, Sums sums, Random random, int error) {
    List<Fact> events = new ArrayList<>();
    while (events.size() < EVENTS_OF_A_STRETCH) {
      Fact next = job.read(0);
      if (next == null) {
        break;
      }
      events.add(next);
    }
    Collections.shuffle(events, random);
    for (int at = 0; at < events.size(); at++) {
      Fact event = events.get(at);
      Object key = Objects.requireNonNull(event.fields().get("k"));
      long sum = sums.byKey.merge(key, event.get("x"), Long::sum);
      job.arrive(event, event.key());
      job.write(
          0,
          Map.of(
              "k", key, "sum", sum + (at == events.size() - 1 ? error : 0), "n", ++sums.events[0]),
          event.lineage());
    }
    return events.size();
  }
}
