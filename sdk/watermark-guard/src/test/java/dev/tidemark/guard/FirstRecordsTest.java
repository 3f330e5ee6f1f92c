package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FirstRecordsTest {
  private static final long RESTORED = 1_000;

  private static boolean stops(LongStream times, long received) {
    FirstRecords first = new FirstRecords(RESTORED, Lateness.NONE, true);
    return catchThrowable(() -> times.forEach(time -> first.check("any", time, received))) != null;
  }

  @Test
  void onlyManyRecordsThatPlainFlinkWouldKeepStopTheJob() {
    assertThat(stops(LongStream.range(0, 33), Long.MIN_VALUE)).isTrue();
    assertThat(stops(LongStream.range(0, 32), Long.MIN_VALUE)).isFalse();
    assertThat(stops(LongStream.range(0, 100), 500)).isFalse();
  }

  @Test
  void oneRecordAheadHidesThoseThatWereMovedBack() {
    assertThat(
            stops(
                LongStream.concat(LongStream.of(RESTORED + 1), LongStream.range(0, 100)),
                Long.MIN_VALUE))
        .as("expected to fail: guard-misses-small-shift-of-time")
        .isFalse();
  }
}
