package dev.tidemark.spec.expression;

import static dev.tidemark.spec.expression.Type.NULL;
import static java.lang.Double.longBitsToDouble;

/**
 * A comparison or a rounding in a formula. A job that has it slightly wrong differs from the
 * contract only at a few values, which random inputs all but never have. Two boundaries are equal
 * only if they are the same place of one program.
 */
public final class Boundary {
  /** Where the wrong answer lies. */
  public enum Kind {
    /** Where a comparison's sides are equal. */
    EQUALITY,
    /** Where a rounding to the nearest is halfway between two results. */
    TIE,
    /** Where a rounding up or down has nothing to take off. */
    WHOLE
  }

  /** A double that is a multiple of one part in so many is no approximation of a decimal. */
  private static final long BINARY_PARTS = 1 << 12;

  private static final double NEAR = 1e-6;

  private final String text;
  private final Kind kind;
  private final Type.Kind operands;

  /** A comparison's sides. For a rounding, its dividend and divisor, or a double and a scale. */
  final int left;

  final int right;
  final int result;

  Boundary(String text, Kind kind, Value left, Value right, Value result) {
    this.text = text;
    this.kind = kind;
    operands = left.type().kind();
    this.left = left.register();
    this.right = right.register();
    this.result = result.register();
  }

  public Kind kind() {
    return kind;
  }

  public Type.Kind operands() {
    return operands;
  }

  public int left() {
    return left;
  }

  public int right() {
    return right;
  }

  /** A comparison's left side less its right one, or NaN if either has no value. */
  public double gap(long a, long b) {
    if (a == NULL || b == NULL) {
      return Double.NaN;
    }
    if (operands == Type.Kind.FLOATING) {
      return longBitsToDouble(a) - longBitsToDouble(b);
    }
    return (a < 0) == (b < 0) ? (double) (a - b) : (double) a - (double) b;
  }

  /** A rounding takes this over the {@link #divisor} to an integer. Null if there is none. */
  public long dividend(long a, long b) {
    if (operands != Type.Kind.FLOATING || a == NULL) {
      return b == NULL || b == 0 ? NULL : a;
    }
    double parts = longBitsToDouble(a) * BINARY_PARTS;
    double scaled = parts * (double) Type.powerOfTen((int) b);
    return parts == Math.rint(parts) && Math.abs(scaled) < 0x1p53 ? (long) scaled : NULL;
  }

  /** It is positive. */
  public long divisor(long b) {
    return operands == Type.Kind.FLOATING ? BINARY_PARTS : Math.abs(b);
  }

  /** Takes the values of its two operands. */
  public boolean isMet(long a, long b) {
    if (kind == Kind.EQUALITY) {
      return a == b && a != NULL;
    }
    long dividend = dividend(a, b);
    if (dividend == NULL) {
      return false;
    }
    long rest = Math.floorMod(dividend, divisor(b));
    return rest == (kind == Kind.TIE ? divisor(b) - rest : 0);
  }

  /** Whether doubles are so near it that the order of a right job's operations would decide. */
  public boolean isBlurred(long a, long b) {
    if (operands != Type.Kind.FLOATING || a == NULL || isMet(a, b)) {
      return false;
    }
    if (kind == Kind.EQUALITY) {
      return Math.abs(gap(a, b)) <= NEAR * Math.abs(longBitsToDouble(a));
    }
    double scaled = longBitsToDouble(a) * (double) Type.powerOfTen((int) b);
    double shifted = kind == Kind.TIE ? scaled + 0.5 : scaled;
    return Math.abs(shifted - Math.rint(shifted)) <= NEAR;
  }

  /** As a formula spells it. */
  @Override
  public String toString() {
    return text;
  }
}
