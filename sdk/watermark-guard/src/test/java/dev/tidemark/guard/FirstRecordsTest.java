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

  @Test
  void aBacklogThatFollowsLiveTrafficRefutesNothing() {
    assertThat(
            refute(
                LongStream.concat(LongStream.of(RESTORED + 1), LongStream.range(0, 100)),
                Long.MIN_VALUE))
        .isFalse();
  }
}
