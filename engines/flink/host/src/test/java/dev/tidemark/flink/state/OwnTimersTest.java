package dev.tidemark.flink.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assume;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Timers that one place sets at midnight UTC, in a trial of twenty minutes from then. */
class OwnTimersTest {
  private static final long MINUTE = 60_000;
  private static final long DAY = 24 * 60 * MINUTE;
  private static final TimerTrust NO_TRUST = new TimerTrust(Assume.DEFAULT, "totals");
  private static final long TOKYO_MIDNIGHT = 15 * 60 * MINUTE;

  @Test
  void aShortTimerDoesNotVouchForALongOneOfTheSameLine() {
    assertThat(reported(List.of(MINUTE, DAY)).missed())
        .singleElement()
        .satisfies(hazard -> assertThat(hazard.detail()).contains("16h or more ahead"));
  }

  @Test
  void norForOneOfTwiceItsLength() {
    for (long minutes = 10; minutes < 20; minutes++) {
      assertThat(reported(List.of(minutes * MINUTE, 2 * minutes * MINUTE)).missed()).hasSize(1);
    }
  }

  @Test
  void norDoesThatOfAnotherTrial() {
    assertThat(reported(List.of(DAY)).missed())
        .anyMatch(hazard -> !reported(List.of(MINUTE)).met().contains(hazard));
  }

  @Test
  void oneThatIsHardlyLongerNeedsNoOtherExecution() {
    assertThat(after(List.of(19 * MINUTE, 21 * MINUTE)).leftUntested(NO_TRUST)).isEmpty();
    assertThat(after(List.of(15 * MINUTE, 21 * MINUTE)).leftUntested(NO_TRUST)).hasSize(1);
  }

  @Test
  void aRareLongOneIsSeenAmongManyShortOnes() {
    OwnTimers timers = new OwnTimers();
    timers.timeReaches(0);
    List<Long> times = new ArrayList<>(Collections.nCopies(600, MINUTE));
    times.add(DAY);
    times.forEach(
        time -> {
          timers.oneIsSet("key", time, null, true);
          timers.oneFires("key", time, time < DAY);
        });
    assertThat(timers.leftUntested(NO_TRUST)).hasSize(1);
  }

  @Test
  void theOneThatFiresIsFollowed_afterManyHaveBeenDeleted() {
    OwnTimers timers = new OwnTimers();
    timers.timeReaches(0);
    int last = 3 * StackWalks.MOST_FOLLOWED;
    IntStream.rangeClosed(0, last + 1)
        .boxed()
        .toList()
        .forEach(
            key -> {
              timers.oneIsSet(key, DAY, null, true);
              if (key > 0 && key < last) {
                timers.oneIsDeleted(key, DAY);
              }
            });
    timers.oneFires(0, DAY, false);
    assertThat(timers.leftUntested(NO_TRUST)).hasSize(1);

    timers.oneFires(last, DAY, true);
    assertThat(timers.leftUntested(NO_TRUST)).isEmpty();
  }

  @Test
  void aLineThatStaysUntestedCostsFewWalks() {
    StackWalks walks = new StackWalks();

    assertThat(IntStream.range(0, 1_000_000).filter(timer -> walks.isWorthOne(DAY, true)).count())
        .isBetween((long) StackWalks.MOST_FOLLOWED, 10_000L);
    assertThat(walks.isWorthOne(MINUTE, true)).isTrue();
  }

  @Test
  void aTimeOfDayIsToldFromADelay() {
    assertThat(after(List.of(TOKYO_MIDNIGHT - 1)).leftUntested(NO_TRUST))
        .singleElement()
        .matches(TimerLine::awaitsATimeOfDay);
    assertThat(after(List.of(TOKYO_MIDNIGHT, TOKYO_MIDNIGHT + MINUTE)).leftUntested(NO_TRUST))
        .singleElement()
        .matches(line -> !line.awaitsATimeOfDay());
  }

  private static OwnTimers after(List<Long> times) {
    OwnTimers timers = new OwnTimers();
    timers.timeReaches(0);
    // The host's own frames are skipped, so forEach stands for the job's line.
    times.forEach(time -> timers.oneIsSet("key", time, null, true));
    times.forEach(time -> timers.oneFires("key", time, time < 20 * MINUTE));
    return timers;
  }

  private static Hazards reported(List<Long> times) {
    Hazards hazards = new Hazards();
    after(times).report(NO_TRUST, "operator 'totals'", hazards);
    return hazards;
  }
}
