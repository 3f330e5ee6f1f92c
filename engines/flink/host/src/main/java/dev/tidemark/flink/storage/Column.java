package dev.tidemark.flink.storage;

import dev.tidemark.flink.lineage.CellSerializer;
import java.util.List;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.util.StateMigrationException;

/** The name and the serializers of a table or a timer service. */
record Column(String name, Format namespaceFormat, Format valueFormat) {
  static Column of(String name, TypeSerializer<?> namespaces, TypeSerializer<?> values) {
    return new Column(name, Format.of(namespaces), Format.of(values));
  }

  TypeSerializer<Object> namespaces() {
    return namespaceFormat.serializer();
  }

  TypeSerializer<Object> values() {
    return valueFormat.serializer();
  }

  int numberKind() {
    return (Object) values() instanceof CellSerializer<?> cells
        ? NumberKind.writtenBy(cells.values())
        : NumberKind.NONE;
  }

  static int placeOf(String name, List<Column> columns) {
    for (int place = 0; place < columns.size(); place++) {
      if (columns.get(place).name.equals(name)) {
        return place;
      }
    }
    return -1;
  }

  /** Adds this column, or takes the place of its restored namesake if Flink's rules allow it. */
  int declareIn(List<Column> columns) throws StateMigrationException {
    int place = placeOf(name, columns);
    if (place < 0) {
      columns.add(this);
      return columns.size() - 1;
    }
    Column before = columns.get(place);
    namespaceFormat.requireFit("The namespaces of \"" + name + "\"", before.namespaceFormat, false);
    valueFormat.requireFit("The values of \"" + name + "\"", before.valueFormat, true);
    columns.set(place, this);
    return place;
  }
}
