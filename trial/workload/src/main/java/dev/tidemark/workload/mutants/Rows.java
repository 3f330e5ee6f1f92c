package dev.tidemark.workload.mutants;

import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.draw.Dice;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One output's rows, in no order, and only as exactly as a trial would compare them. */
public final class Rows {
  /** A mutant that gives more is not followed further. */
  private static final int MOST = 300_000;

  /** There were more rows than a search can afford. */
  public static final class TooMany extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A hash of what must be equal, and the numbers that need only be near. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared with equals.
  private record Row(long exact, double[] near) {}

  private record Cell(Object field, Number value) {}

  /** A row with the numbers that may turn out to have the tolerance, and a hash of the rest. */
  private record Given(long rest, List<Cell> numbers) {
    Row toRow(Set<Object> nearFields) {
      long exact = rest;
      DoubleArrayList near = new DoubleArrayList(0);
      for (Cell cell : numbers) {
        if (nearFields.contains(cell.field)) {
          near.add(cell.value.doubleValue());
        } else {
          exact = Dice.mix(exact) + hashOf(cell.value);
        }
      }
      return new Row(exact, near.toDoubleArray());
    }
  }

  private static final Comparator<Row> ORDER =
      Comparator.comparingLong(Row::exact).thenComparing(Row::near, Arrays::compare);

  private final Contract.Output output;
  private final List<Given> given = new ArrayList<>();

  /**
   * As in a trial, the tolerance is for each number of a field that is fractional on either side.
   * One side may have 119 where the other has 119.003.
   */
  private final Set<Object> fractional = new HashSet<>();

  private boolean lacksAKey;
  private List<Row> rows = List.of();
  private @Nullable Set<Object> settledFor;

  public Rows(Contract.Output output) {
    this.output = output;
  }

  /**
   * @throws TooMany if an output may have no more than so many
   */
  public static void requireRoomAfter(int rows) {
    if (rows == MOST) {
      throw new TooMany();
    }
  }

  /** Whether some row that was added by its fields' names has a null in the output's key. */
  public boolean lacksAKey() {
    return lacksAKey;
  }

  public void add(Map<String, ?> fields) {
    lacksAKey |=
        output.key() != null && output.key().stream().anyMatch(part -> fields.get(part) == null);
    add(new ArrayList<>(new TreeMap<>(fields).entrySet()));
  }

  /** Takes values, or the entries of a map. */
  void add(List<?> values) {
    requireRoomAfter(given.size());
    long exact = 0;
    List<Cell> numbers = new ArrayList<>(0);
    for (int place = 0; place < values.size(); place++) {
      Object field = place;
      Object value = values.get(place);
      if (value instanceof Map.Entry<?, ?> entry) {
        field = entry.getKey();
        value = entry.getValue();
      }
      exact = Dice.mix(exact + Dice.GAMMA + field.hashCode());
      if (output.tolerance() > 0
          && value instanceof Number number
          && Double.isFinite(number.doubleValue())) {
        numbers.add(new Cell(field, number));
        if (isFractional(number)) {
          fractional.add(field);
        }
      } else {
        exact += hashOf(value);
      }
    }
    given.add(new Given(exact, numbers));
  }

  private static boolean isFractional(Number number) {
    return number instanceof Double
        || number instanceof Float
        || (number instanceof BigDecimal decimal && decimal.scale() != 0);
  }

  private static long hashOf(@Nullable Object value) {
    if (!(value instanceof Number number)) {
      return String.valueOf(value).hashCode();
    }
    double approximate = number.doubleValue();
    if (value instanceof Long || approximate == Math.rint(approximate)) {
      return Dice.mix(number.longValue());
    }
    return value instanceof BigDecimal exact
        ? exact.stripTrailingZeros().hashCode()
        : Dice.mix(Double.doubleToLongBits(approximate));
  }

  /**
   * Whether a job with these rows would fail, where a right one may have those of either reading.
   * Two readings differ where the contract leaves a tie to the order of arrival.
   */
  public boolean differFrom(Rows oneReading, Rows otherReading) {
    Set<Object> near = new HashSet<>(fractional);
    near.addAll(oneReading.fractional);
    near.addAll(otherReading.fractional);
    List<Row> own = settled(near);
    List<Row> one = oneReading.settled(near);
    List<Row> other = otherReading.settled(near);
    List<Row> certain = common(one, other);
    return common(certain, own).size() < certain.size()
        || own.size() > Math.max(one.size(), other.size())
        || own.size() < Math.min(one.size(), other.size());
  }

  private List<Row> settled(Set<Object> near) {
    if (!near.equals(settledFor)) {
      settledFor = near;
      rows = new ArrayList<>();
      boolean repeatsCount = output.guarantee() == Contract.Guarantee.EXACTLY_ONCE;
      for (Row row : given.stream().map(each -> each.toRow(near)).sorted(ORDER).toList()) {
        if (repeatsCount || rows.isEmpty() || !areAlike(row, rows.get(rows.size() - 1))) {
          rows.add(row);
        }
      }
    }
    return rows;
  }

  private List<Row> common(List<Row> one, List<Row> other) {
    List<Row> both = new ArrayList<>();
    for (int i = 0, j = 0; i < one.size() && j < other.size(); ) {
      if (areAlike(one.get(i), other.get(j))) {
        both.add(one.get(i++));
        j++;
      } else if (ORDER.compare(one.get(i), other.get(j)) < 0) {
        i++;
      } else {
        j++;
      }
    }
    return both;
  }

  private boolean areAlike(Row one, Row other) {
    boolean alike = one.exact == other.exact && one.near.length == other.near.length;
    for (int i = 0; alike && i < one.near.length; i++) {
      double a = one.near[i];
      double b = other.near[i];
      alike =
          Math.abs(a - b) <= output.tolerance() * Math.max(1, Math.max(Math.abs(a), Math.abs(b)));
    }
    return alike;
  }
}
