package dev.tidemark.guard;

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
import java.util.stream.IntStream;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws histories of failovers, deployments, rescales, drains and replays, and runs them on real
 * Flink. The build runs it on 1.20 and on 2.3. {@code -Dhistories=N} draws more.
 */
@Tag("any-flink")
@Timeout(300)
class DrawnHistoriesIT {
  private enum Step {
    FAILOVER,
    FROM_A_SAVEPOINT,
    FROM_A_CHECKPOINT,
    DRAIN
  }

  /** Names the timeline of each deployment, by its number. An empty name is none. */
  private interface Naming {
    String of(int deployment);
  }

  private static final List<Step> DEPLOYMENTS =
      List.of(Step.FROM_A_SAVEPOINT, Step.FROM_A_CHECKPOINT, Step.DRAIN);
  private static final List<Step> ALL = List.of(Step.values());

  @TempDir private Path folder;
  private MiniCluster cluster;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("histories", 2));
  }

  @BeforeEach
  void start() throws Exception {
    assertThat(EnvironmentInformation.getVersion()).startsWith(System.getProperty("flink", "1.20"));
    cluster = RealFlink.start();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underOneNameNoPurgedWindowFiresAgain(int seed) throws Exception {
    List<Step> undrained = List.of(Step.FAILOVER, Step.FROM_A_SAVEPOINT, Step.FROM_A_CHECKPOINT);

    assertThat(windows(run(seed, undrained, true, any -> "first"))).doesNotHaveDuplicates();
    List<String> ofPlainFlink = windows(run(seed, undrained, false, any -> ""));
    assertThat(ofPlainFlink.stream().distinct().count()).isLessThan(ofPlainFlink.size());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underANewNameOrNoneADeploymentGivesPlainFlinksRows(int seed) throws Exception {
    Naming newOrNone = number -> (number + seed) % 4 < 2 ? "" : "number " + number;

    assertThat(run(seed, DEPLOYMENTS, true, newOrNone))
        .isEqualTo(run(seed, DEPLOYMENTS, false, any -> ""));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theWatermarkIsRestoredExactlyOnTheSameTimelineAndWithoutADrain(int seed) throws Exception {
    Random random = new Random(~seed);
    List<String> names = List.of("", "first", "first", "first", "second");

    assertThat(run(seed, ALL, true, any -> names.get(random.nextInt(names.size()))))
        .anyMatch(row -> row.startsWith("late"));
  }

  /** Each row's key and window. */
  private static List<String> windows(List<String> rows) {
    List<String> windows = new ArrayList<>(rows);
    windows.removeIf(row -> row.startsWith("late"));
    windows.replaceAll(row -> row.substring(0, row.indexOf(':')));
    return windows;
  }

  /** Takes each kind of step twice, holds the rows to the model's, and returns them. */
  private List<String> run(int seed, List<Step> kinds, boolean guarded, Naming naming)
      throws Exception {
    Random random = new Random(31L * seed);
    List<Step> steps = new ArrayList<>(kinds);
    steps.addAll(kinds);
    Collections.shuffle(steps, random);
    // Without a guard, records in flight would make the rows depend on timing.
    boolean unaligned = guarded && seed % 2 == 1;
    ScriptedJob job = new ScriptedJob(cluster, folder, guarded);
    WindowModel model = new WindowModel();
    int deployments = 0;
    String name = naming.of(deployments);
    long now = write(random, 60_000);
    job.deploy(2, options(name, unaligned));
    for (Step step : steps) {
      if (step == Step.FAILOVER) {
        job.checkpoint();
        model.restore(guarded);
      } else {
        end(job, step, model);
        String before = name;
        name = naming.of(++deployments);
        model.restore(guarded && !name.isEmpty() && name.equals(before));
        job.deploy(1 + random.nextInt(3), options(name, unaligned));
      }
      now = write(random, now);
      // After a deployment, this restores the same snapshot once more, which changes no row.
      if (random.nextInt(3) == 0 || step == Step.FAILOVER) {
        job.fail();
      }
    }
    List<String> rows = job.stop(true);
    assertThat(rows).as("after %s", steps).isEqualTo(model.drain());
    return rows;
  }

  private static void end(ScriptedJob job, Step step, WindowModel model) throws Exception {
    if (step == Step.FROM_A_CHECKPOINT) {
      job.cancelAfterACheckpoint();
    } else if (step == Step.DRAIN) {
      assertThat(job.stop(true)).isEqualTo(model.drain());
    } else {
      job.stop(false);
    }
  }

  private static Map<String, String> options(String name, boolean unaligned) {
    Map<String, String> options = new HashMap<>();
    options.put("execution.checkpointing.unaligned.enabled", String.valueOf(unaligned));
    if (!name.isEmpty()) {
      options.put("tidemark.guard.timeline", name);
    }
    return options;
  }

  /**
   * Writes stragglers, a replay and live events, in any order, and returns the time that the live
   * ones have reached. A straggler comes first, since only then can a lost watermark show.
   */
  private static long write(Random random, long start) {
    List<Long> entries = new ArrayList<>(List.of(start - 2_000));
    long now = start;
    for (int burst = 0; burst < 4; burst++) {
      int kind = burst == 3 ? 0 : random.nextInt(3);
      for (int count = 0; count < 100; count++) {
        if (kind == 0) {
          now += random.nextInt(100);
          entries.add(now);
        } else {
          entries.add(kind == 1 ? now - random.nextInt(10_000) : start - 50_000 + 100L * count);
        }
        if (kind != 1 && random.nextInt(20) == 0) {
          entries.add(TICK);
        }
      }
    }
    entries.add(TICK);
    LOG.addAll(entries);
    return now;
  }
}
