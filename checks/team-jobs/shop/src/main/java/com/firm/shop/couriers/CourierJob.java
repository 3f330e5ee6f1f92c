package com.firm.shop.couriers;

import com.firm.shop.Topics;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.apache.flink.connector.jdbc.JdbcConnectionOptions.JdbcConnectionOptionsBuilder;
import org.apache.flink.connector.jdbc.JdbcExecutionOptions;
import org.apache.flink.connector.jdbc.core.datastream.sink.JdbcSink;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ParameterTool;

/**
 * Keeps in PostgreSQL whether each courier is moving, has stopped, or has been silent for ten
 * minutes. {@code --mistake forgets-when-offline} then drops the courier's counts.
 */
public final class CourierJob {
  private static final String UPSERT =
      """
      INSERT INTO couriers (courier, state, since, pings, stops, writer) VALUES (?, ?, ?, ?, ?, ?)
      ON CONFLICT (courier) DO UPDATE
      SET state = EXCLUDED.state, since = EXCLUDED.since, pings = EXCLUDED.pings,
          stops = EXCLUDED.stops, writer = EXCLUDED.writer
      WHERE EXCLUDED.writer >= couriers.writer
      """;

  private CourierJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(30_000);

    DataStream<Ping> pings =
        new Topics(flink, options, "couriers")
            .readJson("pings", Ping.class, (ping, sent) -> ping.time);
    WatermarkGuard.of(pings.keyBy(ping -> ping.courier), "guard", Timeline.named("first"))
        .process(new Tracker(options.get("mistake", "").equals("forgets-when-offline")))
        .uid("tracker")
        .name("tracker")
        .sinkTo(table(options.getRequired("database")))
        .uid("couriers")
        .name("couriers");
    flink.execute("couriers");
  }

  private static JdbcSink<CourierStatus> table(String url) {
    return JdbcSink.<CourierStatus>builder()
        .withQueryStatement(UPSERT, CourierJob::bind)
        .withExecutionOptions(
            JdbcExecutionOptions.builder().withBatchSize(500).withBatchIntervalMs(200).build())
        .buildAtLeastOnce(new JdbcConnectionOptionsBuilder().withUrl(url).build());
  }

  private static void bind(PreparedStatement statement, CourierStatus status) throws SQLException {
    statement.setString(1, status.courier);
    statement.setString(2, status.state);
    statement.setLong(3, status.since);
    statement.setLong(4, status.pings);
    statement.setLong(5, status.stops);
    statement.setLong(6, status.writer);
  }
}
