package dev.tidemark.flink.jdbc.mysql;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression that has been checked, for parameters of known types. */
record Term(Type type, Formula formula) {
  private static final BigDecimal TRUE = new BigDecimal("1");
  private static final BigDecimal FALSE = new BigDecimal("0");

  /** What an expression may read. A row's values are as the oracle gets them. */
  static final class Frame {
    final List<@Nullable Object> parameters;
    final LocalDateTime now;
    @Nullable Object[] row = {};
    @Nullable Object[] proposed = {};

    Frame(List<@Nullable Object> parameters, LocalDateTime now) {
      this.parameters = parameters;
      this.now = now;
    }
  }

  interface Formula {
    @Nullable Object in(Frame frame) throws SQLException;
  }

  private static final int WHOLE_BITS = 63;

  static Term constant(Type.Kind kind, @Nullable Object value) {
    return new Term(kind.type(), frame -> value);
  }

  static Term text(String literal) {
    return new Term(Type.ofText(literal), frame -> literal);
  }

  /** By its digits, a literal is whole, decimal or of double precision. */
  static Term number(String literal) {
    if (literal.contains("e") || literal.contains("E")) {
      return constant(Type.Kind.DOUBLE, Double.valueOf(literal));
    }
    BigDecimal value = new BigDecimal(literal);
    boolean whole = !literal.contains(".");
    Errors.require(!whole || fitsBigint(value), "the number " + literal);
    return constant(whole ? Type.Kind.WHOLE : Type.Kind.DECIMAL, Arithmetic.bounded(value));
  }

  static boolean fitsBigint(BigDecimal whole) {
    return whole.toBigInteger().bitLength() <= WHOLE_BITS;
  }

  static @Nullable BigDecimal truth(@Nullable Boolean holds) {
    return holds == null ? null : holds ? TRUE : FALSE;
  }

  @SuppressWarnings("ReferenceEquality") // MySQL's truths equal the numbers 0 and 1.
  static boolean isTruth(Object value) {
    return value == TRUE || value == FALSE;
  }

  @Nullable Object in(Frame frame) throws SQLException {
    return formula.in(frame);
  }

  Term as(Type common) {
    return new Term(common, frame -> common.of(in(frame)));
  }

  Term asCondition() {
    Errors.require(type.kind().isNumber(), "a condition that is " + type.kind());
    return this;
  }

  @Nullable Boolean holds(Frame frame) throws SQLException {
    return in(frame) instanceof Number number ? number.doubleValue() != 0 : null;
  }

  boolean isTrue(Frame frame) throws SQLException {
    return Boolean.TRUE.equals(holds(frame));
  }
}
