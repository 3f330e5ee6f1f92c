package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.TableInternals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/**
 * How a storage's slots are written at some moment. They are read with the serializers that Flink
 * rebuilds from a checkpoint, so what does not survive a real one does not survive here.
 */
record Layout(Format keyFormat, int keyGroups, List<Column> tables, List<Column> services) {
  TypeSerializer<Object> keys() {
    return keyFormat.serializer();
  }

  /** The tables are counted first, and then the timer services. */
  TypeSerializer<Object> namespaces(int column) {
    return (column < tables.size() ? tables.get(column) : services.get(column - tables.size()))
        .namespaces();
  }

  /**
   * Whether these slots would come back from bytes just as they are, as the millions of ids in a
   * deduplication would. They then hold no object of the job's.
   */
  boolean isPlain(SlotArray slots) {
    return !tables.isEmpty()
        && slots.holdOnlyNumbers(tables.get(0).numberKind())
        && ((Object) keys() instanceof StringSerializer
            || NumberKind.writtenBy(keys()) == NumberKind.LONG
            || (TableInternals.isRowSerializer(keys()) && slots.haveKeysThatPack()));
  }

  void write(DataOutputView out) throws IOException {
    keyFormat.write(out);
    out.writeInt(keyGroups);
    for (List<Column> columns : List.of(tables, services)) {
      out.writeInt(columns.size());
      for (Column column : columns) {
        out.writeUTF(column.name());
        column.namespaceFormat().write(out);
        column.valueFormat().write(out);
      }
    }
  }

  static Layout read(DataInputView in, ClassLoader userCode) throws IOException {
    return new Layout(
        Format.read(in, userCode),
        in.readInt(),
        readColumns(in, userCode),
        readColumns(in, userCode));
  }

  private static List<Column> readColumns(DataInputView in, ClassLoader userCode)
      throws IOException {
    List<Column> columns = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      columns.add(new Column(in.readUTF(), Format.read(in, userCode), Format.read(in, userCode)));
    }
    return columns;
  }
}
