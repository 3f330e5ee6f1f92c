package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A time with no zone that passes through a machine whose clocks skip that hour. */
class SummerTimeIT {
  @ParameterizedTest
  @CsvSource({"Europe/Berlin, 2024-03-31", "Australia/Sydney, 2024-10-06"})
  void aMovedHourFailsAComparisonAndTheFindingNamesTheZone(String zone, String day) {
    Verdict verdict = run(zone, "time=utc-through-the-machine");

    assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(Outcome.FAIL);
    assertThat(verdict.findings().get(0).message())
        .contains(zone, "from 02:00 to 03:00 on " + day, "TZ=UTC");
  }

  @Test
  void aTrialThatFirstAsksFewerEventsFindsItToo() {
    Verdict verdict = run("Europe/Berlin", "time=utc-through-the-machine", 400_000);

    assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(Outcome.FAIL);
    assertThat(verdict.findings().get(0).message()).contains("at a fixed offset");
  }

  @Test
  void theSameJobPassesInUtc() {
    Job.assertPass(run("UTC", "time=utc-through-the-machine"));
  }

  @Test
  void aTimeThatAvoidsTheMachinesZonePasses() {
    Job.assertPass(run("Europe/Berlin", "time=utc"));
  }

  @Test
  void rowsThatAreMeantInLocalTimePass() {
    Job.assertPass(run("Europe/Berlin", "time=instant"));
  }

  private static Verdict run(String zone, String time) {
    return run(zone, time, 1_000);
  }

  private static Verdict run(String zone, String time, long events) {
    try (Job job =
        Job.open(
            "local-times",
            time,
            "workload.events=" + events,
            "pipeline.environment.TZ=" + zone,
            "workload.edges.skipped-hour=always",
            "faults.search=none")) {
      return job.run(1);
    }
  }
}
