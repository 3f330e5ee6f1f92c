package dev.tidemark.query.run;

import com.google.common.collect.Streams;
import dev.tidemark.workload.draw.Dice;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Some columns, by which rows belong together. Nulls are equal, and so are 1.0 and 1.00. */
final class Key {
  private final int[] columns;

  Key(Iterable<Integer> columns) {
    this.columns = Streams.stream(columns).mapToInt(Integer::intValue).toArray();
  }

  /** It is equal for the rows that belong together. */
  @Nullable Object of(@Nullable Object[] row) {
    if (columns.length == 1) {
      return plain(row[columns[0]]);
    }
    @Nullable Object[] values = new Object[columns.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = plain(row[columns[i]]);
    }
    return new Values(values, (int) hashOf(row));
  }

  /** The same on every machine. */
  long hashOf(@Nullable Object[] row) {
    long hash = 0;
    for (int column : columns) {
      Object value = plain(row[column]);
      hash =
          Dice.mix(
              hash + (value instanceof Number || value instanceof String ? value.hashCode() : 1));
    }
    return hash;
  }

  private static @Nullable Object plain(@Nullable Object value) {
    return value instanceof BigDecimal number ? number.stripTrailingZeros() : value;
  }

  @SuppressWarnings("ArrayRecordComponent") // It compares their contents.
  private record Values(@Nullable Object[] all, int hash) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Values that && Arrays.equals(all, that.all);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
