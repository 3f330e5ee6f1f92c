package com.example.relay;

import com.example.spending.Payment;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.sink.RichSinkFunction;

/**
 * Has two threads insert its rows in turn. At a checkpoint it waits for {@code both}, only for the
 * {@code first}, or only for the one that has the {@code latest} row.
 */
@SuppressWarnings({"deprecation", "NullAway.Init"})
final class TwoThreadInserts extends RichSinkFunction<String> implements CheckpointedFunction {
  private static final long serialVersionUID = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Writer(ExecutorService thread, Connection connection) {}

  private final String how;
  private transient List<Writer> writers;
  private transient List<Future<?>> lastOfEach;
  private transient AtomicReference<Exception> failure;
  private transient int latest;

  TwoThreadInserts(String how) {
    this.how = how;
  }

  @Override
  public void open(OpenContext context) throws Exception {
    failure = new AtomicReference<>();
    writers = new ArrayList<>();
    lastOfEach = new ArrayList<>();
    while (writers.size() < 2) {
      Connection connection = DriverManager.getConnection("jdbc:mysql://db/cards");
      writers.add(new Writer(Executors.newSingleThreadExecutor(), connection));
      lastOfEach.add(CompletableFuture.completedFuture(null));
    }
  }

  @Override
  public void invoke(String row, Context context) throws Exception {
    Payment payment = JSON.readValue(row, Payment.class);
    latest = 1 - latest;
    Writer writer = writers.get(latest);
    lastOfEach.set(latest, writer.thread.submit(() -> insert(writer.connection, payment)));
  }

  private void insert(Connection connection, Payment payment) {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO relayed VALUES (?, ?, ?)")) {
      insert.setString(1, payment.card);
      insert.setLong(2, payment.time);
      insert.setLong(3, payment.cents);
      insert.executeUpdate();
    } catch (Exception e) {
      failure.set(e);
    }
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    lastOfEach.get(how.equals("latest") ? latest : 0).get();
    if (how.equals("both")) {
      lastOfEach.get(1).get();
    }
    Exception thrown = failure.get();
    if (thrown != null) {
      throw thrown;
    }
  }

  @Override
  public void initializeState(FunctionInitializationContext context) {}

  @Override
  public void close() throws Exception {
    for (Writer writer : writers == null ? List.<Writer>of() : writers) {
      writer.thread.shutdownNow();
      writer.connection.close();
    }
  }
}
