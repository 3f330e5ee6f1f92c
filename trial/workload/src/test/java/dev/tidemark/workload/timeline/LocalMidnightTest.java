package dev.tidemark.workload.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.workload.draw.Dice;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Which times of day the trials that aim at a turn of the calendar cross. */
class LocalMidnightTest {
  private static final long HOUR = 3_600_000;
  private static final long SPAN = HOUR / 3;

  @Test
  void someTrialsAimAtMidnightInUtc() {
    assertThat(trialsThatCross(0)).isPositive();
  }

  private static long trialsThatCross(int hourUtc) {
    return LongStream.range(0, 1_000)
        .map(
            seed ->
                CalendarTurns.startBefore(CalendarTurns.any(new Dice(seed, 4)), seed * HOUR, SPAN))
        .filter(start -> Math.floorMod(hourUtc * HOUR - start, 24 * HOUR) < SPAN)
        .count();
  }
}
