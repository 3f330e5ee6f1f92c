package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.WindowedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.streaming.api.windowing.evictors.CountEvictor;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;
import org.junit.jupiter.api.Test;

/** Which jobs may name a timeline. */
class LateOutputsTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final OutputTag<Long> LATE = new OutputTag<>("late", Types.LONG);
  private static final Map<String, String> NAMED = Map.of("tidemark.guard.timeline", "first");

  private interface Rest extends Consumer<KeyedStream<Long, Long>> {}

  private static void drop(KeyedStream<Long, Long> guarded) {
    minutes(guarded).sum(0).name("sums");
  }

  private static void keep(KeyedStream<Long, Long> guarded) {
    minutes(guarded).sideOutputLateData(LATE).sum(0).getSideOutput(LATE).print();
  }

  private static KeyedStream<Long, Long> keyed(DataStream<Long> numbers) {
    return numbers.keyBy(number -> number % 3, Types.LONG);
  }

  private static WindowedStream<Long, Long, TimeWindow> minutes(KeyedStream<Long, Long> keyed) {
    return keyed.window(TumblingEventTimeWindows.of(MINUTE));
  }

  /** Returns the name that the guard would run under. */
  private static String build(Map<String, String> options, Timeline timeline, Rest rest) {
    var flink = new StreamExecutionEnvironment(Configuration.fromMap(options));
    rest.accept(WatermarkGuard.of(keyed(flink.fromSequence(0, 9)), "guard", timeline));
    return flink.getStreamGraph().getStreamNodes().stream()
        .map(node -> Fields.field(Fields.field(node.getOperatorFactory(), "operator"), "timeline"))
        .filter(Timeline.class::isInstance)
        .map(chosen -> ((Timeline) chosen).name)
        .findAny()
        .orElseThrow();
  }

  private static void assertRefused(Rest rest) {
    assertThatThrownBy(() -> build(NAMED, Timeline.UNNAMED, rest))
        .hasMessageContainingAll("\"sums\" has no late output", "tidemark.guard.drop-late: true");
  }

  private static void assertAccepted(Rest rest) {
    assertThat(build(NAMED, Timeline.UNNAMED, rest)).isEqualTo("first");
  }

  @Test
  void aNameNeedsALateOutputThatTheJobReads() {
    assertAccepted(LateOutputsTest::keep);
    assertRefused(LateOutputsTest::drop);
    assertRefused(guarded -> minutes(guarded).sideOutputLateData(LATE).sum(0).name("sums"));
    assertRefused(guarded -> minutes(guarded).evictor(CountEvictor.of(1)).sum(0).name("sums"));
    assertRefused(guarded -> minutes(guarded).sum(0).name("sums").getSideOutput(LATE).print());
    assertThatThrownBy(() -> build(Map.of(), Timeline.named("first"), LateOutputsTest::drop))
        .hasMessageContaining("has no late output");
  }

  @Test
  void soDoesEachWindowThatAReplayWouldReach() {
    assertRefused(
        guarded -> {
          keep(guarded);
          drop(guarded);
        });
    assertRefused(guarded -> drop(keyed(guarded.filter(number -> true))));
    assertRefused(
        guarded ->
            guarded.intervalJoin(guarded).between(MINUTE, MINUTE).process(new Left()).name("sums"));
  }

  @Test
  void butNoneThatItWouldNot() {
    assertAccepted(
        guarded -> {
          var first = minutes(guarded).sideOutputLateData(LATE).sum(0);
          first.getSideOutput(LATE).print();
          drop(keyed(first));
        });
    assertAccepted(guarded -> guarded.window(TumblingProcessingTimeWindows.of(MINUTE)).sum(0));
    assertAccepted(guarded -> guarded.countWindow(3).sum(0));
  }

  @Test
  void aJobMayAcceptTheRisk() {
    var options = Map.of("tidemark.guard.timeline", "first", "tidemark.guard.drop-late", "true");
    assertThat(build(options, Timeline.UNNAMED, LateOutputsTest::drop)).isEqualTo("first");
    assertThat(build(Map.of(), Timeline.named("own").droppingLate(), LateOutputsTest::drop))
        .isEqualTo("own");
    assertThat(build(Map.of(), Timeline.UNNAMED, LateOutputsTest::drop)).isEmpty();
  }

  @Test
  void theOptionTakesThePlaceOfTheNameInTheCode() {
    assertThat(build(NAMED, Timeline.named("own").droppingLate(), LateOutputsTest::drop))
        .isEqualTo("first");
  }

  @Test
  void aBlankNameIsRefused() {
    assertThatThrownBy(
            () ->
                build(
                    Map.of("tidemark.guard.timeline", " "),
                    Timeline.UNNAMED,
                    LateOutputsTest::keep))
        .hasMessageContainingAll("tidemark.guard.timeline", "not blank");
  }

  private static final class Left extends ProcessJoinFunction<Long, Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Long left, Long right, Context context, Collector<Long> out) {
      out.collect(left);
    }
  }
}
