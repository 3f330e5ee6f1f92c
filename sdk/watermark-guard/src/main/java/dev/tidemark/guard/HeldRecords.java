package dev.tidemark.guard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.function.FunctionWithException;

/**
 * The records that wait while a watermark is in doubt. A snapshot has them as bytes, so that one
 * with none, as nearly all are, does not depend on the job's types.
 */
final class HeldRecords<T> {
  final List<StreamRecord<T>> records = new ArrayList<>();

  private final List<Long> marks = new ArrayList<>();
  private final ListState<byte[]> state;
  private final TypeSerializer<T> serializer;

  HeldRecords(OperatorStateStore store, TypeSerializer<T> serializer) throws Exception {
    this.state = store.getUnionListState(new ListStateDescriptor<>("held", byte[].class));
    this.serializer = serializer;
  }

  /** Every subtask sees all that were saved, and takes those whose keys are now its own. */
  void restore(ClassLoader loader, FunctionWithException<T, Boolean, Exception> isOwn)
      throws Exception {
    for (byte[] saved : state.get()) {
      DataInputDeserializer in = new DataInputDeserializer(saved);
      TypeSerializer<T> reader = reader(in, loader);
      for (int left = in.readInt(); left > 0; left--) {
        long mark = in.readLong();
        T value = reader.deserialize(in);
        StreamRecord<T> record =
            in.readBoolean() ? new StreamRecord<>(value, in.readLong()) : new StreamRecord<>(value);
        if (isOwn.apply(value)) {
          records.add(record);
          marks.add(mark);
        }
      }
    }
  }

  private TypeSerializer<T> reader(DataInputDeserializer in, ClassLoader loader) {
    try {
      TypeSerializerSnapshot<T> written = TypeSerializerSnapshot.readVersionedSnapshot(in, loader);
      if (serializer.snapshotConfiguration().resolveSchemaCompatibility(written).isIncompatible()) {
        throw new IOException("The serializers are incompatible.");
      }
      return written.restoreSerializer();
    } catch (IOException e) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "WatermarkGuard saved late records of a type that this release cannot read. Run the"
                  + " earlier release until its watermark moves, and take another savepoint. Or, to"
                  + " give them up, "
                  + GuardOperator.RESET
                  + ".",
              e));
    }
  }

  /** Flink may reuse the record and its value. */
  void add(StreamRecord<T> record, long mark) {
    records.add(record.copy(serializer.copy(record.getValue())));
    marks.add(mark);
  }

  void release(ObjLongConsumer<StreamRecord<T>> output) {
    for (int next = 0; next < records.size(); next++) {
      output.accept(records.get(next), marks.get(next));
    }
    records.clear();
    marks.clear();
  }

  void save() throws Exception {
    state.clear();
    if (records.isEmpty()) {
      return;
    }
    DataOutputSerializer out = new DataOutputSerializer(1024);
    TypeSerializerSnapshot.writeVersionedSnapshot(out, serializer.snapshotConfiguration());
    out.writeInt(records.size());
    for (int next = 0; next < records.size(); next++) {
      StreamRecord<T> record = records.get(next);
      out.writeLong(marks.get(next));
      serializer.serialize(record.getValue(), out);
      out.writeBoolean(record.hasTimestamp());
      if (record.hasTimestamp()) {
        out.writeLong(record.getTimestamp());
      }
    }
    state.add(out.getCopyOfBuffer());
  }
}
