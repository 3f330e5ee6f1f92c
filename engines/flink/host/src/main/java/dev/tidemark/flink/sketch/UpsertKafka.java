package dev.tidemark.flink.sketch;

import dev.tidemark.sim.spi.JobSketch.Changelog;
import dev.tidemark.sim.spi.JobSketch.Changelog.Form;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** The key of an {@code upsert-kafka} table. Only a host with the Table API can load this class. */
final class UpsertKafka {
  private UpsertKafka() {}

  static Changelog source(Contents source, TypeInformation<?> elements) {
    List<RowType.RowField> columns = rowOf(elements).getFields();
    List<RowType.RowField> key =
        IntStream.of(source.first(int[].class, ".*\\.keyProjection").orElseThrow())
            .mapToObj(columns::get)
            .toList();
    Object reader = source.first(Object.class, ".*\\.keyDeserialization").orElseThrow();
    return new Changelog(
        Form.UPSERT,
        key.stream().map(RowType.RowField::getName).toList(),
        formatOf(reader, key.get(0)),
        true);
  }

  /** Null for a format that a spec has no word for. */
  private static @Nullable String formatOf(Object reader, RowType.RowField first) {
    return switch (reader.getClass().getPackageName().replaceFirst(".*\\.formats\\.", "")) {
      case "json" -> "json";
      case "csv" -> "csv";
      case "avro" -> Ends.usesRegistry(reader) ? "confluent-avro" : "avro";
      case "raw" ->
          switch (first.getType().getTypeRoot()) {
            case INTEGER -> "int";
            case BIGINT -> "long";
            default -> "text";
          };
      default -> null;
    };
  }

  /**
   * The rows that reach a sink have the query's names, and only its formats know the table's. The
   * value's format has the last word, since the key's has its names without their prefix.
   */
  static Changelog sink(Contents serializer, TypeInformation<?> elements) {
    List<String> names = new ArrayList<>(rowOf(elements).getFieldNames());
    List<Integer> key = rename(names, serializer, "key");
    List<Integer> value = rename(names, serializer, "value");
    return new Changelog(
        Form.UPSERT, key.stream().map(names::get).toList(), null, value.containsAll(key));
  }

  /**
   * Gives the columns of a record's key or value their format's names, and returns their places.
   */
  private static List<Integer> rename(List<String> names, Contents serializer, String part) {
    List<Integer> places =
        Stream.of(
                serializer
                    .first(RowData.FieldGetter[].class, "\\." + part + "FieldGetters")
                    .orElseThrow())
            .map(UpsertKafka::placeOf)
            .toList();
    serializer
        .first(RowType.class, "\\." + part + "Serialization\\.rowType")
        .map(RowType::getFieldNames)
        .filter(own -> own.size() == places.size())
        .ifPresent(
            own ->
                IntStream.range(0, own.size())
                    .forEach(at -> names.set(places.get(at), own.get(at))));
    return places;
  }

  /** A getter is a lambda, so it is called to see which column it asks for. */
  private static int placeOf(RowData.FieldGetter getter) {
    RowData row =
        (RowData)
            Proxy.newProxyInstance(
                RowData.class.getClassLoader(),
                new Class<?>[] {RowData.class},
                (self, method, arguments) -> {
                  throw new Asked((Integer) arguments[0]);
                });
    try {
      getter.getFieldOrNull(row);
    } catch (Asked asked) {
      return asked.place;
    }
    throw new IllegalStateException("A getter of upsert-kafka reads no column.");
  }

  private static RowType rowOf(TypeInformation<?> elements) {
    return ((InternalTypeInfo<?>) elements).toRowType();
  }

  private static final class Asked extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int place;

    Asked(int place) {
      this.place = place;
    }
  }
}
