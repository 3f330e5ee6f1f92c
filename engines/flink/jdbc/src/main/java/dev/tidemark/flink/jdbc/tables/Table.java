package dev.tidemark.flink.jdbc.tables;

import dev.tidemark.flink.bind.JsonRows;
import dev.tidemark.spec.fields.Cell;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table that stands for an output. A column stands for the field of its name. */
public final class Table {
  /**
   * @param secondPlaces how many places of a second it keeps, if it holds timestamps
   */
  public record Column(String name, int secondPlaces) {}

  /**
   * A unique index.
   *
   * @param columns by their places in a row
   * @param equalNulls whether a null in it meets another
   */
  public record Key(List<Integer> columns, boolean equalNulls) {
    /** A row's values for it, or null if a null among them lets it meet no other row. */
    @Nullable List<@Nullable Object> of(@Nullable Object[] row) {
      List<@Nullable Object> values = new ArrayList<>();
      columns.forEach(column -> values.add(comparable(row[column])));
      return values.contains(null) && !equalNulls ? null : values;
    }
  }

  private static final int MILLI_PLACES = 3;
  private static final int NANO_PLACES = 9;

  public final String output;
  public final String name;
  public final List<Key> keys;
  public final List<Column> columns;

  /** By a column's place. MySQL keeps booleans and small numbers in one type. */
  public IntPredicate showsFlagsAsNumbers = place -> false;

  /** What a query gets for a number of single precision. */
  public UnaryOperator<Float> sendsFloat = held -> held;

  private final JsonRows json;
  private final Map<List<String>, int[]> placesByFields = new HashMap<>();

  public Table(
      String output, Collection<String> fields, String name, List<Column> columns, List<Key> keys) {
    this.output = output;
    this.name = name;
    this.columns = columns;
    this.keys = keys;
    json = new JsonRows(fields);
  }

  /** Equal in Java if it is in SQL. */
  private static @Nullable Object comparable(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return ByteBuffer.wrap(bytes);
    }
    if (value instanceof BigDecimal decimal) {
      return decimal.stripTrailingZeros();
    }
    return value instanceof OffsetDateTime time ? time.toInstant() : value;
  }

  List<@Nullable Object> valuesOf(List<String> fields, @Nullable Object[] row) {
    List<@Nullable Object> values = new ArrayList<>();
    for (int i : placesByFields.computeIfAbsent(fields, this::placesOf)) {
      values.add(
          row[i] instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : comparable(row[i]));
    }
    return values;
  }

  private int[] placesOf(List<String> fields) {
    JsonRows named = new JsonRows(fields);
    return IntStream.range(0, columns.size())
        .filter(i -> fields.contains(named.fieldOf(columns.get(i).name)))
        .toArray();
  }

  /** Whether two rows differ in a column that the contract checks. */
  boolean differs(@Nullable Object[] one, @Nullable Object[] other, Map<String, String> formulas) {
    return IntStream.range(0, columns.size())
        .filter(i -> !Objects.deepEquals(one[i], other[i]))
        .mapToObj(i -> formulas.get(json.fieldOf(columns.get(i).name)))
        .anyMatch(formula -> !Cell.IGNORED.equals(formula));
  }

  /** The row as the oracle gets it. */
  byte[] shown(@Nullable Object[] row, boolean fineDigits) {
    @Nullable Object[] shown = fineDigits ? withFineDigits(row) : row.clone();
    for (int i = 0; i < row.length; i++) {
      if (row[i] instanceof Boolean flag && showsFlagsAsNumbers.test(i)) {
        shown[i] = flag ? 1 : 0;
      } else if (row[i] instanceof Float single) {
        shown[i] = sendsFloat.apply(single);
      }
    }
    return json(shown);
  }

  /** Each timestamp becomes its epoch milliseconds, with as many places as its column has below. */
  @Nullable Object[] withFineDigits(@Nullable Object[] row) {
    @Nullable Object[] fine = row.clone();
    for (int i = 0; i < row.length; i++) {
      Object value =
          row[i] instanceof LocalDateTime local ? local.atOffset(ZoneOffset.UTC) : row[i];
      if (value instanceof OffsetDateTime time) {
        int places = Math.max(0, columns.get(i).secondPlaces - MILLI_PLACES);
        fine[i] =
            BigDecimal.valueOf(time.toEpochSecond())
                .add(BigDecimal.valueOf(time.getNano(), NANO_PLACES))
                .movePointRight(MILLI_PLACES)
                .setScale(places, RoundingMode.FLOOR);
      }
    }
    return fine;
  }

  public byte[] json(@Nullable Object[] row) {
    Map<String, @Nullable Object> byName = new LinkedHashMap<>();
    for (int i = 0; i < row.length; i++) {
      byName.put(columns.get(i).name, row[i]);
    }
    return json.of(byName);
  }
}
