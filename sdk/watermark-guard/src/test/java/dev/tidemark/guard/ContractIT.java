package dev.tidemark.guard;

import static dev.tidemark.guard.ScriptedSource.DELAYED_END;
import static dev.tidemark.guard.ScriptedSource.END;
import static dev.tidemark.guard.ScriptedSource.IDLE;
import static dev.tidemark.guard.ScriptedSource.LOG;
import static dev.tidemark.guard.ScriptedSource.TICK;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Beside plain Flink on the same history, the guard withholds only events that were too late before
 * a restore. Those reach the late output and the metric, and the job never stops. The build runs
 * this on Flink 1.20 and on 2.3. {@code -Dhistories=N} draws more.
 */
@Tag("any-flink")
@Timeout(300)
class ContractIT {
  private static final long YEAR_MILLIS = 365 * 86_400_000L;
  private static final long START_MILLIS = 600_000;

  private enum Step {
    FAILOVER,
    SAME_NAME,
    SAME_NAME_FROM_A_CHECKPOINT,
    NEW_NAME,
    DRAIN
  }

  /** What comes last before a restore. */
  private enum Last {
    WATERMARK,
    IDLENESS,
    END_OF_TIME,
    DELAYED_END_OF_TIME,
    WRONG_YEAR
  }

  @TempDir private Path folder;
  private MiniCluster cluster;

  static Stream<Arguments> histories() {
    return IntStream.range(0, Integer.getInteger("histories", 1))
        .boxed()
        .flatMap(seed -> Stream.of(Shape.values()).map(shape -> Arguments.of(shape, seed)));
  }

  @BeforeEach
  void start() throws Exception {
    cluster = RealFlink.start(GuardMetric.OPTIONS);
    GuardMetric.take();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("histories")
  void itWithholdsOnlyWhatWasTooLateBeforeARestore(Shape shape, int seed) throws Exception {
    Set<Integer> withheld = new TreeSet<>(run(shape, seed, false).counted);
    History guarded = run(shape, seed, true);
    withheld.removeAll(guarded.counted);
    if (shape.races()) {
      withheld.removeAll(guarded.behindTheSource);
    }

    // Where channels race, plain Flink may drop the same events, so only the guarded run can tell.
    Set<Integer> stopped = new TreeSet<>(shape.races() ? guarded.behindTheRestored : withheld);
    stopped.removeAll(guarded.counted);
    if (shape.races()) {
      stopped.removeAll(guarded.behindTheSource);
    }
    assertThat(stopped).isNotEmpty();
    assertThat(withheld).isSubsetOf(guarded.behindTheRestored);
    assertThat(GuardMetric.take()).isGreaterThanOrEqualTo(withheld.size());
    if (shape.hasLateOutput()) {
      assertThat(guarded.late).containsAll(withheld);
    }
  }

  /** The same log is also that of a true jump by a year, with stragglers after it. */
  @Test
  void afterAWrongYearEachEventIsInTheLateOutputAndTheMetric() throws Exception {
    ScriptedJob job = new ScriptedJob(cluster, folder, true);
    LOG.addAll(List.of(START_MILLIS + YEAR_MILLIS, TICK));
    job.deploy(2, options(Shape.WINDOW, 0));
    job.stop(false);
    // The second of each two is behind the source's own watermark, but its window is not.
    LongStream.range(0, 50)
        .map(second -> START_MILLIS + 1_000 * second)
        .forEach(time -> LOG.addAll(List.of(time + 500, TICK, time)));
    job.deploy(2, options(Shape.WINDOW, 0));

    assertThat(job.stop(true)).filteredOn(row -> row.startsWith("late")).hasSize(100);
    assertThat(GuardMetric.take()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {END, DELAYED_END})
  void theWatermarkBeforeTheEndOfTimeIsRestored(long end) throws Exception {
    ScriptedJob job = new ScriptedJob(cluster, folder, true);
    LOG.addAll(List.of(1_000L, 5_000L, TICK, end));
    job.deploy(1, Map.of());
    job.checkpoint();
    LOG.addAll(List.of(1_000L, 9_000L));
    job.fail();

    assertThat(job.stop(true))
        .containsExactly(
            "key 0 from 1000: [0]", "key 0 from 9000: [5]", "key 1 from 5000: [1]", "late: [4]");
  }

  /** Each kind of restore comes once, and so does each kind of last entry before one. */
  private History run(Shape shape, int seed, boolean guarded) throws Exception {
    Random random = new Random(31L * seed + shape.ordinal());
    List<Step> steps = shuffled(Step.values(), random);
    List<Last> lasts = shuffled(Last.values(), random);
    ScriptedJob job = new ScriptedJob(cluster, folder, events -> shape.rowsOf(events, guarded));
    History history = new History(random, !shape.races());
    int timeline = 0;
    history.write(lasts.remove(0));
    job.deploy(2, options(shape, timeline));
    for (Step step : steps) {
      if (step == Step.FAILOVER) {
        job.checkpoint();
      } else if (step == Step.SAME_NAME_FROM_A_CHECKPOINT) {
        job.cancelAfterACheckpoint();
      } else {
        job.stop(step == Step.DRAIN);
      }
      timeline += step == Step.NEW_NAME ? 1 : 0;
      history.restore(step != Step.NEW_NAME && step != Step.DRAIN);
      history.write(lasts.isEmpty() ? Last.WATERMARK : lasts.remove(0));
      if (step == Step.FAILOVER) {
        job.fail();
      } else {
        job.deploy(1 + random.nextInt(3), options(shape, timeline));
      }
    }
    job.stop(true).forEach(history::note);
    return history;
  }

  private static <T> List<T> shuffled(T[] all, Random random) {
    List<T> list = new ArrayList<>(List.of(all));
    Collections.shuffle(list, random);
    return list;
  }

  private static Map<String, String> options(Shape shape, int timeline) {
    Map<String, String> options = new HashMap<>();
    options.put(Timeline.NAME.key(), "number " + timeline);
    options.put(Timeline.DROP_LATE.key(), String.valueOf(!shape.hasLateOutput()));
    return options;
  }

  /** Writes the log, and knows of each event which watermarks were ahead of it. */
  private static final class History {
    final Set<Integer> behindTheRestored = new TreeSet<>();
    final Set<Integer> behindTheSource = new TreeSet<>();
    final Set<Integer> counted = new TreeSet<>();
    final Set<Integer> late = new TreeSet<>();

    private final Random random;

    /** Where channels race, a record after an idle spell may be late with or without a guard. */
    private final boolean wakesFromIdleness;

    private long now = START_MILLIS;
    private long latest = Long.MIN_VALUE;
    private long sent = Long.MIN_VALUE;
    private long restored = Long.MIN_VALUE;

    History(Random random, boolean wakesFromIdleness) {
      this.wakesFromIdleness = wakesFromIdleness;
      this.random = random;
    }

    void restore(boolean keepsWatermark) {
      restored = keepsWatermark ? Math.max(restored, sent) : Long.MIN_VALUE;
      latest = Long.MIN_VALUE;
      sent = Long.MIN_VALUE;
    }

    /** A replay, and then live events with stragglers and idle spells among them. */
    void write(Last last) {
      LongStream.range(0, 30).forEach(count -> event(now - 50_000 + 200 * count));
      for (int count = 0; count < 150; count++) {
        now += 2L * random.nextInt(50);
        event(random.nextInt(4) == 0 ? now - 2L * random.nextInt(5_000) : now);
        if (random.nextInt(15) == 0) {
          tick();
        } else if (random.nextInt(50) == 0 && wakesFromIdleness) {
          LOG.add(IDLE);
        }
      }
      if (last == Last.WRONG_YEAR) {
        event(now + YEAR_MILLIS);
      }
      tick();
      if (last == Last.IDLENESS) {
        LOG.add(IDLE);
      } else if (last == Last.END_OF_TIME || last == Last.DELAYED_END_OF_TIME) {
        LOG.addAll(List.of(IDLE, last == Last.END_OF_TIME ? END : DELAYED_END));
      }
    }

    /** Times are even and watermarks odd, so no event is exactly at a watermark. */
    private void event(long time) {
      if (time < restored) {
        behindTheRestored.add(LOG.size());
      }
      if (time < sent) {
        behindTheSource.add(LOG.size());
      }
      latest = Math.max(latest, time);
      LOG.add(time);
    }

    private void tick() {
      sent = latest - 1;
      LOG.add(TICK);
    }

    void note(String row) {
      Stream.of(row.substring(row.indexOf('[') + 1, row.indexOf(']')).split(", "))
          .map(Integer::valueOf)
          .forEach((row.startsWith("late") ? late : counted)::add);
    }
  }
}
