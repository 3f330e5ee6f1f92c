package dev.tidemark.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** On a real MiniCluster, each task gets a parallelism of its own, as from Flink's autoscaler. */
@Timeout(300)
class AutoscalerIT {
  private static final long EVENTS = 1000;
  private static final AtomicLong COUNTED = new AtomicLong();

  private static MiniCluster cluster;

  enum Shape {
    CHAINED,
    CHAINING_OFF,
    NEW_CHAIN,
    NEVER_CHAINED,
    TWO_INPUTS
  }

  @BeforeAll
  static void start() throws Exception {
    cluster = RealFlink.start();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void everyEventIsCountedHoweverTheTasksAreScaled(Shape shape) throws Exception {
    Random random = new Random(shape.ordinal());
    for (int round = 0; round < 3; round++) {
      JobGraph job = job(shape, WatermarkGuard::of).getStreamGraph().getJobGraph();
      StringJoiner overrides = new StringJoiner(",");
      int turn = random.nextInt(3);
      for (JobVertex task : job.getVerticesSortedTopologicallyFromSources()) {
        if (task.getParallelism() > 1) {
          overrides.add(task.getID() + ":" + (1 + turn++ % 3));
        }
      }
      job.getJobConfiguration()
          .setString("pipeline.jobvertex-parallelism-overrides", overrides.toString());
      COUNTED.set(0);

      cluster.executeJobBlocking(job);

      assertThat(COUNTED).hasValue(EVENTS);
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TWO_INPUTS")
  void theGuardsJoinTheirWindowsAndNoOtherChainChanges(Shape shape) {
    List<String> plain = tasks(job(shape, keyed -> keyed));

    assertThat(tasks(job(shape, WatermarkGuard::of)))
        .containsExactlyElementsOf(
            plain.stream()
                .map(task -> task.replace("window", "guard -> window"))
                .collect(Collectors.toList()));
  }

  @Test
  void aSettingThatWouldPartThemIsRefusedWithItsCure() {
    StreamExecutionEnvironment late = job(Shape.CHAINED, WatermarkGuard::of);
    late.disableOperatorChaining();
    assertThatThrownBy(late::getStreamGraph).hasMessageContaining("before WatermarkGuard.of");

    StreamExecutionEnvironment apart = new StreamExecutionEnvironment();
    window(WatermarkGuard.of(keyed(events(apart))), Shape.CHAINED).slotSharingGroup("windows");
    assertThatThrownBy(apart::getStreamGraph).hasMessageContaining("guard.slotSharingGroup");
  }

  private static List<String> tasks(StreamExecutionEnvironment job) {
    List<String> names = new ArrayList<>();
    job.getStreamGraph()
        .getJobGraph()
        .getVerticesSortedTopologicallyFromSources()
        .forEach(task -> names.add(task.getName()));
    return names;
  }

  private static StreamExecutionEnvironment job(
      Shape shape, UnaryOperator<KeyedStream<Long, Long>> guard) {
    var flink =
        new StreamExecutionEnvironment(
            Configuration.fromMap(
                Map.of(
                    "pipeline.operator-chaining.enabled", "" + (shape != Shape.CHAINING_OFF),
                    "pipeline.max-parallelism", "120",
                    "parallelism.default", "2")));
    KeyedStream<Long, Long> guarded = guard.apply(keyed(events(flink)));
    SingleOutputStreamOperator<Long> first =
        shape == Shape.TWO_INPUTS
            ? guarded.connect(guard.apply(keyed(events(flink)))).process(new FirstInput())
            : window(guarded, shape).map(event -> event, Types.LONG);
    window(guard.apply(keyed(first)), shape)
        .map(event -> COUNTED.incrementAndGet(), Types.LONG)
        .sinkTo(new DiscardingSink<>());
    return flink;
  }

  private static SingleOutputStreamOperator<Long> events(StreamExecutionEnvironment flink) {
    return flink
        .fromSequence(0, EVENTS - 1)
        .setParallelism(1)
        .assignTimestampsAndWatermarks(
            WatermarkStrategy.<Long>forMonotonousTimestamps()
                .withTimestampAssigner((number, none) -> number * 10))
        .setParallelism(1);
  }

  private static KeyedStream<Long, Long> keyed(SingleOutputStreamOperator<Long> events) {
    return events.keyBy(number -> number % 50, Types.LONG);
  }

  private static SingleOutputStreamOperator<Long> window(
      KeyedStream<Long, Long> keyed, Shape shape) {
    SingleOutputStreamOperator<Long> window =
        keyed
            .window(TumblingEventTimeWindows.of(Duration.ofSeconds(1)))
            .<Long>apply((key, bounds, events, out) -> events.forEach(out::collect), Types.LONG)
            .name("window");
    return shape == Shape.NEW_CHAIN
        ? window.startNewChain()
        : shape == Shape.NEVER_CHAINED ? window.disableChaining() : window;
  }

  private static final class FirstInput extends KeyedCoProcessFunction<Long, Long, Long, Long> {
    @Override
    public void processElement1(Long event, Context context, Collector<Long> out) {
      // A timer needs its key's state, which only the key's own subtask has.
      context.timerService().registerEventTimeTimer(context.timestamp());
      out.collect(event);
    }

    @Override
    public void processElement2(Long event, Context context, Collector<Long> out) {}
  }
}
