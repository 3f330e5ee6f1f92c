package dev.tidemark.api.contract;

import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The true values of an event or a row, by name. Valid only during the call that is given it. */
public interface Values {
  /**
   * A {@link Long}, {@link BigDecimal}, {@link Double}, {@link Boolean} or {@link String}. The
   * contract's {@link SequentialModel} also gets a schema's array as a {@code List}, its map or an
   * item's record as a {@code Map}, and its bytes as a {@code byte[]}.
   */
  @Nullable Object get(String name);

  /** Sets a field to a value of its declared type. A number that would need rounding is refused. */
  void set(String name, @Nullable Object value);

  default long getLong(String name) {
    return require(name) instanceof Long whole ? whole : getDecimal(name).longValueExact();
  }

  default BigDecimal getDecimal(String name) {
    return require(name) instanceof Long whole
        ? BigDecimal.valueOf(whole)
        : (BigDecimal) require(name);
  }

  default double getDouble(String name) {
    return ((Number) require(name)).doubleValue();
  }

  default boolean getBoolean(String name) {
    return (Boolean) require(name);
  }

  default String getString(String name) {
    return (String) require(name);
  }

  private Object require(String name) {
    return Objects.requireNonNull(get(name), () -> "'" + name + "' is null");
  }
}
