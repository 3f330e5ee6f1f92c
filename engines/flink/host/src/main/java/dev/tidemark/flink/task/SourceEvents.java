package dev.tidemark.flink.task;

import dev.tidemark.flink.coordinator.Coordinators;
import dev.tidemark.flink.coordinator.EventLine;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.internals.SourceInternals;
import dev.tidemark.sim.spi.TaskHost;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.jobgraph.tasks.TaskOperatorEventGateway;
import org.apache.flink.runtime.operators.coordination.CoordinationRequest;
import org.apache.flink.runtime.operators.coordination.CoordinationResponse;
import org.apache.flink.runtime.operators.coordination.OperatorEvent;
import org.apache.flink.runtime.source.event.ReportedWatermarkEvent;
import org.apache.flink.runtime.source.event.WatermarkAlignmentEvent;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.SourceOperator;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.util.FlinkRuntimeException;
import org.apache.flink.util.SerializedValue;
import org.jspecify.annotations.Nullable;

/**
 * A source task's end of the line to its coordinator. Events are serialized as on a cluster, but
 * for those that align watermarks, which come every second of the trial.
 */
final class SourceEvents implements TaskOperatorEventGateway {
  final EventLine line;

  private final TaskHost host;
  private final ClassLoader userCode;
  private byte @Nullable [] coordinatorState;

  SourceEvents(EventLine line, TaskHost host, ClassLoader userCode) {
    this.line = line;
    this.host = host;
    this.userCode = userCode;
  }

  /** Call it once the task's operators are open, and before the source reads. */
  void connect(StreamTask<?, ?> task, SimulatedTimers.Caller caller) throws Exception {
    for (AbstractStreamOperator<?> operator : Internals.operatorsOf(task)) {
      if (operator instanceof SourceOperator<?, ?> source) {
        if (SourceInternals.alignmentOf(source).isEnabled()) {
          host.offsets().pausesPartitions(false);
        }
        SourceInternals.wrapGateway(
            source,
            usual ->
                event -> {
                  if (event instanceof ReportedWatermarkEvent) {
                    line.toCoordinator(event);
                  } else {
                    usual.sendEventToCoordinator(event);
                  }
                });
        line.deliverTo(event -> caller.call(() -> handle(task, source, event)));
      }
    }
  }

  private static void handle(
      StreamTask<?, ?> task, SourceOperator<?, ?> source, OperatorEvent event) throws Exception {
    if (event instanceof WatermarkAlignmentEvent) {
      source.handleOperatorEvent(event);
    } else {
      task.dispatchOperatorEvent(source.getOperatorID(), new SerializedValue<>(event));
    }
  }

  void triggered(long checkpoint) throws Exception {
    coordinatorState = line.triggered(checkpoint);
  }

  /** For the snapshot that the task is taking. */
  Coordinators.Saved toSave() {
    return new Coordinators.Saved(coordinatorState, host.inputEnded() || line.hadFinished());
  }

  @Override
  public void sendOperatorEventToCoordinator(
      OperatorID operator, SerializedValue<OperatorEvent> event) {
    try {
      line.toCoordinator(event.deserializeValue(userCode));
    } catch (IOException | ClassNotFoundException e) {
      throw new FlinkRuntimeException("A reader's event cannot be deserialized.", e);
    }
  }

  @Override
  public CompletableFuture<CoordinationResponse> sendRequestToCoordinator(
      OperatorID operator, SerializedValue<CoordinationRequest> request) {
    throw AbsentCluster.absent("requests to an operator coordinator");
  }
}
