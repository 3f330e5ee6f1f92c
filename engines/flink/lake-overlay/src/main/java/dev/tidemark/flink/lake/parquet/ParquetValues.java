package dev.tidemark.flink.lake.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Parquet's values as Java's, by their logical types. */
final class ParquetValues {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  private static final int MILLI_PLACES = 3;
  private static final int NANO_PLACES = 9;

  private final boolean fineDigits;

  ParquetValues(boolean fineDigits) {
    this.fineDigits = fineDigits;
  }

  Map<String, @Nullable Object> columnsOf(Group row) {
    Map<String, @Nullable Object> columns = new LinkedHashMap<>();
    for (int field = 0; field < row.getType().getFieldCount(); field++) {
      columns.put(row.getType().getFieldName(field), field(row, field));
    }
    return columns;
  }

  private @Nullable Object field(Group row, int field) {
    int count = row.getFieldRepetitionCount(field);
    if (!row.getType().getType(field).isRepetition(Type.Repetition.REPEATED)) {
      return count == 0 ? null : value(row, field, 0);
    }
    List<Object> items = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      items.add(value(row, field, index));
    }
    return items;
  }

  private Object value(Group row, int field, int index) {
    Type type = row.getType().getType(field);
    LogicalTypeAnnotation logical = type.getLogicalTypeAnnotation();
    if (!type.isPrimitive()) {
      return nested(row.getGroup(field, index), logical);
    }
    return switch (type.asPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN -> row.getBoolean(field, index);
      case FLOAT -> row.getFloat(field, index);
      case DOUBLE -> row.getDouble(field, index);
      case INT32 -> whole(row.getInteger(field, index), logical);
      case INT64 -> whole(row.getLong(field, index), logical);
      case INT96 -> shown(olderTimestamp(row.getInt96(field, index)), ChronoUnit.NANOS);
      case BINARY, FIXED_LEN_BYTE_ARRAY -> binary(row.getBinary(field, index), logical);
    };
  }

  /** A list's items are wrapped in one more group, except by older writers. */
  private Object nested(Group group, @Nullable LogicalTypeAnnotation logical) {
    if (logical instanceof MapLogicalTypeAnnotation) {
      Map<String, @Nullable Object> map = new LinkedHashMap<>();
      for (int index = 0; index < group.getFieldRepetitionCount(0); index++) {
        Group entry = group.getGroup(0, index);
        map.put(String.valueOf(field(entry, 0)), field(entry, 1));
      }
      return map;
    }
    if (!(logical instanceof ListLogicalTypeAnnotation)) {
      return columnsOf(group);
    }
    Type item = group.getType().getType(0);
    boolean wrapped =
        !item.isPrimitive()
            && item.asGroupType().getFieldCount() == 1
            && !item.getName().equals("array");
    List<@Nullable Object> items = new ArrayList<>();
    for (int index = 0; index < group.getFieldRepetitionCount(0); index++) {
      items.add(wrapped ? field(group.getGroup(0, index), 0) : value(group, 0, index));
    }
    return items;
  }

  private Object whole(long number, @Nullable LogicalTypeAnnotation logical) {
    if (logical instanceof DecimalLogicalTypeAnnotation decimal) {
      return BigDecimal.valueOf(number, decimal.getScale());
    }
    if (logical instanceof TimestampLogicalTypeAnnotation time) {
      ChronoUnit unit = ChronoUnit.valueOf(time.getUnit().name());
      return shown(Instant.EPOCH.plus(number, unit), unit);
    }
    return logical instanceof DateLogicalTypeAnnotation ? LocalDate.ofEpochDay(number) : number;
  }

  private Object shown(Instant time, ChronoUnit unit) {
    int places =
        unit == ChronoUnit.NANOS ? 2 * MILLI_PLACES : unit == ChronoUnit.MICROS ? MILLI_PLACES : 0;
    return !fineDigits
        ? time
        : BigDecimal.valueOf(time.getEpochSecond())
            .add(BigDecimal.valueOf(time.getNano(), NANO_PLACES))
            .movePointRight(MILLI_PLACES)
            .setScale(places, RoundingMode.FLOOR);
  }

  private static Instant olderTimestamp(Binary value) {
    ByteBuffer bytes = ByteBuffer.wrap(value.getBytes()).order(ByteOrder.LITTLE_ENDIAN);
    long nanos = bytes.getLong();
    return Instant.EPOCH
        .plus(bytes.getInt() - JULIAN_DAY_OF_EPOCH, ChronoUnit.DAYS)
        .plusNanos(nanos);
  }

  private static Object binary(Binary value, @Nullable LogicalTypeAnnotation logical) {
    if (logical instanceof DecimalLogicalTypeAnnotation decimal) {
      return new BigDecimal(new BigInteger(value.getBytes()), decimal.getScale());
    }
    if (logical instanceof UUIDLogicalTypeAnnotation) {
      ByteBuffer bytes = ByteBuffer.wrap(value.getBytes());
      return new UUID(bytes.getLong(), bytes.getLong());
    }
    return logical == null ? value.getBytes() : value.toStringUsingUTF8();
  }
}
