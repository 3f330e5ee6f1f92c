package dev.tidemark.flink.lineage;

import dev.tidemark.flink.release.Release;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.CompositeTypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.core.memory.DataOutputView;
import org.jspecify.annotations.Nullable;

/** Writes a cell: the value through the job's own serializer, which also decides compatibility. */
public final class CellSerializer<V> extends TypeSerializer<Cell<V>> {
  private static final long serialVersionUID = 1;

  // A cell's first byte has one of the first four, and any of the others.
  private static final int NO_MARK = 0;
  private static final int UNSPENT = 1;
  private static final int SPENT = 2;
  private static final int SEVERAL = 3;
  private static final int HAS_VALUE = 4;
  private static final int HAS_LINEAGE = 8;

  private final TypeSerializer<V> values;

  /** Flink holds a restored state to its kind, but is only ever shown cells. */
  private final StateDescriptor.Type kind;

  private final boolean expires;

  /** Whether a map's keys are a part of where its entries are stored, as on RocksDB. */
  private boolean keysAreBytes;

  private transient @Nullable DataOutputSerializer buffer;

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
    for (int i = 0; i < from.markCount(); i++) {
      Mark mark = from.mark(i);
      if (mark != null) {
        copy.addMark(i, mark.copy());
      }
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
    if (target instanceof DataOutputSerializer) {
      write(cell, target);
      return;
    }
    // The stream of a heap snapshot takes three calls for each byte or number.
    DataOutputSerializer bytes = buffer == null ? new DataOutputSerializer(64) : buffer;
    buffer = bytes;
    bytes.clear();
    write(cell, bytes);
    target.write(bytes.getSharedBuffer(), 0, bytes.length());
  }

  private void write(Cell<V> cell, DataOutputView target) throws IOException {
    Mark sole = cell.markCount() == 1 ? cell.mark(0) : null;
    int marks = sole != null ? kindOf(sole) : cell.hasMarks() ? SEVERAL : NO_MARK;
    target.writeByte(
        marks | (cell.value == null ? 0 : HAS_VALUE) | (cell.lineage == 0 ? 0 : HAS_LINEAGE));
    if (cell.value != null) {
      values.serialize(cell.value, target);
    }
    if (cell.lineage != 0) {
      target.writeLong(cell.lineage);
    }
    if (marks == SEVERAL) {
      target.writeInt(cell.markCount());
    }
    for (int i = 0; i < cell.markCount(); i++) {
      Mark mark = cell.mark(i);
      if (marks == SEVERAL) {
        target.writeByte(kindOf(mark));
      }
      if (mark != null) {
        target.writeLong(mark.lineage);
        target.writeLong(mark.timestamp);
      }
    }
  }

  private static int kindOf(@Nullable Mark mark) {
    return mark == null ? NO_MARK : mark.spent ? SPENT : UNSPENT;
  }

  @Override
  @SuppressWarnings("NullAway") // A map's values may be null.
  public Cell<V> deserialize(DataInputView source) throws IOException {
    int parts = source.readByte();
    Cell<V> cell = new Cell<>((parts & HAS_VALUE) != 0 ? values.deserialize(source) : null);
    cell.lineage = (parts & HAS_LINEAGE) != 0 ? source.readLong() : 0;
    int marks = parts & SEVERAL;
    int count = marks == SEVERAL ? source.readInt() : 1;
    for (int i = 0; i < count; i++) {
      int kind = marks == SEVERAL ? source.readByte() : marks;
      if (kind != NO_MARK) {
        cell.addMark(i, new Mark(source.readLong(), source.readLong(), kind == SPENT));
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
