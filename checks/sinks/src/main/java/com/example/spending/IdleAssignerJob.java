package com.example.spending;

import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;

/**
 * Assigns watermarks after a rebalance, so that an assigner can be idle while records wait. With
 * any argument, the guard can align that rebalance.
 */
public final class IdleAssignerJob {
  private IdleAssignerJob() {}

  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(2_000);
    flink.getCheckpointConfig().enableUnalignedCheckpoints();
    DataStream<Payment> read =
        flink
            .fromSource(SpendingJob.source(), WatermarkStrategy.noWatermarks(), "payments")
            .uid("payments");
    DataStream<Payment> payments =
        (arguments.length > 0
                ? read.rebalance()
                : new DataStream<>(
                    flink,
                    new PartitionTransformation<>(read.getTransformation(), new Unaligned())))
            .assignTimestampsAndWatermarks(SpendingJob.watermarks());
    WatermarkGuard.of(
            payments.keyBy(payment -> payment.card),
            "guard",
            Timeline.named("first").droppingLate())
        .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
        .apply(new SpendingJob.Sum())
        .uid("sum")
        .sinkTo(
            FileSink.forRowFormat(
                    new Path("s3://lake/spending"), new SimpleStringEncoder<Spending>())
                .build())
        .name("spending")
        .uid("spending");
    flink.execute();
  }

  /** Stays unaligned, as it would with no guard. */
  private static final class Unaligned extends RebalancePartitioner<Payment> {
    private static final long serialVersionUID = 1;

    @Override
    public void disableUnalignedCheckpoints() {}
  }
}
