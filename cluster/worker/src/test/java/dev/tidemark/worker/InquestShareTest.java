package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InquestShareTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long INQUEST_MILLIS = 60_000;

  private long nowMillis;

  private long spentInADay(int slots) {
    InquestShare share = new InquestShare(slots, () -> nowMillis);
    long spent = 0;
    for (; nowMillis < DAY_MILLIS; nowMillis += 1_000) {
      if (share.allowsOne()) {
        nowMillis += INQUEST_MILLIS;
        spent += INQUEST_MILLIS;
        share.spend(INQUEST_MILLIS);
      }
    }
    return spent;
  }

  @Test
  void aWorkerThatIsNeverIdleSpendsATwentiethOfItsSlots() {
    long twentieth = 4 * DAY_MILLIS / 20;
    assertThat(spentInADay(4)).isBetween(twentieth - INQUEST_MILLIS, twentieth + INQUEST_MILLIS);
  }

  @Test
  void aWorkerWithOneSlotKeepsItForTrials() {
    assertThat(spentInADay(1)).isZero();
  }
}
