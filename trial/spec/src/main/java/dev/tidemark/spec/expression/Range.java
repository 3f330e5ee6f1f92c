package dev.tidemark.spec.expression;

import dev.tidemark.spec.expression.Program.Op;
import java.math.BigInteger;
import java.util.stream.DoubleStream;

/**
 * Holds all the values that a register can have, and perhaps more. So what lies outside it is
 * proven out of reach.
 *
 * @param stride each value is a multiple of it
 */
public record Range(double min, double max, long stride, Control control) {
  /** How far inputs can be chosen to give a value. Of two operands, the later constant counts. */
  public enum Control {
    /** It follows from constants, keys, ids and event times. */
    NONE,
    /** Exact numbers that the workload is free to choose bear on it. */
    FREE,
    /** It may be out of any input's reach, as after floating-point arithmetic. */
    UNCERTAIN;

    Control with(Control other) {
      return compareTo(other) >= 0 ? this : other;
    }
  }

  public static final Range COUNT = new Range(1, 0x1p63, 1, Control.FREE);

  public static Range any(Control control) {
    return new Range(-0x1p63, 0x1p63, 1, control);
  }

  public static Range of(long constant) {
    return constant == Type.NULL
        ? new Range(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, Control.NONE)
        : new Range((double) constant, (double) constant, Math.abs(constant), Control.NONE);
  }

  public static long commonStride(long one, long other) {
    return BigInteger.valueOf(one).gcd(BigInteger.valueOf(other)).longValue();
  }

  public Range or(Range other) {
    return combined(other, Math.min(min, other.min), Math.max(max, other.max));
  }

  public Range under(Control other) {
    return new Range(min, max, stride, control.with(other));
  }

  /** Of a sum of up to so many of its values. */
  public Range summed(double terms) {
    return new Range(
            min < 0 ? Math.max(-0x1p63, min * terms) : min,
            max > 0 ? Math.min(0x1p63, max * terms) : max,
            stride,
            control)
        .under(Control.FREE);
  }

  public boolean isConstant() {
    return min == max && Math.abs(min) < 0x1p53;
  }

  /** Whether one of its values may be so much more than one of the other's. */
  public boolean mayExceedBy(Range other, long gap) {
    if (min - other.max > (double) gap || max - other.min < (double) gap) {
      return false;
    }
    if (isConstant() || other.isConstant()) {
      long step = isConstant() ? other.stride : stride;
      long needed = isConstant() ? (long) min - gap : (long) other.min + gap;
      return step == 0 || needed % step == 0;
    }
    return gap % Math.max(1, commonStride(stride, other.stride)) == 0;
  }

  /** Whether one of its values may be halfway between two multiples of one of the other's. */
  public boolean mayTieOver(Range divisor) {
    if (!divisor.isConstant()) {
      return true;
    }
    long whole = divisor.stride;
    return whole > 0
        && whole % 2 == 0
        && whole / 2 % commonStride(stride, whole) == 0
        && mayLeave(whole / 2, whole);
  }

  /** Whether one of its values may be a multiple of one of the other's. */
  public boolean mayDivideBy(Range divisor) {
    return !divisor.isConstant() || (divisor.stride > 0 && mayLeave(0, divisor.stride));
  }

  private boolean mayLeave(long rest, long divisor) {
    return Math.ceil((min - (double) rest) / (double) divisor)
        <= Math.floor((max - (double) rest) / (double) divisor);
  }

  static Range after(Op op, Range a, Range b, Range c) {
    Control both = a.control.with(b.control);
    return switch (op) {
      case ADD -> a.combined(b, a.min + b.min, a.max + b.max);
      case SUBTRACT -> a.combined(b, a.min - b.max, a.max - b.min);
      case MULTIPLY -> a.times(b);
      case LEAST -> a.combined(b, Math.min(a.min, b.min), Math.min(a.max, b.max));
      case GREATEST -> a.combined(b, Math.max(a.min, b.min), Math.max(a.max, b.max));
      case REMAINDER ->
          a.combined(
              b, a.min < 0 ? 1 - b.magnitude() : 0, Math.min(a.magnitude(), b.magnitude() - 1));
      case DIVIDE_ROUNDED -> a.over(b);
      case LESS -> new Range(a.max < b.min ? 1 : 0, a.min < b.max ? 1 : 0, 1, both);
      case NOT -> new Range(1 - a.max, 1 - a.min, 1, both);
      case AND -> new Range(Math.min(a.min, b.min), Math.min(a.max, b.max), 1, both);
      case EQUAL, IS_NULL, FLOATING_LESS -> new Range(0, 1, 1, both);
      case COALESCE -> a.or(b);
      case IF -> (a.max == 0 ? c : a.min == 1 ? b : b.or(c)).under(a.control);
      case TO_FLOATING, FLOATING_DIVIDE ->
          b.min <= 0 && b.max >= 0
              ? any(Control.UNCERTAIN)
              : a.times(new Range(1 / b.max, 1 / b.min, 1, both)).inexact();
      case FLOATING_ADD -> after(Op.ADD, a, b, c).inexact();
      case FLOATING_SUBTRACT -> after(Op.SUBTRACT, a, b, c).inexact();
      case FLOATING_MULTIPLY -> a.times(b).inexact();
      case FLOATING_ROUND -> any(Control.UNCERTAIN);
    };
  }

  /** A double's bounds are those of its value, not of its bits, and prove nothing. */
  private Range inexact() {
    return new Range(min, max, 1, Control.UNCERTAIN);
  }

  private Range combined(Range other, double least, double greatest) {
    return new Range(
        least, greatest, commonStride(stride, other.stride), control.with(other.control));
  }

  private double magnitude() {
    return Math.max(Math.abs(min), Math.abs(max));
  }

  private Range times(Range other) {
    var corners =
        DoubleStream.of(min * other.min, min * other.max, max * other.min, max * other.max)
            .summaryStatistics();
    boolean fits = (double) stride * (double) other.stride < 0x1p62;
    return new Range(
        corners.getMin(),
        corners.getMax(),
        fits ? stride * other.stride : 1,
        control.with(other.control));
  }

  private Range over(Range divisor) {
    Control both = control.with(divisor.control);
    if (divisor.min <= 0 && divisor.max >= 0) {
      return new Range(min < 0 || divisor.min < 0 ? -magnitude() : 0, magnitude(), 1, both);
    }
    var corners =
        DoubleStream.of(min / divisor.min, min / divisor.max, max / divisor.min, max / divisor.max)
            .summaryStatistics();
    boolean whole = divisor.isConstant() && stride % divisor.stride == 0;
    return new Range(
        Math.floor(corners.getMin()),
        Math.ceil(corners.getMax()),
        whole ? stride / divisor.stride : 1,
        both);
  }
}
