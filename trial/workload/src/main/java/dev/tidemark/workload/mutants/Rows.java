package dev.tidemark.workload.mutants;

import dev.tidemark.spec.Contract;
import dev.tidemark.workload.draw.Dice;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  private static final Comparator<Row> ORDER =
      Comparator.comparingLong(Row::exact).thenComparing(Row::near, Arrays::compare);

  private final Contract.Output output;
  private final List<Row> rows = new ArrayList<>();
  private boolean settled;

  public Rows(Contract.Output output) {
    this.output = output;
  }

  public void add(Map<String, ?> fields) {
    add(new ArrayList<>(new TreeMap<>(fields).entrySet()));
  }

  /** Takes values, or the entries of a map. */
  void add(List<?> values) {
    if (rows.size() == MOST) {
      throw new TooMany();
    }
    long exact = 0;
    DoubleArrayList near = new DoubleArrayList(0);
    for (Object each : values) {
      if (each instanceof Map.Entry<?, ?> field) {
        exact = Dice.mix(exact + field.getKey().hashCode()) + hashOf(field.getValue(), near);
      } else {
        exact = Dice.mix(exact + Dice.GAMMA) + hashOf(each, near);
      }
    }
    rows.add(new Row(exact, near.toDoubleArray()));
  }

  private long hashOf(@Nullable Object value, DoubleArrayList near) {
    if (!(value instanceof Number number)) {
      return String.valueOf(value).hashCode();
    }
    double approximate = number.doubleValue();
    if (value instanceof Long || approximate == Math.rint(approximate)) {
      return Dice.mix(number.longValue());
    } else if (value instanceof BigDecimal exact && output.tolerance() == 0) {
      return exact.stripTrailingZeros().hashCode();
    }
    near.add(approximate);
    return 1;
  }

  /**
   * Whether a job with these rows would fail, where a right one may have those of either reading.
   * Two readings differ where the contract leaves a tie to the order of arrival.
   */
  public boolean differFrom(Rows oneReading, Rows otherReading) {
    List<Row> one = oneReading.settled();
    List<Row> other = otherReading.settled();
    List<Row> certain = common(one, other);
    return common(certain, settled()).size() < certain.size()
        || settled().size() > Math.max(one.size(), other.size())
        || settled().size() < Math.min(one.size(), other.size());
  }

  private List<Row> settled() {
    if (!settled) {
      settled = true;
      rows.sort(ORDER);
      if (output.guarantee() != Contract.Guarantee.EXACTLY_ONCE) {
        List<Row> all = List.copyOf(rows);
        rows.clear();
        for (Row row : all) {
          if (rows.isEmpty() || !areAlike(row, rows.get(rows.size() - 1))) {
            rows.add(row);
          }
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
