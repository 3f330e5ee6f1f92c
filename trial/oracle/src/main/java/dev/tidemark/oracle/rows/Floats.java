package dev.tidemark.oracle.rows;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

  /** One field of the table. */
  static final class Field {
    private boolean fractional;
  }

  private final Map<String, Field> fields = new HashMap<>();

  // Every number that may turn out to be one, in order of its row.
  private final IntArrayList rows = new IntArrayList();
  private final List<Field> owners = new ArrayList<>();
  private final DoubleArrayList values = new DoubleArrayList();

  /** What its value adds to its row's identity, until that is taken out. */
  private final LongArrayList hashes = new LongArrayList();

  private final DoubleArrayList chosen = new DoubleArrayList();
  private int[] chosenStarts = {};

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
    return fields.computeIfAbsent(name, first -> new Field());
  }

  void add(int row, Field field, double value, long hash, boolean hasFraction) {
    rows.add(row);
    owners.add(field);
    values.add(value);
    hashes.add(hash);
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
    for (int row = 0, next = 0; row < identities.size(); row++) {
      for (; next < rows.size() && rows.getInt(next) == row; next++) {
        if (owners.get(next).fractional) {
          chosen.add(values.getDouble(next));
          identities.set(row, identities.getLong(row) - hashes.set(next, 0));
        }
      }
      chosenStarts[row + 1] = chosen.size();
    }
    return true;
  }

  int count(int row) {
    return chosenStarts[row + 1] - chosenStarts[row];
  }

  double get(int row, int index) {
    return chosen.getDouble(chosenStarts[row] + index);
  }
}
