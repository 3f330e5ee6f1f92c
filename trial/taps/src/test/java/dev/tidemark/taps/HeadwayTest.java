package dev.tidemark.taps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeadwayTest {
  private final Headway headway = new Headway();
  private final AtomicLong watched = new AtomicLong();

  @Test
  void eachTurnHasItsOwnCount_untilTheWholeBudgetIsSpent() {
    headway.begin(watched, new Headway.Budget(2, 2, 5));
    for (int turn = 0; turn < 2; turn++) {
      headway.step();
      headway.step();
      headway.turnEnds();
    }
    headway.step();
    headway.step();

    assertThatThrownBy(headway::turnEnds).hasMessageContaining("budget of 5 steps");
    assertThat(watched).hasValue(6);
  }

  @Test
  void aTurnPastASmallBudgetIsOnlyLarge_unlessItsTimersGoNoFurther() {
    Headway.Budget small = new Headway.Budget(1, 3, 1);
    headway.begin(watched, small);
    headway.step();
    assertThatThrownBy(headway::step)
        .isInstanceOfSatisfying(
            Headway.Overrun.class, overrun -> assertThat(overrun.isEndless()).isFalse());

    headway.begin(watched, small);
    for (int timer = 0; timer < 3; timer++) {
      headway.step();
      headway.timerGoesNoFurther();
    }
    assertThatThrownBy(headway::step)
        .isInstanceOfSatisfying(
            Headway.Overrun.class, overrun -> assertThat(overrun.isEndless()).isTrue());
  }

  @Test
  void aJobThatCatchesTheErrorShowsNoMoreLife_andIsEndedWithItsTurn() {
    headway.begin(watched, new Headway.Budget(1, 1, Long.MAX_VALUE));
    headway.step();

    assertThatThrownBy(headway::step).hasMessageContaining("endless loop");
    assertThatThrownBy(headway::step).isInstanceOf(Headway.Overrun.class);
    assertThatThrownBy(headway::turnEnds).isInstanceOf(Headway.Overrun.class);
    assertThat(watched).hasValue(1);
  }
}
