package dev.tidemark.workload.format;

import dev.tidemark.spec.avro.Columns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Schema;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.ResolvingDecoder;
import org.jspecify.annotations.Nullable;

/** Has Avro resolve a record to a schema that holds one column alone. */
final class OpaqueAvro implements OpaqueColumns {
  private final Schema schema;
  private final int frameBytes;
  private final Map<String, Schema> types = new HashMap<>();

  /** By a record's full name, what a reader gives for the fields that have a default. */
  private final Map<String, Map<?, ?>> defaults = new HashMap<>();

  OpaqueAvro(Schema schema, boolean framed) {
    this.schema = schema;
    frameBytes = framed ? AvroWriter.FRAME_BYTES : 0;
  }

  @Override
  public Schema typeOf(String column) {
    return types.computeIfAbsent(
        column,
        first -> {
          Schema type = schema;
          for (String name : pathOf(column)) {
            type = recordIn(type).getField(name).schema();
          }
          return type;
        });
  }

  @Override
  public boolean holdsFineTimes(String column) {
    return holdsFineTimes(typeOf(column), new HashSet<>());
  }

  private static boolean holdsFineTimes(Schema type, Set<String> seen) {
    return switch (type.getType()) {
      case LONG -> Columns.scale(type.getLogicalType()) > 0;
      case ARRAY -> holdsFineTimes(type.getElementType(), seen);
      case MAP -> holdsFineTimes(type.getValueType(), seen);
      case UNION -> type.getTypes().stream().anyMatch(each -> holdsFineTimes(each, seen));
      case RECORD ->
          seen.add(type.getFullName())
              && type.getFields().stream().anyMatch(each -> holdsFineTimes(each.schema(), seen));
      default -> false;
    };
  }

  @Override
  public Function<byte[], @Nullable Object> reader(
      String column, OpaqueColumns writer, @Nullable String theirs) {
    OpaqueAvro written = (OpaqueAvro) writer;
    if (theirs == null) {
      return written.resolving(
          only(schema, pathOf(column), OpaqueAvro::copy), column, bytes -> null);
    }
    List<String> path = pathOf(theirs);
    // No consumer can read what does not resolve, unless it takes the writer's own schema.
    return written.resolving(
        only(written.schema, path, field -> new Schema.Field(field.name(), typeOf(column))),
        theirs,
        written.resolving(only(written.schema, path, OpaqueAvro::copy), theirs, null));
  }

  private Function<byte[], @Nullable Object> resolving(
      Schema reader, String column, @Nullable Function<byte[], @Nullable Object> otherwise) {
    List<String> path = pathOf(column);
    @Nullable ResolvingDecoder[] sound = {null};
    return bytes -> {
      try {
        ResolvingDecoder decoder = sound[0] == null ? decoder(schema, reader) : sound[0];
        sound[0] = null;
        Object value = AvroValues.resolve(reader, decoder, bytes, frameBytes);
        sound[0] = decoder;
        for (String name : path) {
          value = value instanceof Map<?, ?> members ? members.get(name) : null;
        }
        return value;
      } catch (AvroTypeException incompatible) {
        if (otherwise == null) {
          throw incompatible;
        }
        return otherwise.apply(bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  static ResolvingDecoder decoder(Schema writer, Schema reader) throws IOException {
    return DecoderFactory.get().resolvingDecoder(Schema.applyAliases(writer, reader), reader, null);
  }

  /** A record, or a union of one with null, cut down to the way to one field. */
  private static Schema only(Schema type, List<String> path, UnaryOperator<Schema.Field> last) {
    if (type.isUnion()) {
      return Schema.createUnion(
          type.getTypes().stream()
              .map(each -> each.getType() == Schema.Type.RECORD ? only(each, path, last) : each)
              .toList());
    }
    Schema.Field field = type.getField(path.get(0));
    List<String> rest = path.subList(1, path.size());
    return recordLike(
        type,
        List.of(
            rest.isEmpty()
                ? last.apply(field)
                : new Schema.Field(field, only(field.schema(), rest, last))));
  }

  private static Schema.Field copy(Schema.Field field) {
    return new Schema.Field(field, field.schema());
  }

  private static Schema recordLike(Schema record, List<Schema.Field> fields) {
    Schema like = Schema.createRecord(record.getName(), null, record.getNamespace(), false, fields);
    record.getAliases().forEach(like::addAlias);
    return like;
  }

  private static Schema recordIn(Schema type) {
    return type.isUnion() ? branch(type, Schema.Type.RECORD).findFirst().orElseThrow() : type;
  }

  private static Stream<Schema> branch(Schema type, Schema.Type kind) {
    return (type.isUnion() ? type.getTypes().stream() : Stream.of(type))
        .filter(each -> each.getType() == kind);
  }

  private static List<String> pathOf(String column) {
    return List.of(column.split("\\.", -1));
  }

  @Override
  public @Nullable Object fit(String column, @Nullable Object value) {
    return fit(typeOf(column), value, true);
  }

  private @Nullable Object fit(Schema type, @Nullable Object value, boolean round) {
    if (value instanceof Collection<?> items) {
      Optional<Schema> array = branch(type, Schema.Type.ARRAY).findFirst();
      List<@Nullable Object> fitted = new ArrayList<>();
      items.forEach(
          item ->
              fitted.add(array.isEmpty() ? item : fit(array.get().getElementType(), item, round)));
      return fitted;
    }
    if (!(value instanceof Map<?, ?> members)) {
      return round && value instanceof Number number ? rounded(type, number) : value;
    }
    Optional<Schema> record = recordFor(type, members, round);
    Optional<Schema> map = branch(type, Schema.Type.MAP).findFirst();
    if (record.isPresent() && (map.isEmpty() || shared(record.get(), members) > 0)) {
      return fitRecord(record.get(), members, round);
    }
    Map<Object, @Nullable Object> fitted = new HashMap<>();
    members.forEach(
        (key, each) ->
            fitted.put(key, map.isEmpty() ? each : fit(map.get().getValueType(), each, round)));
    return fitted;
  }

  private Map<?, ?> fitRecord(Schema record, Map<?, ?> members, boolean round) {
    Map<Object, @Nullable Object> fitted = new HashMap<>(defaultsOf(record));
    for (Schema.Field field : record.getFields()) {
      nameIn(members, field)
          .ifPresent(
              name -> fitted.put(field.name(), fit(field.schema(), members.get(name), round)));
    }
    return fitted;
  }

  /** A value does not say which branch it is of. It takes the one whose fields hold it best. */
  private Optional<Schema> recordFor(Schema type, Map<?, ?> members, boolean round) {
    return branch(type, Schema.Type.RECORD)
        .max(
            Comparator.comparingLong((Schema each) -> shared(each, members))
                .thenComparingInt(each -> -each.getFields().size())
                .thenComparing(each -> round && keepsEveryDigit(each, members)));
  }

  private boolean keepsEveryDigit(Schema record, Map<?, ?> members) {
    return Objects.equals(
        ContentText.EXACT.of("", fitRecord(record, members, true)),
        ContentText.EXACT.of("", fitRecord(record, members, false)));
  }

  /** A union that has an exact branch need not round. */
  private static Number rounded(Schema type, Number number) {
    if (Stream.of(Schema.Type.INT, Schema.Type.LONG, Schema.Type.BYTES, Schema.Type.FIXED)
            .anyMatch(exact -> has(type, exact))
        && !(number instanceof Double)) {
      return number;
    }
    if (has(type, Schema.Type.DOUBLE)) {
      return number.doubleValue();
    }
    return has(type, Schema.Type.FLOAT) ? (Number) number.floatValue() : number;
  }

  private static boolean has(Schema type, Schema.Type kind) {
    return branch(type, kind).findAny().isPresent();
  }

  private static long shared(Schema record, Map<?, ?> members) {
    return record.getFields().stream().filter(field -> nameIn(members, field).isPresent()).count();
  }

  private static Optional<String> nameIn(Map<?, ?> members, Schema.Field field) {
    return ContentText.nameIn(
        members, Stream.concat(Stream.of(field.name()), field.aliases().stream()).toList());
  }

  private Map<?, ?> defaultsOf(Schema record) {
    return defaults.computeIfAbsent(
        record.getFullName(),
        first -> {
          Schema reader =
              recordLike(
                  record,
                  record.getFields().stream()
                      .filter(Schema.Field::hasDefaultValue)
                      .map(OpaqueAvro::copy)
                      .toList());
          try {
            ResolvingDecoder decoder = decoder(recordLike(record, List.of()), reader);
            return (Map<?, ?>)
                Objects.requireNonNull(AvroValues.resolve(reader, decoder, new byte[0], 0));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
