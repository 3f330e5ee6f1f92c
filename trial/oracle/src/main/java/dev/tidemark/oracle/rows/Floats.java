package dev.tidemark.oracle.rows;

import dev.tidemark.oracle.model.LongRows;
import dev.tidemark.oracle.model.Spill;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The numbers of a table that are compared within a tolerance: all in each field that has a
 * fraction in some row, of this table or of one that it is compared with. A number cannot say so by
 * itself, since one side may write 3 where the other has 3.0 or 2.9999999.
 */
final class Floats {
  /** Far more than {@link #valueOf} can be off by. */
  private static final double COARSE_TOLERANCE = 1e-12;

  private static final double[] POWERS_OF_TEN =
      IntStream.rangeClosed(0, 18).mapToDouble(power -> Math.pow(10, power)).toArray();

  private static final int ROW_AND_FIELD = 0;
  private static final int VALUE = 1;

  /** What its value adds to its row's identity. */
  private static final int HASH = 2;

  /** One field of the table. */
  static final class Field {
    private final int number;
    private boolean fractional;

    /** Of so many rows, its values are no longer in the identity. */
    private int takenOut;

    private Field(int number) {
      this.number = number;
    }
  }

  private final Map<String, Field> fields = new HashMap<>();

  private final List<Field> byNumber = new ArrayList<>();

  /** Every number that may turn out to be one, in order of its row. */
  private final LongRows numbers;

  private final long[] cursor = new long[HASH + 1];

  private final DoubleArrayList chosen = new DoubleArrayList();
  private int[] chosenStarts = {};

  Floats(Spill spill) {
    numbers = new LongRows(cursor.length, spill);
  }

  /**
   * A number as a double. Rounding a decimal correctly goes through its text, so where the last bit
   * cannot matter it is divided instead.
   */
  static double valueOf(Number number, double tolerance) {
    if (tolerance >= COARSE_TOLERANCE
        && number instanceof BigDecimal decimal
        && FieldHashes.fitsLong(decimal)
        && decimal.scale() >= 0
        && decimal.scale() < POWERS_OF_TEN.length) {
      return FieldHashes.unscaled(decimal) / POWERS_OF_TEN[decimal.scale()];
    }
    return number.doubleValue();
  }

  Field field(String name) {
    return fields.computeIfAbsent(
        name,
        first -> {
          byNumber.add(new Field(byNumber.size()));
          return byNumber.get(byNumber.size() - 1);
        });
  }

  void add(int row, Field field, double value, long hash, boolean hasFraction) {
    cursor[ROW_AND_FIELD] = (long) row << Integer.SIZE | field.number;
    cursor[VALUE] = Double.doubleToRawLongBits(value);
    cursor[HASH] = hash;
    numbers.add(cursor);
    field.fractional |= hasFraction;
  }

  /**
   * Chooses the numbers for a comparison, and takes their values out of their rows' identities.
   * Returns false if the last choice still holds.
   */
  boolean choose(Floats other, LongArrayList identities) {
    boolean more = false;
    for (Map.Entry<String, Field> theirs : other.fields.entrySet()) {
      if (theirs.getValue().fractional && !field(theirs.getKey()).fractional) {
        field(theirs.getKey()).fractional = true;
        more = true;
      }
    }
    if (!more && chosenStarts.length == identities.size() + 1) {
      return false;
    }
    chosen.clear();
    chosenStarts = new int[identities.size() + 1];
    numbers.forEach(
        0,
        any() ? numbers.size() : 0,
        number -> {
          int row = (int) (number[ROW_AND_FIELD] >> Integer.SIZE);
          Field field = byNumber.get((int) number[ROW_AND_FIELD]);
          if (field.fractional) {
            chosen.add(Double.longBitsToDouble(number[VALUE]));
            chosenStarts[row + 1]++;
            identities.set(
                row, identities.getLong(row) - (row < field.takenOut ? 0 : number[HASH]));
          }
        });
    for (int row = 0; row < identities.size(); row++) {
      chosenStarts[row + 1] += chosenStarts[row];
    }
    byNumber.forEach(field -> field.takenOut = field.fractional ? identities.size() : 0);
    return true;
  }

  /** Whether any field has the tolerance. */
  boolean any() {
    return byNumber.stream().anyMatch(field -> field.fractional);
  }

  int count(int row) {
    return chosenStarts[row + 1] - chosenStarts[row];
  }

  double get(int row, int index) {
    return chosen.getDouble(chosenStarts[row] + index);
  }
}
