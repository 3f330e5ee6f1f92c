package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.TimeJob;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Jobs that write their model's rows, a sum for each minute, from timers that are later. */
class LateTimersIT {
  private static final String CALM = "faults.search=none";
  private static final String PLAIN = "workload.edges=never";

  private static final String MAX_DELAY = "contract.outputs.results.max-delay=";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"STAGES, PT31M", "STAGES, PT6M", "STAGES, PT1M5S", "MODEL, PT6M", "MODEL, PT1M5S"})
  void timersThatAreAllAsLateFail(Basis basis, String firesAfter) throws Exception {
    run(basis, 1, "fires-after=" + firesAfter, CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "If the wait is meant");
  }

  @ParameterizedTest
  @EnumSource(names = {"STAGES", "MODEL"})
  void soDoThoseThatAreRoundedUpToAnHour(Basis basis) throws Exception {
    run(basis, 1, "coalesces=PT1H", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "If the wait is meant");
  }

  @ParameterizedTest
  @CsvSource({
    "STAGES, fires-after=PT1M",
    "STAGES, fires-after=PT1M1S",
    "STAGES, coalesces=PT5M",
    "MODEL, fires-after=PT1M1S",
    "MODEL, coalesces=PT5M"
  })
  void oneThatIsOnTimeOrRoundedUpALittlePasses(Basis basis, String job) throws Exception {
    run(basis, 3, job).assertEachTrialPasses();
  }

  @ParameterizedTest
  @EnumSource(names = {"WINDOW", "STAGES", "MODEL", "QUERY"})
  void aLaterOperatorThatHoldsRowsForMinutesFails_unlessThatIsStated(Basis basis) throws Exception {
    TimeRun.of(folder, basis, 1, "workload.events=600", "then=delay/PT5M", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "max-delay");
    TimeRun.of(folder, basis, 1, "workload.events=600", "then=delay/PT5M", MAX_DELAY + "5m")
        .assertEachTrialPasses();
  }

  @Test
  void underAQueryASteadyHoldFails_andTimersThatAreRoundedUpAsFarPass() throws Exception {
    TimeRun.of(folder, Basis.QUERY, 1, "workload.events=600", "then=delay/PT1M", CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "max-delay");
    run(Basis.QUERY, 3, "coalesces=PT3M").assertEachTrialPasses();
  }

  @ParameterizedTest
  @CsvSource({"STAGES, PT10M, ", "MODEL, PT10M, ", "MODEL, PT5M, 1m", "QUERY, PT5M, 1m"})
  void timersThatAreRoundedUpTooFarFail(Basis basis, String coalesces, @Nullable String stated)
      throws Exception {
    String terms = stated == null ? CALM : MAX_DELAY + stated;
    run(basis, 1, "coalesces=" + coalesces, terms, CALM, PLAIN)
        .assertFailsWith(FindingKind.STALLED_RESULT, "max-delay");
  }

  @Test
  void aStatedDelayIsCheckedThoughNoStageGoesByEventTime_andRefusedWhereNothingIsDue()
      throws Exception {
    copies("", MAX_DELAY + "1m").assertEachTrialPasses();
    TimeRun unstated = copies("delay/PT15M", CALM);
    unstated.assertEachTrialPasses();
    assertThat(unstated.verdicts().get(0).coverage())
        .anyMatch(cell -> cell.contains("how soon a row is written"));
    copies("delay/PT3M", MAX_DELAY + "1m").assertFailsWith(FindingKind.STALLED_RESULT, "max-delay");
    assertThatThrownBy(() -> run(Basis.COMPARE, 1, MAX_DELAY + "1m"))
        .hasMessageContaining("cannot tell when a row is due");
  }

  private TimeRun copies(String then, String terms) throws Exception {
    return TimeRun.of(
        folder,
        Basis.STAGES,
        1,
        "workload.events=600",
        "copies=true",
        "then=" + then,
        "contract.stages={sum: {from: events, filter: 'true'}}",
        terms,
        CALM,
        PLAIN);
  }

  private TimeRun run(Basis basis, int seeds, String... settings) throws Exception {
    String[] small =
        Stream.concat(Stream.of("workload.events=600"), Stream.of(settings)).toArray(String[]::new);
    return basis == Basis.STAGES
        ? TimeRun.ofModelStage(folder, TimeJob.StageModel.class, seeds, small)
        : TimeRun.of(folder, basis, seeds, small);
  }
}
