import java.time.*;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.*;
import org.apache.flink.streaming.api.datastream.DataStream;

/** A repro's Decode.txt takes the place of the comment below. */
public class Release {
  // DECODE
  static DataStream<Event> events(DataStream<String> json) {
    return json.map(new Decode())
        .uid("decode")
        .setParallelism(1)
        .assignTimestampsAndWatermarks(
            WatermarkStrategy.<Event>forMonotonousTimestamps()
                .withTimestampAssigner((e, t) -> e.at))
        .uid("stamp");
  }
}
