package dev.tidemark.flink.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.spi.Hazards;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Timers that one place sets, in a trial of twenty minutes from midnight UTC. */
class OwnTimersTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 24 * 60 * MINUTE;
  private static final long TOKYO_MIDNIGHT = 15 * 60 * MINUTE;

  @Test
  void aShortTimerVouchesForALongOneOfTheSameLine() {
    assertThat(afterTimersAt(List.of(DAY)).missed()).hasSize(1);
    assertThat(afterTimersAt(List.of(MINUTE, DAY)).missed())
        .as("expected to fail: short-timer-hides-long-one, since the long one is untested")
        .isEmpty();
  }

  @Test
  void theReasonForATimeOfDayThatWasNotCrossedNamesBothCures() {
    assertThat(afterTimersAt(List.of(TOKYO_MIDNIGHT)).missed().get(0).detail())
        .contains("workload.span", "more trials");
  }

  private static Hazards afterTimersAt(List<Long> times) {
    OwnTimers timers = new OwnTimers();
    // The host's own frames are skipped, so forEach stands for the job's line.
    times.forEach(time -> timers.oneIsSet("key", time, null, true));
    times.forEach(time -> timers.oneFires("key", time, time < 20 * MINUTE));
    Hazards hazards = new Hazards();
    timers.report("totals", "operator 'totals'", hazards);
    return hazards;
  }
}
