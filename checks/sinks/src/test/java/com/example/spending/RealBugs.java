package com.example.spending;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;

/**
 * Brings one fault upon a sink on a MiniCluster, and prints how many rows too many a reader could
 * see. Its arguments are the fault, the sink's {@code --api}, and a folder or a database's URL.
 */
public final class RealBugs {
  private static final int ROWS = 600;
  private static final int UPSERTED_CARDS = 10;
  private static final int UPSERTED_SNAPSHOTS = 5;
  private static final int ROWS_PER_SECOND = 100;

  private RealBugs() {}

  public static void main(String[] arguments) throws Exception {
    String fault = arguments[0];
    boolean upserts = fault.equals("abandoned-checkpoint");
    StreamExecutionEnvironment flink = RealRun.miniCluster(1);
    flink.enableCheckpointing(500);
    DataStream<Spending> rows =
        upserts
            ? rows(
                    flink,
                    UPSERTED_CARDS,
                    Long.MAX_VALUE,
                    RateLimiterStrategy.perSecond(ROWS_PER_SECOND))
                .map(new ReportsSnapshots())
            : rows(flink, ROWS, ROWS, RateLimiterStrategy.perCheckpoint(ROWS / 8));
    Map<String, String> options = new HashMap<>(Map.of("api", arguments[1], "to", arguments[2]));
    long surplus = 0;
    if (fault.equals("failed-snapshot")) {
      ToDatabase.write(rows, options);
      rows.map(new FailsOnce()).disableChaining().sinkTo(new DiscardingSink<>());
      flink.execute();
      surplus = surplus(RealTables.ofDatabase(arguments[2]));
    } else {
      Table table = RealTables.createInIceberg(Path.of(arguments[2]));
      options.put("catalog", TroubledCatalog.class.getName());
      if (upserts) {
        options.put("key", "card window_start");
        TroubledCatalog.awaited = ReportsSnapshots.TAKEN;
        flink.getCheckpointConfig().setMinPauseBetweenCheckpoints(500);
        flink.getCheckpointConfig().setCheckpointTimeout(4_000);
        flink.getCheckpointConfig().setTolerableCheckpointFailureNumber(100);
      }
      ToIceberg.write(rows, options);
      if (upserts) {
        var ended = flink.executeAsync().getJobExecutionResult();
        long deadline = System.nanoTime() + TroubledCatalog.DEADLINE.toNanos();
        while (table.history().size() < UPSERTED_SNAPSHOTS && !ended.isDone()) {
          if (System.nanoTime() - deadline > 0) {
            System.out.println("too few snapshots within " + TroubledCatalog.DEADLINE);
            System.exit(1);
          }
          Thread.sleep(100);
          table.refresh();
        }
        ended.getNow(null);
      } else {
        flink.execute();
      }
      table.refresh();
      for (Snapshot snapshot : table.snapshots()) {
        surplus = Math.max(surplus, surplus(RealTables.ofSnapshot(table, snapshot.snapshotId())));
      }
    }
    System.out.println("surplus " + surplus);
    System.exit(0);
  }

  private static long surplus(List<String> rows) {
    return rows.size() - rows.stream().distinct().count();
  }

  private static DataStream<Spending> rows(
      StreamExecutionEnvironment flink, int cards, long count, RateLimiterStrategy pace) {
    var source =
        new DataGeneratorSource<>(
            index -> {
              Spending row = new Spending();
              row.card = "card-" + index % cards;
              return row;
            },
            count,
            pace,
            Types.POJO(Spending.class));
    return flink.fromSource(source, WatermarkStrategy.noWatermarks(), "rows");
  }

  /**
   * Tells of each checkpoint that has a row of every card. While the committer is held up, the
   * second of those begins only once the first has been abandoned.
   */
  private static final class ReportsSnapshots
      implements MapFunction<Spending, Spending>, CheckpointedFunction {
    private static final long serialVersionUID = 1;
    private static final Semaphore TAKEN = new Semaphore(0);

    private int rows;

    @Override
    public Spending map(Spending row) {
      rows++;
      return row;
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) {
      if (rows >= UPSERTED_CARDS) {
        TAKEN.release();
      }
      rows = 0;
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}
  }

  /** Fails its third checkpoint, once the sink has had the time to take its own snapshot. */
  private static final class FailsOnce
      implements MapFunction<Spending, Spending>, CheckpointedFunction {
    private static final long serialVersionUID = 1;
    private static final AtomicBoolean FAILED = new AtomicBoolean();

    @Override
    public Spending map(Spending row) {
      return row;
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws InterruptedException {
      if (context.getCheckpointId() >= 3 && !FAILED.getAndSet(true)) {
        Thread.sleep(2_000);
        throw new IllegalStateException("as planned");
      }
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}
  }
}
