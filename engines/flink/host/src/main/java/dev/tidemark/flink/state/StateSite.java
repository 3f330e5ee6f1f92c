package dev.tidemark.flink.state;

import dev.tidemark.flink.doubt.TimeDoubt;
import dev.tidemark.flink.lineage.Register;
import dev.tidemark.flink.lineage.Tracing;
import dev.tidemark.flink.storage.Lookahead;
import dev.tidemark.sim.spi.TaskHost;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.jspecify.annotations.Nullable;

/** What keyed state needs of its task. The task's Flink environment is one. */
public interface StateSite {
  boolean usesHeapBackend();

  Register register();

  void addLookahead(Lookahead lookahead);

  /** The rule for the operator with this id in the stream graph. */
  Tracing tracing(int node);

  /** Why the trial cannot pass once this operator acts on event time, if so. */
  @Nullable TimeDoubt timeDoubt(int node);

  OperatorWatermark watermark(OperatorID operator, int node, String name);

  Expiries expiries();

  AbandonedState abandonedState();

  StateScales scales();

  /** The job keeps state that this serializer writes. */
  void keeps(TypeSerializer<?> serializer);

  EventTimers eventTimers();

  TaskHost host();

  /** Whether the job has a source that never ends in production. */
  boolean isEndless();

  /** The task is to wait for these timers before its input ends. */
  void addClockTimers(ClockTimers timers);

  OperatorStateChecks operatorStateChecks();

  AsynchronousState asynchronousState();

  long epochNowMillis();

  /** An operator is about to open, so the task has made them all. */
  void beforeOpening();
}
