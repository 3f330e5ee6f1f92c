package dev.tidemark.flink.kafka.standin;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.sim.spi.BackingStore;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.UserCodeClassLoader;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a sink, and writes its rows to an output: at once, or in transactions that are
 * prepared at a barrier and committed when its checkpoint is complete or restored. The store's
 * faults are left out, since they could only test this class.
 */
@SuppressWarnings("NullAway.Init")
final class RowWriter extends AbstractStreamOperator<Object>
    implements OneInputStreamOperator<Object, Object> {
  private static final long serialVersionUID = 1;

  private final String target;
  private final Records records;
  private final boolean transactional;

  private transient RunningTask task;
  private transient BackingStore store;
  private transient ListState<String> saved;
  private transient NavigableMap<Long, String> preparedByCheckpoint;
  private transient BackingStore.@Nullable RecordWriter writer;
  private transient int transactions;

  RowWriter(String target, Records records, boolean transactional) {
    this.target = target;
    this.records = records;
    this.transactional = transactional;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    task = RunningTask.current();
    store = task.host().localStore();
    preparedByCheckpoint = new TreeMap<>();
    saved =
        context
            .getOperatorStateStore()
            .getListState(new ListStateDescriptor<>("prepared", Types.STRING));
    saved.get().forEach(store::commit);
  }

  @Override
  public void open() throws Exception {
    records
        .schema()
        .open(
            new SerializationSchema.InitializationContext() {
              @Override
              public MetricGroup getMetricGroup() {
                return getRuntimeContext().getMetricGroup();
              }

              @Override
              public UserCodeClassLoader getUserCodeClassLoader() {
                return getContainingTask().getEnvironment().getUserCodeClassLoader();
              }
            });
  }

  @Override
  public void processElement(StreamRecord<Object> row) {
    Records.Written record = records.of(row.getValue());
    if (record == null) {
      return;
    }
    if (writer == null) {
      writer = transactional ? store.begin(transaction()) : store.unguarded();
    }
    byte[] bytes = record.value();
    writer.write(target, bytes, bytes.length, task.lineageOfRow(), record.envelope());
  }

  private String transaction() {
    TaskHost host = task.host();
    return "%s/%d/%s/%d/%d"
        .formatted(
            host.jobId(),
            host.attempt(),
            host.name(),
            getOperatorConfig().getVertexID(),
            transactions);
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    if (transactional && writer != null) {
      store.prepare(transaction());
      preparedByCheckpoint.put(context.getCheckpointId(), transaction());
      writer = null;
      transactions++;
    }
    List<String> prepared = new ArrayList<>(preparedByCheckpoint.values());
    saved.update(prepared);
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) throws Exception {
    super.notifyCheckpointComplete(checkpoint);
    NavigableMap<Long, String> due = preparedByCheckpoint.headMap(checkpoint, true);
    due.values().forEach(store::commit);
    due.clear();
  }
}
