package dev.tidemark.query;

import com.google.common.collect.Lists;
import dev.tidemark.query.run.RowSink;
import dev.tidemark.query.run.Scannable;
import dev.tidemark.query.sql.Changes;
import dev.tidemark.query.sql.Decimals;
import dev.tidemark.query.sql.Dialect;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.OpaqueField;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.fields.Field;
import dev.tidemark.workload.format.OpaqueFields.Content;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.schema.Table;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * One input as a table: a row for each readable event, and a column for each true or opaque field.
 * A changelog is two: the rows that it ends with, and all its changes.
 */
final class InputTable extends AbstractTable implements Scannable, Changes {
  /** A column of an input that keeps its event time in no field. */
  private static final String EVENT_TIME = "event_time";

  private static final int DIGITS_OF_A_LONG = 19;
  private static final RelDataTypeFactory TYPES = Dialect.types();

  final int input;
  final DeclaredTypes declared;

  private final List<Field> fields;
  private final List<OpaqueField> opaque;
  private final List<String> primaryKey;
  private final List<String> key;
  private final boolean addsTime;
  private final boolean ofChanges;
  private final String timeColumn;
  private final Supplier<TrueEvents> events;

  InputTable(
      int input,
      Contract.Input rule,
      DeclaredTypes declared,
      boolean ofChanges,
      Supplier<TrueEvents> events) {
    this.declared = declared;
    this.ofChanges = ofChanges;
    this.input = input;
    this.events = events;
    fields = rule.fields();
    key = Lists.transform(rule.keyFields(), Field::name);
    primaryKey = rule.changelog() == null || ofChanges ? List.of() : key;
    opaque = OpaqueField.of(rule);
    addsTime = rule.time() == null && (ofChanges || !declared.lacks(EVENT_TIME));
    timeColumn = Objects.requireNonNullElse(rule.time(), EVENT_TIME);
  }

  @Override
  public List<String> primaryKey() {
    return primaryKey;
  }

  @Override
  public String timeColumn() {
    return timeColumn;
  }

  @Override
  public boolean isKey(String column) {
    return key.contains(column);
  }

  boolean isEventTime(String column) {
    return column.equals(timeColumn);
  }

  @Override
  public RelDataType getRowType(RelDataTypeFactory types) {
    return types.createStructType(inOrder(types));
  }

  /** As the DDL has them, if there is one. Each has its index {@link #asHeld}. */
  private List<RelDataTypeField> inOrder(RelDataTypeFactory types) {
    return asHeld(types).getFieldList().stream()
        .sorted(Comparator.comparing(column -> declared.placeOf(column.getName())))
        .toList();
  }

  private RelDataType asHeld(RelDataTypeFactory types) {
    RelDataTypeFactory.Builder row = types.builder();
    for (Field field : fields) {
      row.add(field.name(), declared.of(field, typeOf(field, types), types))
          .nullable(field.type().nullable() || (ofChanges && !isEventTime(field.name())));
    }
    if (addsTime) {
      row.add(EVENT_TIME, SqlTypeName.TIMESTAMP, 3);
    }
    opaque.forEach(field -> row.add(field.name(), SqlTypeName.ANY).nullable(true));
    if (ofChanges) {
      row.add(IS_DELETE, SqlTypeName.BOOLEAN).add("change_order", SqlTypeName.BIGINT);
    }
    return row.build();
  }

  /** Its columns, with the fewest digits that a job could declare for them, or that it does. */
  Table narrowest() {
    return new AbstractTable() {
      @Override
      public RelDataType getRowType(RelDataTypeFactory types) {
        RelDataTypeFactory.Builder row = types.builder();
        for (RelDataTypeField column : InputTable.this.getRowType(types).getFieldList()) {
          int scale = column.getType().getScale();
          boolean known = !declared.columns().isEmpty();
          switch (column.getType().getSqlTypeName()) {
            case BIGINT ->
                row.add(
                    column.getName(),
                    known ? declared.ofInteger(column.getName()) : SqlTypeName.INTEGER);
            case DECIMAL ->
                row.add(
                    column.getName(),
                    SqlTypeName.DECIMAL,
                    known ? column.getType().getPrecision() : scale + 1,
                    scale);
            default -> row.add(column);
          }
        }
        return row.build();
      }
    };
  }

  /** Whether a column of a result is a copy of an opaque field. */
  static boolean isOpaque(RelDataType type) {
    return type.getSqlTypeName() == SqlTypeName.ANY;
  }

  private static RelDataType typeOf(Field field, RelDataTypeFactory types) {
    if (field.draw() == Field.Draw.TIME) {
      return types.createSqlType(SqlTypeName.TIMESTAMP, 3);
    }
    int scale = field.type().scale();
    return switch (field.type().kind()) {
      case EXACT ->
          scale == 0 && !field.wholeDecimal()
              ? types.createSqlType(SqlTypeName.BIGINT)
              : types.createSqlType(SqlTypeName.DECIMAL, DIGITS_OF_A_LONG, scale);
      case FLOATING -> types.createSqlType(SqlTypeName.DOUBLE);
      case BOOLEAN -> types.createSqlType(SqlTypeName.BOOLEAN);
      case TEXT -> types.createSqlType(SqlTypeName.VARCHAR);
    };
  }

  private static LongFunction<@Nullable Object> boxingOf(
      Field field, RelDataType type, TrueEvents events) {
    Type held = field.type();
    // Ids would only push the keys out.
    boolean isAnId = field.draw() == Field.Draw.SERIAL || field.draw() == Field.Draw.UUID;
    if (held.kind() == Type.Kind.TEXT && !isAnId) {
      return value -> events.texts.of(value, held);
    }
    boolean asItIs =
        type.getSqlTypeName() != SqlTypeName.DECIMAL && type.getSqlTypeName() != SqlTypeName.REAL;
    return asItIs
        ? value -> events.workload.box(value, held)
        : value -> typed(events.workload.box(value, held), type);
  }

  private static @Nullable Object typed(@Nullable Object value, RelDataType type) {
    if (!(value instanceof Number number)) {
      return value;
    } else if (type.getSqlTypeName() == SqlTypeName.DECIMAL) {
      return Decimals.exact(number).setScale(type.getScale(), RoundingMode.UNNECESSARY);
    }
    return type.getSqlTypeName() == SqlTypeName.REAL ? (Object) number.floatValue() : value;
  }

  @Override
  public void scan(ImmutableBitSet asked, RowSink out) {
    List<RelDataTypeField> inOrder = inOrder(TYPES);
    int[] places = new int[inOrder.size()];
    IntStream.range(0, places.length).forEach(at -> places[inOrder.get(at).getIndex()] = at);
    TrueEvents now = events.get();
    int[] read = IntStream.range(0, fields.size()).filter(at -> asked.get(places[at])).toArray();
    LongFunction<?>[] boxes =
        Arrays.stream(read)
            .mapToObj(at -> boxingOf(fields.get(at), inOrder.get(places[at]).getType(), now))
            .toArray(LongFunction<?>[]::new);
    int held = addsTime ? fields.size() : Lists.transform(fields, Field::name).indexOf(timeColumn);
    int time = held >= 0 && asked.get(places[held]) ? places[held] : -1;
    int firstOpaque = fields.size() + (addsTime ? 1 : 0);
    int endOfOpaque = firstOpaque + opaque.size();
    boolean readsOpaque =
        IntStream.range(firstOpaque, endOfOpaque).anyMatch(at -> asked.get(places[at]));
    now.forEach(
        input,
        ofChanges,
        (event, place) -> {
          @Nullable Object[] row = new Object[places.length];
          for (int at = 0; at < read.length; at++) {
            row[places[read[at]]] = boxes[at].apply(event.values[read[at]]);
          }
          if (time >= 0 && row[time] == null) {
            row[time] = event.time;
          }
          if (readsOpaque && !event.deletes) {
            int column = firstOpaque;
            for (Content content :
                now.workload.opaqueFields(input).of(event.version, event.time, event.values)) {
              row[places[column++]] = content.value() == null ? null : content;
            }
          }
          if (ofChanges) {
            row[places[endOfOpaque]] = event.deletes;
            row[places[endOfOpaque + 1]] = (long) place;
          }
          out.accept(row);
        });
  }
}
