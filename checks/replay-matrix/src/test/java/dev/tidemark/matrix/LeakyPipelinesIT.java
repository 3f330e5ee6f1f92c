package dev.tidemark.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.leaky.LeakyFlinkJob;
import com.example.leaky.LeakyPipeline;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole trials of pipelines that leak, each run in two unlike JVMs in different orders. */
class LeakyPipelinesIT {
  private static final Path JAR = Path.of("target/leaky.jar").toAbsolutePath();

  /** The first seed whose first draw from 5,000 is 0. */
  private static final long UNLUCKY_SEED = 3767;

  @TempDir static Path folder;

  @BeforeAll
  static void pack() {
    String[] arguments = {"cf", JAR.toString(), "-C", "target/test-classes", "com"};
    ToolProvider jar = ToolProvider.findFirst("jar").orElseThrow();
    assertThat(jar.run(System.out, System.err, arguments)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"reference, uuid", "reference, earlier-trial", "flink-risk, flinks-state"})
  void aLeakThatNoResultDependsOnPassesAndReplays(String example, String leak) throws Exception {
    assertThat(replayed(example, leak, 1)).map(Verdict::outcome).containsOnly(Outcome.PASS);
  }

  /** The assumption lifts only the bar on sharing: either way, each trial gets a new field. */
  @Test
  void aFlinkJobsStaticFieldDoesNotOutliveItsTrial() throws Exception {
    String field = "Leaks.firstSeenMillis";
    assertThat(replayed("flink-risk", "earlier-trial", 1, "assume.harmless-statics=" + field))
        .map(Verdict::outcome)
        .containsOnly(Outcome.PASS);
    assertThat(replayed("flink-risk", "earlier-trial", 1))
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
              assertThat(verdict.ending().ranToEnd()).isTrue();
              assertThat(verdict.reason()).contains(field);
              assertThat(verdict.findings()).isEmpty();
            });
  }

  @ParameterizedTest
  @CsvSource({
    "reference, clock",
    "reference, enum-order",
    "reference, set-order",
    "reference, identity-hash",
    "reference, default-zone",
    "reference, default-locale",
    "flink-risk, identity-hash"
  })
  void resultsThatDependOnOrderOrTheClockFailAndReplay(String example, String leak)
      throws Exception {
    assertThat(replayed(example, leak, 1)).map(Verdict::outcome).contains(Outcome.FAIL);
  }

  @ParameterizedTest
  @CsvSource({
    "default-zone, pipeline.environment.TZ=UTC, PASS",
    "default-zone, pipeline.environment.TZ=Asia/Tokyo, FAIL",
    "default-zone, assume.utc-time-zone=true, PASS",
    "default-locale, pipeline.environment.LANG=en_GB.UTF-8, PASS",
    "default-locale, assume.english-locale=true, PASS"
  })
  void whatTheSpecNamesOrAssumesHoldsInEverySeed(String leak, String set, Outcome outcome)
      throws Exception {
    assertThat(replayed("reference", leak, 1, set)).map(Verdict::outcome).containsOnly(outcome);
  }

  @Test
  void digestsAndFindingsDoNotVaryWithTheZoneOrLocale() throws Exception {
    String variable = "pipeline.environment.";
    assertThat(
            replayed(
                "reference", "clock", 1, variable + "TZ=Asia/Kolkata", variable + "LANG=tr_TR"))
        .anyMatch(verdict -> !verdict.findings().isEmpty())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("coverage")
        .containsExactlyElementsOf(
            replayed("reference", "clock", 1, variable + "TZ=UTC", variable + "LANG=C"));
  }

  /** With no fault, only the hashes of two live processes can differ. */
  @Test
  void aKeyThatHoldsOneOfTheJdksEnumsFailsWithNoRestart() throws Exception {
    assertThat(replayed("flink-risk", "enum-key", 1, "faults.search=none"))
        .map(Verdict::outcome)
        .contains(Outcome.FAIL);
    assertThat(replayed("flink-risk", "name-key", 1, "faults.search=none"))
        .allMatch(verdict -> verdict.ending().ranToEnd() && verdict.findings().isEmpty());
  }

  /** In half of all seeds a restart loses the task manager, as it does in seeds 7 and 8. */
  @Test
  void aFlinkJobThatReliesOnAStaticFieldSetByMainFailsAfterARestart() throws Exception {
    assertThat(replayed("flink-risk", "set-by-main", 7))
        .map(Verdict::outcome)
        .contains(Outcome.FAIL);
  }

  @Test
  void aLeakInOneTrialOfThousandsFailsThatTrialAlone() throws Exception {
    assertThat(replayed("reference", "rare", UNLUCKY_SEED - 3))
        .filteredOn(verdict -> verdict.outcome() != Outcome.PASS)
        .map(verdict -> verdict.seed() + " " + verdict.outcome())
        .containsExactly(UNLUCKY_SEED + " " + Outcome.FAIL);
  }

  @ParameterizedTest
  @CsvSource({
    "reference, thread, start a thread, startsAThread",
    "reference, file, use the file overrides.txt, keeps",
    "flink-risk, thread, start a thread, startsAThread"
  })
  void whatCannotBeControlledIsInconclusiveWithItsCallSite(
      String example, String leak, String action, String method) throws Exception {
    String site = "com.example.leaky.Leaks." + method + "(Leaks.java:";
    assertThat(replayed(example, leak, 1))
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
              assertThat(verdict.reason()).contains(action + " at " + site, "\n\tat " + site);
            });
  }

  private static Collection<Verdict> replayed(
      String example, String leak, long firstSeed, String... more) throws Exception {
    boolean flink = example.startsWith("flink");
    int trials = flink ? 3 : 8;
    List<String> sets =
        new ArrayList<>(
            List.of(
                "workload.events=4000",
                "workload.keys=100",
                "pipeline.jars=[target/" + example + ".jar, '" + JAR + "']",
                "pipeline.entry-point="
                    + (flink ? LeakyFlinkJob.class : LeakyPipeline.class).getName(),
                "pipeline.options.leak=" + leak));
    sets.addAll(List.of(more));
    return Replays.of(example, sets, firstSeed, trials, folder);
  }
}
