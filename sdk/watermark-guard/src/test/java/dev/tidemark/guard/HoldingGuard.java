package dev.tidemark.guard;

import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Holds every record, and saves it as the guard of 0.8.0 did, under a watermark of 0. */
final class HoldingGuard<T> extends AbstractStreamOperator<T>
    implements OneInputStreamOperator<T, T> {
  private static final long serialVersionUID = 1;
  private transient ListState<byte[]> held;

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    var store = context.getOperatorStateStore();
    int subtask = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
    store
        .getUnionListState(new ListStateDescriptor<>("watermarks-2", long[].class))
        .add(new long[] {subtask, 0, 0, 0, 1, -1});
    held = store.getUnionListState(new ListStateDescriptor<>("held", byte[].class));
  }

  @Override
  public void processElement(StreamRecord<T> record) throws Exception {
    TypeSerializer<T> values = getOperatorConfig().getTypeSerializerIn(0, getUserCodeClassloader());
    DataOutputSerializer out = new DataOutputSerializer(64);
    TypeSerializerSnapshot.writeVersionedSnapshot(out, values.snapshotConfiguration());
    out.writeInt(1);
    out.writeLong(0);
    values.serialize(record.getValue(), out);
    out.writeBoolean(true);
    out.writeLong(record.getTimestamp());
    held.add(out.getCopyOfBuffer());
  }
}
