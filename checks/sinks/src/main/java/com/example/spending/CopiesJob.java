package com.example.spending;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFilterFunction;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.utils.ParameterTool;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.functions.sink.RichSinkFunction;
import org.apache.flink.streaming.api.functions.sink.SinkFunction;
import org.apache.flink.util.Collector;

/**
 * Copies each payment's card and amount into a table, or with {@code --join} once for each refund
 * of about its time. A row's id is made of all that it stems from, or with {@code --id amount} only
 * of its columns. {@code --spare} adds a table with no key.
 */
public final class CopiesJob {
  /** A row, and all the fields of the events that it stems from. */
  public static class Copy {
    public String origin = "";
    public String card = "";
    public long cents;
  }

  private CopiesJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(5_000);
    KeyedStream<Payment, String> payments = read(flink, "payments");
    DataStream<Copy> copies =
        options.has("join")
            ? payments
                .intervalJoin(read(flink, "refunds"))
                .between(Duration.ofSeconds(-10), Duration.ZERO)
                .process(new Pair())
                .uid("copied")
            : payments
                .filter(new Passes(options.has("distinct")))
                .uid("copied")
                .map(CopiesJob::copy);
    copies.addSink(new Inserts(options, "copies")).uid("copies");
    if (options.has("spare")) {
      payments
          .filter(new Passes(options.get("spare").equals("distinct")))
          .uid("again")
          .map(CopiesJob::copy)
          .addSink(new Inserts(options, "spare"))
          .uid("spare");
    }
    flink.execute("copies");
  }

  private static KeyedStream<Payment, String> read(StreamExecutionEnvironment flink, String topic) {
    return flink
        .fromSource(SpendingJob.source(topic), SpendingJob.watermarks(), topic)
        .uid(topic)
        .keyBy(payment -> payment.card);
  }

  private static Copy copy(Payment payment) {
    Copy copy = new Copy();
    copy.origin = payment.card + " " + payment.time + " " + payment.cents;
    copy.card = payment.card;
    copy.cents = payment.cents;
    return copy;
  }

  private static final class Pair extends ProcessJoinFunction<Payment, Payment, Copy> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(
        Payment payment,
        Payment refund,
        ProcessJoinFunction<Payment, Payment, Copy>.Context context,
        Collector<Copy> copies) {
      Copy copy = copy(payment);
      copy.origin += " " + copy(refund).origin;
      copies.collect(copy);
    }
  }

  /** With {@code --distinct}, it wrongly drops a payment that looks like an earlier one. */
  @SuppressWarnings("NullAway.Init")
  private static final class Passes extends RichFilterFunction<Payment> {
    private static final long serialVersionUID = 1;

    private final boolean distinct;
    private transient MapState<String, Boolean> seen;

    Passes(boolean distinct) {
      this.distinct = distinct;
    }

    @Override
    public void open(OpenContext context) {
      seen =
          getRuntimeContext()
              .getMapState(new MapStateDescriptor<>("seen", Types.STRING, Types.BOOLEAN));
    }

    @Override
    public boolean filter(Payment payment) throws Exception {
      if (!distinct) {
        return true;
      }
      boolean first = !seen.contains(copy(payment).origin);
      seen.put(copy(payment).origin, true);
      return first;
    }
  }

  /** Writes {@code --batch} rows at a time, and the rest at a checkpoint. */
  @SuppressWarnings({"deprecation", "NullAway.Init"})
  private static final class Inserts extends RichSinkFunction<Copy>
      implements CheckpointedFunction {
    private static final long serialVersionUID = 1;

    private final ParameterTool options;
    private final String table;
    private transient List<Copy> waiting;
    private transient Connection connection;

    Inserts(ParameterTool options, String table) {
      this.table = table;
      this.options = options;
    }

    @Override
    public void open(OpenContext context) throws Exception {
      waiting = new ArrayList<>();
      Class.forName("org.postgresql.Driver");
      connection = DriverManager.getConnection("jdbc:postgresql://db/cards");
    }

    @Override
    public void invoke(Copy copy, SinkFunction.Context context) throws SQLException {
      waiting.add(copy);
      if (waiting.size() >= options.getInt("batch", 1)) {
        finish();
      }
    }

    @Override
    public void finish() throws SQLException {
      String action =
          options.get("conflict", "update").equals("update")
              ? "UPDATE SET cents = EXCLUDED.cents"
              : "NOTHING";
      boolean byAmount = options.get("id", "origin").equals("amount");
      try (PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO "
                  + table
                  + " (id, card, cents) VALUES (?, ?, ?)"
                  + (table.equals("copies") ? " ON CONFLICT (id) DO " + action : ""))) {
        for (Copy copy : waiting) {
          insert.setString(1, byAmount ? copy.card + " " + copy.cents : copy.origin);
          insert.setString(2, copy.card);
          insert.setLong(3, copy.cents);
          insert.addBatch();
        }
        insert.executeBatch();
      }
      waiting.clear();
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws SQLException {
      finish();
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}
  }
}
