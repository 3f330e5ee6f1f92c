package dev.tidemark.jobs;

import com.example.prices.Average;
import com.example.prices.ToAverage;
import com.example.prices.Trade;
import com.example.prices.Turnover;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.api.java.utils.ParameterTool;
import org.apache.flink.contrib.streaming.state.EmbeddedRocksDBStateBackend;
import org.apache.flink.streaming.api.TimeCharacteristic;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;

/** The price example, with options that choose its source, its sink and a step between them. */
@SuppressWarnings("deprecation")
public final class LegacyJob {
  private LegacyJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(30_000);
    if (options.has("rocksdb")) {
      flink.setStateBackend(new EmbeddedRocksDBStateBackend(true));
      flink.getCheckpointConfig().setCheckpointStorage("s3://bucket/checkpoints");
    }
    if (options.has("ingestion-time")) {
      flink.setStreamTimeCharacteristic(TimeCharacteristic.IngestionTime);
    }
    DataStream<Trade> trades =
        Sources.read(flink, options.get("source", "consumer"), options.get("start", "earliest"));
    KeyedStream<Trade, String> keyed =
        Steps.apply(trades, options.get("step", "none")).keyBy(trade -> trade.symbol);
    DataStream<Average> averages =
        (options.has("unguarded")
                ? keyed
                : WatermarkGuard.of(keyed, Timeline.named("first").droppingLate()))
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .aggregate(new Turnover(), new ToAverage());
    if (options.has("debug")) {
      trades.print().name("console");
    }
    if (options.has("prints")) {
      trades.print();
      averages.print();
      flink.execute();
    }
    Sinks.write(averages, options.get("sink", "AT_LEAST_ONCE"), options.get("producer", ""));
    flink.execute();
  }
}
