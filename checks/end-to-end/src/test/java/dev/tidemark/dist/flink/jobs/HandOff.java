package dev.tidemark.dist.flink.jobs;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;

/** Hands an executor one piece of work, just after a checkpoint, and passes every row on. */
final class HandOff extends RichMapFunction<Row, Row> implements CheckpointListener {
  private static final long serialVersionUID = 1;
  private transient boolean hasHandedOn;

  @Override
  public Row map(Row row) {
    return row;
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) {
    if (!hasHandedOn) {
      hasHandedOn = true;
      ExecutorService thread = Executors.newSingleThreadExecutor();
      Future<?> unused = thread.submit(() -> {});
      thread.shutdown();
    }
  }
}
