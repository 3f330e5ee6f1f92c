package dev.tidemark.flink.lineage;

import dev.tidemark.flink.release.Release;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.CompositeTypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.jspecify.annotations.Nullable;

/** Writes a cell: the value through the job's own serializer, which also decides compatibility. */
public final class CellSerializer<V> extends TypeSerializer<Cell<V>> {
  private static final long serialVersionUID = 1;

  private final TypeSerializer<V> values;

  /** Flink holds a restored state to its kind, but is only ever shown cells. */
  private final StateDescriptor.Type kind;

  private final boolean expires;

  /** Whether a map's keys are a part of where its entries are stored, as on RocksDB. */
  private boolean keysAreBytes;

  public CellSerializer(TypeSerializer<V> values) {
    this(values, StateDescriptor.Type.VALUE, false);
  }

  public CellSerializer(TypeSerializer<V> values, StateDescriptor.Type kind, boolean expires) {
    this.values = values;
    this.kind = kind;
    this.expires = expires;
  }

  /** Such keys cannot be migrated. */
  public CellSerializer<V> withKeysAsBytes(boolean asBytes) {
    keysAreBytes = asBytes;
    return this;
  }

  public TypeSerializer<V> values() {
    return values;
  }

  @Override
  public boolean isImmutableType() {
    return false;
  }

  @Override
  public TypeSerializer<Cell<V>> duplicate() {
    return new CellSerializer<>(values.duplicate(), kind, expires).withKeysAsBytes(keysAreBytes);
  }

  @Override
  public Cell<V> createInstance() {
    return new Cell<>(values.createInstance());
  }

  @Override
  @SuppressWarnings("NullAway") // A map's values may be null.
  public Cell<V> copy(Cell<V> from) {
    Cell<V> copy = new Cell<>(from.value == null ? null : values.copy(from.value));
    copy.lineage = from.lineage;
    copy.place = from.place;
    if (from.marks != null) {
      copy.marks = new ArrayList<>(from.marks);
      copy.marks.replaceAll(mark -> mark == null ? null : mark.copy());
    }
    return copy;
  }

  @Override
  public Cell<V> copy(Cell<V> from, Cell<V> reuse) {
    return copy(from);
  }

  @Override
  public void copy(DataInputView source, DataOutputView target) throws IOException {
    serialize(deserialize(source), target);
  }

  @Override
  public int getLength() {
    return -1;
  }

  @Override
  public void serialize(Cell<V> cell, DataOutputView target) throws IOException {
    target.writeBoolean(cell.value != null);
    if (cell.value != null) {
      values.serialize(cell.value, target);
    }
    target.writeLong(cell.lineage);
    List<@Nullable Mark> marks = cell.marks == null ? List.of() : cell.marks;
    target.writeInt(marks.size());
    for (int i = 0; i < marks.size(); i++) {
      Mark mark = marks.get(i);
      target.writeBoolean(mark != null);
      if (mark != null) {
        target.writeLong(mark.lineage);
        target.writeLong(mark.timestamp);
        target.writeBoolean(mark.spent);
      }
    }
  }

  @Override
  @SuppressWarnings("NullAway") // A map's values may be null.
  public Cell<V> deserialize(DataInputView source) throws IOException {
    Cell<V> cell = new Cell<>(source.readBoolean() ? values.deserialize(source) : null);
    cell.lineage = source.readLong();
    int marks = source.readInt();
    if (marks > 0) {
      cell.marks = new ArrayList<>();
      for (int i = 0; i < marks; i++) {
        cell.marks.add(
            source.readBoolean()
                ? new Mark(source.readLong(), source.readLong(), source.readBoolean())
                : null);
      }
    }
    return cell;
  }

  @Override
  public Cell<V> deserialize(Cell<V> reuse, DataInputView source) throws IOException {
    return deserialize(source);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CellSerializer<?> that
        && values.equals(that.values)
        && kind == that.kind;
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }

  @Override
  public String toString() {
    return kind + " state of " + values.getClass().getSimpleName();
  }

  @Override
  public TypeSerializerSnapshot<Cell<V>> snapshotConfiguration() {
    return new Format<>(this);
  }

  /** The serializer as a checkpoint records it. */
  public static final class Format<V>
      extends CompositeTypeSerializerSnapshot<Cell<V>, CellSerializer<V>> {
    private StateDescriptor.Type kind = StateDescriptor.Type.VALUE;
    private boolean expires;

    /** Only the restoring side's matters, so it is not written. */
    private boolean keysAreBytes;

    public Format() {}

    Format(CellSerializer<V> serializer) {
      super(serializer);
      kind = serializer.kind;
      expires = serializer.expires;
      keysAreBytes = serializer.keysAreBytes;
    }

    @Override
    protected void writeOuterSnapshot(DataOutputView out) throws IOException {
      out.writeUTF(kind.name());
      out.writeBoolean(expires);
    }

    @Override
    protected void readOuterSnapshot(int version, DataInputView in, ClassLoader userCode)
        throws IOException {
      kind = StateDescriptor.Type.valueOf(in.readUTF());
      expires = in.readBoolean();
    }

    @Override
    protected OuterSchemaCompatibility resolveOuterSchemaCompatibility(
        TypeSerializerSnapshot<Cell<V>> restored) {
      if (!(restored instanceof Format<V> before) || before.kind != kind) {
        return OuterSchemaCompatibility.INCOMPATIBLE;
      }
      if (before.expires != expires && Release.MIGRATES_TIME_TO_LIVE) {
        throw new EngineFailure(
            "Only one version gives a state a time to live. Flink migrates such state, but a trial cannot: test each version in a spec of its own.");
      }
      return keysAreBytes
              && kind == StateDescriptor.Type.MAP
              && mapKeys().resolveSchemaCompatibility(before.mapKeys()).isCompatibleAfterMigration()
          ? OuterSchemaCompatibility.INCOMPATIBLE
          : OuterSchemaCompatibility.COMPATIBLE_AS_IS;
    }

    @SuppressWarnings("unchecked")
    private TypeSerializerSnapshot<Object> mapKeys() {
      var map = (CompositeTypeSerializerSnapshot<?, ?>) getNestedSerializerSnapshots()[0];
      return (TypeSerializerSnapshot<Object>) map.getNestedSerializerSnapshots()[0];
    }

    @Override
    protected int getCurrentOuterSnapshotVersion() {
      return 1;
    }

    @Override
    protected TypeSerializer<?>[] getNestedSerializers(CellSerializer<V> outer) {
      return new TypeSerializer<?>[] {outer.values};
    }

    @Override
    @SuppressWarnings("unchecked")
    protected CellSerializer<V> createOuterSerializerWithNestedSerializers(
        TypeSerializer<?>[] nested) {
      return new CellSerializer<>((TypeSerializer<V>) nested[0], kind, expires);
    }
  }
}
