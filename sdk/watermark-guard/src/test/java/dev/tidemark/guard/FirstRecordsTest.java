package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FirstRecordsTest {
  private static final long RESTORED = 1_000;

  private static boolean refute(LongStream times, long received) {
    FirstRecords first = new FirstRecords(RESTORED, Lateness.NONE, true);
    return times.anyMatch(time -> first.refute("any", time, received));
  }

  @Test
  void onlyManyRecordsThatPlainFlinkWouldKeepRefuteTheWatermark() {
    assertThat(refute(LongStream.range(0, 33), Long.MIN_VALUE)).isTrue();
    assertThat(refute(LongStream.range(0, 32), Long.MIN_VALUE)).isFalse();
    assertThat(refute(LongStream.range(0, 100), 500)).isFalse();
  }

  /** So many records, evenly spread from the first time to the second. */
  private static LongStream spread(int records, long from, long to) {
    return LongStream.range(0, records).map(each -> from + each * (to - from) / records);
  }

  private static boolean refute(LongStream old, LongStream ahead) {
    return refute(LongStream.concat(old, ahead), Long.MIN_VALUE);
  }

  @Test
  void stragglersThatWereSortedBeforeTheTrafficRefuteIt() {
    assertThat(refute(spread(33, 0, 900), spread(1_000, 1_001, 2_000)))
        .as("expected to fail: sorted-stragglers-refute-sound-watermark")
        .isTrue();
  }

  @Test
  void trafficThatWasMovedBackRefutesItHoweverMuchFollows() {
    assertThat(refute(spread(40, 960, 1_000), spread(5_000, 1_001, 6_000))).isTrue();
    assertThat(
            refute(
                LongStream.concat(LongStream.of(-9_999), spread(40, 0, 40)),
                spread(5_000, 1_001, 6_000)))
        .isTrue();
  }

  @Test
  void oldEventsOnBothSidesOfAPauseRefuteIt() {
    assertThat(
            refute(
                LongStream.concat(spread(300, -50_000, -49_700), spread(300, 700, 1_000)),
                spread(3_000, 1_001, 4_001)))
        .isTrue();
  }

  @Test
  void noMoreRecordsWaitOnceTooManyAreBehind() {
    FirstRecords first = new FirstRecords(RESTORED, Lateness.NONE, true);

    assertThat(spread(33, 0, 900).anyMatch(time -> first.refute("any", time, Long.MIN_VALUE)))
        .isTrue();
  }

  @Test
  void aBacklogThatFollowsLiveTrafficRefutesNothing() {
    assertThat(
            refute(
                LongStream.concat(LongStream.of(RESTORED + 1), LongStream.range(0, 100)),
                Long.MIN_VALUE))
        .isFalse();
  }
}
