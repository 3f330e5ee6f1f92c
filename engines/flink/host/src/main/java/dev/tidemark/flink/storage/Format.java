package dev.tidemark.flink.storage;

import java.io.IOException;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshotSerializationUtil;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.util.StateMigrationException;
import org.jspecify.annotations.Nullable;

/**
 * A serializer of keys, namespaces or values.
 *
 * @param saved what a checkpoint said of it, if it is restored from one. It may say less of itself:
 *     Avro's takes its schema from the new release's class
 */
record Format(TypeSerializer<Object> serializer, @Nullable TypeSerializerSnapshot<Object> saved) {
  @SuppressWarnings("unchecked")
  static Format of(TypeSerializer<?> serializer) {
    return new Format((TypeSerializer<Object>) serializer, null);
  }

  static Format read(DataInputView in, ClassLoader userCode) throws IOException {
    TypeSerializerSnapshot<Object> saved =
        TypeSerializerSnapshotSerializationUtil.readSerializerSnapshot(in, userCode);
    return new Format(saved.restoreSerializer(), saved);
  }

  void write(DataOutputView out) throws IOException {
    TypeSerializerSnapshotSerializationUtil.writeSerializerSnapshot(
        out, serializer.snapshotConfiguration());
  }

  /** Throws unless Flink lets this one take over the other's state. */
  TypeSerializerSchemaCompatibility<Object> requireFit(
      String what, Format before, boolean mayMigrate) throws StateMigrationException {
    TypeSerializerSchemaCompatibility<Object> fit =
        serializer
            .snapshotConfiguration()
            .resolveSchemaCompatibility(
                before.saved == null ? before.serializer.snapshotConfiguration() : before.saved);
    if (fit.isIncompatible() || (fit.isCompatibleAfterMigration() && !mayMigrate)) {
      throw new StateMigrationException(
          what + " were checkpointed with a serializer that is incompatible with the new one.");
    }
    return fit;
  }
}
