package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.Digests;
import dev.tidemark.dist.flink.jobs.Holds;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.SpanCells;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs with event-time timers that the spec's span is too short for. */
class LongTimersIT {
  private static final String SMALL = "workload.events=600";
  private static final String SHORT = "workload.span=20m";
  private static final String NO_TURNS = "workload.edges.calendar-turns=never";
  private static final String NO_IDLENESS = "contract.inputs.events.watermarks.idleness=0";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "AFTER_A_DAY, Model",
    "BY_AMOUNT, ByAmount",
    "MIDNIGHT_IN_TOKYO, InTokyo",
    "MIDNIGHT_IN_KOLKATA, InKolkata"
  })
  void whatALongTimerLeavesBehindIsJudged(String due, String model) throws Exception {
    digests("keeps", due, model).assertFailsWith(FindingKind.LOST, "ran with workload.span=");
    digests("clears", due, model).assertPasses();
  }

  private TimeRun digests(String kind, String due, String model) throws Exception {
    String named = "contract.model.class=" + Digests.class.getName() + "$" + model;
    return TimeRun.of(
        folder, Basis.MODEL, 2, "digest=" + kind, "due=" + due, named, SMALL, SHORT, NO_TURNS);
  }

  @Test
  void aTimerThatIsHalfAnHourLaterThanTheModelsFails() throws Exception {
    TimeRun.of(
            folder,
            Basis.MODEL,
            1,
            "fires-after=PT31M",
            SMALL,
            "faults.search=none",
            "workload.edges=never")
        .assertFailsWith(FindingKind.STALLED_RESULT, "a timer of the model");
  }

  @Test
  void oneThatIsAsLateAsTheModelsPasses() throws Exception {
    String model = "contract.model.class=" + Holds.HalfAnHour.class.getName();
    TimeRun.of(
            folder,
            Basis.MODEL,
            3,
            "holds=PT30M",
            model,
            SMALL,
            "contract.outputs.results.guarantee=upsert",
            "contract.outputs.results.key=[key, start]")
        .assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PT9H", "PT5H45M", "-PT3H30M"})
  void aJobThatWritesOnlyAtALocalMidnightPasses(String zone) throws Exception {
    TimeRun.of(folder, Basis.COMPARE, 4, "then=midnight/" + zone, SMALL, SHORT, NO_TURNS)
        .assertPasses();
  }

  /** Nothing in a comparison says that the wait is meant, so the spec's span must. */
  @Test
  void rowsThatAllWaitLongerThanTheSpanStillLeaveNoVerdict() throws Exception {
    assertThat(TimeRun.of(folder, Basis.COMPARE, 2, "fires-after=PT16H", SMALL).shortfall())
        .contains("output results");
  }

  @Test
  void aTimerThatNoSpanHoldsIsNamed() throws Exception {
    String job = "then=reminder/P36500D";
    assertThat(TimeRun.of(folder, Basis.COMPARE, 2, job, SMALL).shortfall())
        .contains("hazard harmless-expiry KeyedProcess", "Reminder.processElement");
  }

  /** The heartbeat's many timers leave no room for a longer span. */
  @Test
  void aTimerOfAnHourDoesNotVouchForOneOfSeven() throws Exception {
    String[] job = {
      "digest=keeps",
      "due=BY_AMOUNT_IN_HOURS",
      "then=heartbeat/PT0.1S",
      "contract.model.class=" + Digests.InHours.class.getName(),
      "workload.keys=40",
      "faults.search=none",
      "workload.edges=never",
      SMALL
    };
    TimeRun run = TimeRun.of(folder, Basis.MODEL, 2, job);
    run.assertEachTrialPasses();
    assertThat(run.shortfall()).contains("Digests.processElement", "or more ahead");
  }

  @Test
  void aSeriesThatDoublesIsTestedOnlyIfASpanHoldsItsLongestWait() throws Exception {
    backoff("P1D").assertPassesOverALongerSpan();
    assertThat(backoff("P36500D").shortfall()).contains("Backoff.onTimer", "or more ahead");
  }

  private TimeRun backoff(String limit) throws Exception {
    String job = "then=backoff/" + limit;
    return TimeRun.of(
        folder,
        Basis.MODEL,
        2,
        job,
        "marks=never-idle",
        NO_IDLENESS,
        "assume.no-spare-readers=true",
        SMALL);
  }

  @Test
  void aTimeToLiveThatOnlyTheLongerSpanOutlastsIsNotBlamed() throws Exception {
    String[] job = {
      "fires-after=PT1M",
      "lives=PT30M",
      "then=heartbeat/P1D",
      "assume.harmless-expiry=[sums after 30m]",
      "faults.search=none",
      "workload.edges=never",
      "marks=never-idle",
      NO_IDLENESS,
      SMALL
    };
    TimeRun.of(folder, Basis.MODEL, 2, job).assertPasses();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"fires-after=PT1M", "then=heartbeat/P1D assume.harmless-expiry=[KeyedProcess]"})
  void otherJobsAreExecutedOverTheirOwnSpanAlone(String job) throws Exception {
    TimeRun run = TimeRun.of(folder, Basis.MODEL, 2, (job + " " + SMALL).split(" ", -1));
    run.assertPasses();
    assertThat(run.verdicts()).allMatch(each -> SpanCells.factorIn(each.coverage()) == 1);
  }
}
