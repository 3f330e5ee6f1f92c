package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a Kafka source starts when the job restarts before its first checkpoint. */
class StartingOffsetsIT {
  private static final String START = "pipeline.options.start=";
  private static final String NO_SEARCH = "faults.search=none";
  private static final String TUMBLING = "tumbling: 1m";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    // The start, and whether it loses events to a killed task, and to a new job.
    "earliest, false, false",
    "latest, false, true",
    "committed, false, false",
    "committed-or-earliest, false, false",
    "committed-or-latest, true, true",
    "auto-committed, true, true",
    "date, false, false",
    "now, false, true",
    "new-year, false, false",
    "in-a-minute, false, true",
    "a-minute-ago, false, true",
    "an-hour-ago, false, false",
    "this-hour, false, true",
    "today, false, true",
    "yesterday, false, false",
    "own-minute, false, true",
    "own-hour, false, false",
    "named, false, false",
    "named-or-latest, false, true"
  })
  void aKafkaSourceLosesJustWhatItsInitializerWould(String start, boolean kill, boolean newJob)
      throws Exception {
    for (String release : List.of("2.3", "1.20")) {
      HostedJob job = new HostedJob(folder, release);
      assertLoses(kill, job.open(TUMBLING, "", START + start, NO_SEARCH, early("kill")));
      assertLoses(newJob, job.open(TUMBLING, "", START + start, NO_SEARCH, early("new-job-id")));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "earliest, false",
    "latest, true",
    "group, true",
    "group-or-earliest, false",
    "date, false",
    "named, true"
  })
  void aConsumerChoosesAgainAtEveryRestart(String start, boolean loses) {
    assertLoses(loses, consumer(start, "kill"));
  }

  @ParameterizedTest
  @CsvSource({"committed, true", "committed-or-earliest, false"})
  void withNoResetStrategy_aPassSaysThatTheGroupNeedsOffsets(String start, boolean needs)
      throws Exception {
    try (Harness harness = job().open(TUMBLING, "", START + start, NO_SEARCH)) {
      assertThat(harness.run(0, new Progress()).scope().assumed())
          .filteredOn(line -> line.key().equals("committed offsets"))
          .hasSize(needs ? 1 : 0);
    }
  }

  @Test
  void aConsumersTimeMovesOnlyWhenMainRunsAgain() {
    assertLoses(false, consumer("a-minute-ago", "kill"));
    assertLoses(true, consumer("a-minute-ago", "new-job-id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "committed-or-latest", "auto-committed"})
  void whenACheckpointHoldsTheOffsets_nothingIsSkipped(String start) throws Exception {
    String late =
        "faults.pinned=[{kind: new-job-id, point: commit-gap, role: sink, checkpoint: 4}]";

    assertLoses(false, job().open(TUMBLING, "", START + start, NO_SEARCH, late));
  }

  @ParameterizedTest
  @CsvSource({"an-hour-ago, true", "own-hour, true", "a-day-ago, false", "new-year, false"})
  void whenAJobMayBeDownForHours_aTimeFromTheClockHasMovedOn(String start, boolean loses)
      throws Exception {
    assertLoses(loses, withFewCheckpoints(start, "3h"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"an-hour-ago", "own-hour"})
  void theHoursBetweenATrialsCheckpointsDoNotCountAgainstIt(String start) throws Exception {
    assertLoses(false, withFewCheckpoints(start, "10m"));
  }

  private Harness withFewCheckpoints(String start, String outage) throws Exception {
    return job()
        .open(
            TUMBLING,
            "",
            START + start,
            NO_SEARCH,
            early("new-job-id"),
            "faults.checkpoints=2",
            "workload.span=6h",
            "assume.longest-outage=" + outage);
  }

  @ParameterizedTest
  @CsvSource({
    "today-in-the-east, true",
    "since-sunday, true",
    "this-year, true",
    "own-today, true",
    "hours-ago, false",
    "yesterday-in-the-west, false"
  })
  void aRoundedTimeIsAsRecentAsItCanEverBe(String start, boolean loses) throws Exception {
    assertLoses(loses, job().open(TUMBLING, "", START + start, NO_SEARCH, early("new-job-id")));
  }

  @ParameterizedTest
  @CsvSource({"today-in-the-east, true", "hours-ago, false"})
  void soItIsIfMainRunsOnlyAtTheLateClock(String start, boolean loses) throws Exception {
    String since = "since=2035-01-01T00:00:00Z";
    TimeRun run =
        TimeRun.of(
            folder,
            TimeRun.Basis.WINDOW,
            1,
            since,
            "start=" + start,
            NO_SEARCH,
            early("new-job-id"));

    assertThat(run.verdicts())
        .allMatch(each -> loses ? lostToASkip(each) : each.outcome() == Outcome.PASS);
  }

  @Test
  void whenAJobOnlyStartsFromASavepoint_itsStartingOffsetsDoNotMatter() throws Exception {
    String savepoint = "pipeline.from-savepoint=true";

    assertLoses(false, job().open(TUMBLING, "", START + "latest", savepoint, early("new-job-id")));
  }

  @Test
  void theDefaultSearchFindsTheLossInOneSeedOfFour() throws Exception {
    try (Harness harness = job().open(TUMBLING, "", START + "latest")) {
      assertThat(Examples.verdicts(harness, 16))
          .filteredOn(StartingOffsetsIT::lostToASkip)
          .hasSizeGreaterThanOrEqualTo(4);
    }
  }

  private Harness consumer(String start, String fault) {
    List<String> sets = new ArrayList<>(LegacyJob.sets(folder, false));
    sets.addAll(List.of(START + start, NO_SEARCH, early(fault)));
    LoadedSpec loaded = SpecFile.load(LegacyJob.SPEC, sets);
    return Harness.open(loaded.spec(), loaded.jars());
  }

  private HostedJob job() {
    return new HostedJob(folder, "2.3");
  }

  private static String early(String kind) {
    return "faults.pinned=[{kind: " + kind + ", point: before-snapshot, role: source}]";
  }

  private static void assertLoses(boolean loses, Harness opened) {
    try (Harness harness = opened) {
      Verdict verdict = harness.run(1, new Progress());

      assertThat(verdict.outcome())
          .as("%s", verdict)
          .isEqualTo(loses ? Outcome.FAIL : Outcome.PASS);
      assertThat(lostToASkip(verdict)).isEqualTo(loses);
    }
  }

  private static boolean lostToASkip(Verdict verdict) {
    return verdict.findings().stream().anyMatch(finding -> finding.kind() == FindingKind.LOST)
        && verdict.faults().stream().anyMatch(step -> step.detail().equals("from the beginning"));
  }
}
