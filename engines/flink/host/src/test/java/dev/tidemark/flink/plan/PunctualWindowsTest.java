package dev.tidemark.flink.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.AllWindowedStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.OutputTag;
import org.junit.jupiter.api.Test;

class PunctualWindowsTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @Test
  void onlyTheTimelyResultsOfOneWindowCannotBeLate() {
    StreamExecutionEnvironment job = new StreamExecutionEnvironment();
    DataStream<Long> events = job.fromSequence(1, 9);
    OutputTag<Long> late = new OutputTag<>("late", Types.LONG);
    var totals = minutes(events).sideOutputLateData(late).sum(0);

    total("direct", totals);
    total("mapped", totals.map(each -> each).filter(each -> each > 0));
    total("revised", minutes(events).allowedLateness(MINUTE).sum(0));
    total("late", totals.getSideOutput(late));
    total("united", totals.union(minutes(events).sum(0)));
    total("stamped", totals.assignTimestampsAndWatermarks(WatermarkStrategy.noWatermarks()));
    total("by the clock", events.windowAll(TumblingProcessingTimeWindows.of(MINUTE)).sum(0));

    StreamGraph graph = job.getStreamGraph();
    assertThat(PunctualWindows.in(graph))
        .map(node -> graph.getStreamNode(node).getOperatorName())
        .containsExactlyInAnyOrder("direct", "mapped");
  }

  private static void total(String name, DataStream<Long> rows) {
    minutes(rows).sum(0).name(name);
  }

  private static AllWindowedStream<Long, TimeWindow> minutes(DataStream<Long> rows) {
    return rows.windowAll(TumblingEventTimeWindows.of(MINUTE));
  }
}
