package dev.tidemark.query.run;

import com.google.common.collect.Streams;
import dev.tidemark.workload.draw.Dice;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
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

  /** What {@link #of} gave, for a tape. */
  static @Nullable Object saved(@Nullable Object key) {
    return key instanceof Values values ? values.all : key;
  }

  @Nullable Object restored(@Nullable Object saved) {
    if (columns.length == 1) {
      return saved;
    }
    @Nullable Object[] values = (@Nullable Object[]) Objects.requireNonNull(saved);
    long hash = 0;
    for (Object value : values) {
      hash = mixed(hash, value);
    }
    return new Values(values, (int) hash);
  }

  /** The same on every machine. */
  long hashOf(@Nullable Object[] row) {
    long hash = 0;
    for (int column : columns) {
      hash = mixed(hash, plain(row[column]));
    }
    return hash;
  }

  /** Quicker than {@link #hashOf}, and it tells values of all types apart. */
  int hashInThisJvm(@Nullable Object[] row) {
    long hash = 0;
    for (int column : columns) {
      Object value = row[column];
      long own =
          value instanceof Long number
              ? number
              : value instanceof String text ? text.hashCode() : Objects.hashCode(plain(value));
      hash = HashCommon.mix(hash + own);
    }
    return (int) hash;
  }

  /** Whether a row has the key that another has in as many other columns. */
  boolean matches(@Nullable Object[] row, Key theirs, @Nullable Object[] other) {
    for (int i = 0; i < columns.length; i++) {
      if (!areAlike(row[columns[i]], other[theirs.columns[i]])) {
        return false;
      }
    }
    return true;
  }

  private static boolean areAlike(@Nullable Object one, @Nullable Object other) {
    if (one instanceof Long number) {
      return number.equals(other);
    } else if (one instanceof String text) {
      return text.equals(other);
    }
    return Objects.equals(plain(one), plain(other));
  }

  private static long mixed(long hash, @Nullable Object value) {
    if (value instanceof Long number) {
      return Dice.mix(hash + number.hashCode());
    } else if (value instanceof String text) {
      return Dice.mix(hash + text.hashCode());
    }
    return Dice.mix(hash + (value instanceof Number ? value.hashCode() : 1));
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
