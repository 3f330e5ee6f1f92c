package dev.tidemark.flink.kafka.standin;

import java.util.Optional;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.typeutils.TupleTypeInfo;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** The pairs that {@code toRetractStream} gives: whether a row is added, and that row. */
record RetractStream(RowKinds rows) implements Records {
  /** Empty unless the elements are such pairs. */
  static Optional<TypeInformation<?>> rowsIn(TypeInformation<?> elements) {
    return elements instanceof TupleTypeInfo<?> pair
            && pair.getArity() == 2
            && Boolean.class.equals(pair.getTypeAt(0).getTypeClass())
            && Row.class.equals(pair.getTypeAt(1).getTypeClass())
        ? Optional.of(pair.getTypeAt(1))
        : Optional.empty();
  }

  @Override
  public SerializationSchema<Object> schema() {
    return rows.schema();
  }

  /**
   * The planner leaves each row its kind, which tells the first half of an update from a delete.
   */
  @Override
  public @Nullable Written of(Object element) {
    Tuple2<?, ?> pair = (Tuple2<?, ?>) element;
    Row row = (Row) pair.f1;
    RowKind retraction =
        row.getKind() == RowKind.UPDATE_BEFORE ? RowKind.UPDATE_BEFORE : RowKind.DELETE;
    return rows.of(row, Boolean.TRUE.equals(pair.f0) ? RowKind.INSERT : retraction);
  }
}
