package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.Digests;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an execution over a longer span may say of a job that sums by the day with a timer. */
class LongerSpansIT {
  private static final String CALM = "faults.search=none";
  private static final String STALE = "stale-after=PT30M";
  private static final String DAILY =
      "contract.outputs.results.query=SELECT `key`, UNIX_MILLIS(window_start) AS `start`, SUM(amount) AS amount"
          + " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(`time`), INTERVAL '1' DAY)) GROUP BY `key`, window_start";

  @TempDir Path folder;

  @Test
  void rowsThatAreMissingThereBarAPass() throws Exception {
    String keys = "workload.keys=200";
    assertThat(daily(2, "dormant=sleeps", keys, CALM).verdicts())
        .last()
        .satisfies(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
              assertThat(verdict.reason()).contains("rows are missing", "ran with workload.span");
            });
    daily(2, "dormant=wakes", keys, CALM).assertPassesOverALongerSpan();
  }

  @Test
  void aJobThatDropsStaleEventsIsNotBlamedForTheAgeOfReplayedOnes() throws Exception {
    daily(6, "dormant=wakes", "stale-after=PT3H", "workload.events=6000")
        .assertPassesOverALongerSpan();
  }

  @Test
  void norForTheAgeOfThoseThatWaitInAProducersBatch() throws Exception {
    daily(2, "dormant=wakes", STALE, CALM).assertPassesOverALongerSpan();
  }

  @Test
  void butWhatItsTimerLeavesBehindStillFails() throws Exception {
    digests("keeps").assertFailsWith(FindingKind.LOST, "ran with workload.span=");
    digests("clears").assertPassesOverALongerSpan();
  }

  private TimeRun digests(String kind) throws Exception {
    return TimeRun.of(
        folder,
        Basis.MODEL,
        2,
        "digest=" + kind,
        "contract.model.class=" + Digests.Model.class.getName(),
        STALE,
        CALM,
        "marks=never-idle",
        "contract.inputs.events.watermarks.idleness=0",
        "workload.edges=never");
  }

  private TimeRun daily(int seeds, String... settings) throws Exception {
    Stream<String> usual =
        Stream.of(
            DAILY,
            "marks=never-idle",
            "contract.inputs.events.watermarks.idleness=0",
            "assume.no-spare-readers=true",
            "workload.edges=never");
    return TimeRun.of(
        folder,
        Basis.QUERY,
        seeds,
        Stream.concat(usual, Stream.of(settings)).toArray(String[]::new));
  }
}
