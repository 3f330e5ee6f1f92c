package dev.tidemark.guard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.function.FunctionWithException;

/**
 * The records that the guard of 0.8.0 held back, and left in its snapshot. The sources have moved
 * past them, so they must be sent on before the next snapshot.
 */
final class InheritedRecords<T> {
  private final List<StreamRecord<T>> records = new ArrayList<>();

  /** In a trial, each record's lineage. */
  private final List<Long> marks = new ArrayList<>();

  /** Every subtask sees all that were saved, and takes those whose keys are now its own. */
  InheritedRecords(
      OperatorStateStore store,
      TypeSerializer<T> serializer,
      ClassLoader loader,
      FunctionWithException<T, Boolean, Exception> isOwn)
      throws Exception {
    for (byte[] saved : GuardState.take(store, "held", TypeInformation.of(byte[].class))) {
      DataInputDeserializer in = new DataInputDeserializer(saved);
      TypeSerializer<T> reader = reader(in, serializer, loader);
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

  private static <T> TypeSerializer<T> reader(
      DataInputDeserializer in, TypeSerializer<T> serializer, ClassLoader loader) {
    try {
      TypeSerializerSnapshot<T> written = TypeSerializerSnapshot.readVersionedSnapshot(in, loader);
      if (serializer.snapshotConfiguration().resolveSchemaCompatibility(written).isIncompatible()) {
        throw new IOException("The serializers are incompatible.");
      }
      return written.restoreSerializer();
    } catch (IOException e) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "The WatermarkGuard of 0.8.0 saved late records of a type that this release of the job"
                  + " cannot read. Run the earlier release until its watermark moves, and take"
                  + " another savepoint. Or, to give them up, start from this one with a new uid for"
                  + " the guard, and --allowNonRestoredState.",
              e));
    }
  }

  boolean isEmpty() {
    return records.isEmpty();
  }

  void release(ObjLongConsumer<StreamRecord<T>> output) {
    for (int next = 0; next < records.size(); next++) {
      output.accept(records.get(next), marks.get(next));
    }
    records.clear();
    marks.clear();
  }
}
