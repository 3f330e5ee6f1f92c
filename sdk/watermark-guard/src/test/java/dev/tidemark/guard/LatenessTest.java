package dev.tidemark.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.junit.jupiter.api.Test;

class LatenessTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private interface Reader extends Consumer<KeyedStream<Long, Long>> {}

  private static Reader tumbling(int minutesAllowed) {
    return guarded ->
        guarded
            .window(TumblingEventTimeWindows.of(MINUTE))
            .allowedLateness(Duration.ofMinutes(minutesAllowed))
            .reduce(Long::sum);
  }

  /** Whether a record that is ten minutes behind the restored watermark counts against it. */
  private static boolean counts(Reader... readers) {
    return counts(10, readers);
  }

  private static boolean counts(int minutesBehind, Reader... readers) {
    var flink = new StreamExecutionEnvironment();
    var guarded = WatermarkGuard.of(flink.fromSequence(0, 9).keyBy(number -> number, Types.LONG));
    for (Reader reader : readers) {
      reader.accept(guarded);
    }
    flink.getStreamGraph();
    var guard = (OneInputTransformation<?, ?>) guarded.getTransformation().getInputs().get(0);
    var lateness = (Lateness) requireNonNull(Fields.field(guard.getOperator(), "lateness"));
    return lateness.isTooLateOnlyBy(minutesBehind * MINUTE.toMillis(), Long.MIN_VALUE, 1L, 0);
  }

  @Test
  void aRecordThatASessionMayDropCountsOnlyFromFarBehind() {
    Reader sessions =
        guarded -> guarded.window(EventTimeSessionWindows.withGap(MINUTE)).reduce(Long::sum);

    assertThat(counts(10, sessions))
        .as("expected to fail: guard-misses-small-shift-before-sessions")
        .isFalse();
    assertThat(counts(15, sessions)).isTrue();
  }

  @Test
  void anOperatorThatIsNoWindowDecidesOnlyWhereThereIsNone() {
    Reader tap = guarded -> guarded.map(number -> number, Types.LONG);

    assertThat(counts(tumbling(60), tap)).isFalse();
    assertThat(counts(tap, tumbling(60))).isFalse();
    assertThat(counts(tap)).isTrue();
  }

  @Test
  void oneWindowThatDropsARecordIsEnoughInEitherOrder() {
    assertThat(counts(tumbling(0), tumbling(60))).isTrue();
    assertThat(counts(tumbling(60), tumbling(0))).isTrue();
  }
}
