package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.Digests;
import dev.tidemark.dist.flink.jobs.Holds;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose watermarks or timers wait long, though rows come all through a trial. */
class LateRowsIT {
  private static final String CALM = "faults.search=none";
  private static final String PLAIN = "workload.edges=never";
  private static final String UNTESTED = "hazard harmless-expiry KeyedProcess";
  private static final String SUMS =
      "(SELECT `key`, window_start AS s, window_end AS e, SUM(amount) AS amount"
          + " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL '1' MINUTE)) GROUP BY `key`, window_start, window_end)";

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource(names = {"QUERY", "COMPARE"})
  void aWatermarkThatWaitsFiveMinutesForFiveSecondsFails(Basis basis) throws Exception {
    String job = "marks=minutes-behind";
    TimeRun.of(folder, basis, 1, job, CALM, PLAIN)
        .assertFailsWith(FindingKind.BAD_WATERMARK, "Every watermark of 'events'");
    TimeRun.of(folder, basis, 1, job, CALM, PLAIN, "contract.inputs.events.watermarks.disorder=5m")
        .assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"in-new-york", "filtered"})
  void oneInALocalZoneOrBehindAFilterDoesNot(String assigned) throws Exception {
    String afterSource = "contract.inputs.events.watermarks.per-partition=false";
    TimeRun.of(folder, Basis.COMPARE, 1, "assigned=" + assigned, afterSource, CALM, PLAIN)
        .assertPasses();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.`key`, UNIX_MILLIS(a.s) AS `start`, b.amount FROM SUMS a LEFT JOIN SUMS b ON a.`key` = b.`key` AND a.e = b.e",
        "SELECT `key`, UNIX_MILLIS(window_start) AS `start`, MAX(amount) AS amount FROM TABLE(TUMBLE(SUMS, DESCRIPTOR(s), INTERVAL '1' MINUTE)) GROUP BY `key`, window_start"
      })
  void rowsThatWaitForHoursFailUnderAQueryOfSeveralWindows(String sql) throws Exception {
    String query = "contract.outputs.results.query=" + sql.replace("SUMS", SUMS);
    TimeRun.of(folder, Basis.QUERY, 1, "fires-after=PT16H", query, CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "Rows that the query gave");
    String harmless = "assume.harmless-expiry=[KeyedProcess]";
    TimeRun.of(folder, Basis.QUERY, 1, "then=heartbeat/P1D", harmless, query, CALM, PLAIN)
        .assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2h", "3d"})
  void whatATimerOfADayLeavesBehindIsJudgedThoughItEmitsARow(String span) throws Exception {
    digests("keeps", span).assertFailsWith(FindingKind.LOST, "");
    digests("clears", span).assertPasses();
  }

  private TimeRun digests(String kind, String span) throws Exception {
    String model = "contract.model.class=" + Digests.Model.class.getName();
    return TimeRun.of(
        folder, Basis.MODEL, 2, "digest=" + kind, model, "workload.span=" + span, CALM, PLAIN);
  }

  @Test
  void anUpsertsLastRowIsDueThoughItsEarlierOnesCameInTime() throws Exception {
    holds("PT16H").assertFailsWith(FindingKind.STALLED_RESULT, "Rows that the model gave");
    holds("PT1M").assertPasses();
  }

  private TimeRun holds(String time) throws Exception {
    return TimeRun.of(
        folder,
        Basis.MODEL,
        1,
        "holds=" + time,
        "contract.model.class=" + Holds.Model.class.getName(),
        "contract.outputs.results.guarantee=upsert",
        "contract.outputs.results.key=[key, start]",
        CALM,
        PLAIN);
  }

  /** The operator's other timers fire all the time, and some at the times of deleted ones. */
  @Test
  void aTimerThatIsAlwaysMovedBeforeItFiresNeedsALongerSpan() throws Exception {
    String job = "then=forget/PT1H";
    TimeRun.of(folder, Basis.WINDOW, 2, job, CALM, PLAIN).assertPassesOverALongerSpan();
    TimeRun.of(folder, Basis.WINDOW, 2, job, "workload.keys=500", CALM, PLAIN).assertPasses();
    assertThat(TimeRun.of(folder, Basis.WINDOW, 2, "then=forget/P3000D", CALM, PLAIN).shortfall())
        .contains(UNTESTED, "Forget.onTimer")
        .doesNotContain("Forget.processElement");
  }

  @Test
  void soDoesOneOfTheJobsOwnTrigger() throws Exception {
    // Its early rows are stamped with the end of their week.
    String stamps = "assume.settings=[message.timestamp.after.max.ms]";
    TimeRun.of(folder, Basis.COMPARE, 2, "purges=P1D", stamps, CALM, PLAIN)
        .assertPassesOverALongerSpan();
    assertThat(TimeRun.of(folder, Basis.COMPARE, 2, "purges=P3000D", CALM, PLAIN).shortfall())
        .contains("hazard harmless-expiry", "Purges.onElement");
    TimeRun.of(folder, Basis.COMPARE, 2, "purges=PT0S", CALM, PLAIN).assertPasses();
  }

  @ParameterizedTest
  @ValueSource(strings = {"reminder", "heartbeat"})
  void aTimerForTheEndOfTheDayIsTestedWhetherOrNotATrialCrossesMidnight(String step)
      throws Exception {
    daily(step, 2, "never").assertPassesOverALongerSpan();
    daily(step, 4, "always").assertPasses();
  }

  private TimeRun daily(String step, int seeds, String turns) throws Exception {
    return TimeRun.of(
        folder,
        Basis.COMPARE,
        seeds,
        "then=" + step + "/P1D",
        "workload.events=500",
        CALM,
        PLAIN,
        "workload.edges.calendar-turns=" + turns);
  }
}
