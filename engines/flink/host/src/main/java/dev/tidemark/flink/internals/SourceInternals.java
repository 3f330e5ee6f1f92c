package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;
import static dev.tidemark.flink.internals.Reflection.set;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.eventtime.WatermarkAlignmentParams;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.connector.base.source.reader.RecordEmitter;
import org.apache.flink.connector.base.source.reader.SourceReaderBase;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.apache.flink.runtime.operators.coordination.OperatorEventGateway;
import org.apache.flink.runtime.source.coordinator.ExecutorNotifier;
import org.apache.flink.streaming.api.operators.SourceOperator;

/** Every reach into a source's coordinator, operator and reader. */
public final class SourceInternals {
  private SourceInternals() {}

  /** Takes a new source coordinator off its threads, none of which has started yet. */
  public static void unthread(
      OperatorCoordinator coordinator,
      ScheduledExecutorService own,
      ScheduledExecutorService workers) {
    Object context = get(coordinator, "context");
    set(context, "coordinatorExecutor", own);
    set(context, "workerExecutor", workers);
    set(context, "notifier", new ExecutorNotifier(workers, (Executor) own));
    set(get(context, "coordinatorThreadFactory"), "t", Thread.currentThread());
  }

  public static Source<?, ?, ?> sourceOf(OperatorCoordinator coordinator) {
    return get(coordinator, "source");
  }

  public static WatermarkAlignmentParams alignmentOf(SourceOperator<?, ?> source) {
    return get(source, "watermarkAlignmentParams");
  }

  public static void wrapGateway(
      SourceOperator<?, ?> source, UnaryOperator<OperatorEventGateway> wrapper) {
    set(source, "operatorEventGateway", wrapper.apply(get(source, "operatorEventGateway")));
  }

  public static <T> void wrapEmitter(
      SourceReaderBase<?, T, ?, ?> reader,
      UnaryOperator<RecordEmitter<Object, T, Object>> wrapper) {
    set(reader, "recordEmitter", wrapper.apply(get(reader, "recordEmitter")));
  }
}
