package dev.tidemark.spec.expression;

import static dev.tidemark.spec.expression.Type.NULL;
import static dev.tidemark.spec.expression.Type.bits;
import static java.lang.Double.longBitsToDouble;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Straight-line code over an array of registers. The caller fills the input registers, runs it and
 * reads the results; nothing is allocated. As in SQL, null spreads through operators, and so does a
 * division by zero. Exact arithmetic never wraps around: a run in which a step passes 64 bits is
 * repeated as a {@link WideRun}.
 */
public final class Program {
  enum Op {
    ADD,
    SUBTRACT,
    MULTIPLY,
    REMAINDER,
    LEAST,
    GREATEST,
    LESS,
    EQUAL,
    /** Of two exact numbers, rounded in the mode whose ordinal is in the third register. */
    DIVIDE_ROUNDED,
    /** From an exact number and its power of ten. */
    TO_FLOATING,
    FLOATING_ADD,
    FLOATING_SUBTRACT,
    FLOATING_MULTIPLY,
    FLOATING_DIVIDE,
    FLOATING_LESS,
    /** To the scale in the second register, in the mode in the third. */
    FLOATING_ROUND,
    NOT,
    AND,
    IS_NULL,
    COALESCE,
    IF
  }

  record Step(Op op, int result, int first, int second, int third) {}

  /** A value that the caller reads, so it must fit in its register. */
  record Result(String formula, Value value) {}

  private static final int NONE = -1;
  private static final RoundingMode[] MODES = RoundingMode.values();

  private final Step[] steps;
  private final long[] initial;

  private final List<Boundary> boundaries;

  private final WideRun wide;

  /**
   * Whether the last run was too wide, in which case the next is not tried in 64 bits, since an
   * exception costs more than wide arithmetic. Both give the same values, so threads may race on
   * it.
   */
  private boolean wasWide;

  Program(List<Step> steps, long[] initial, List<Boundary> boundaries, List<Result> results) {
    this.boundaries = List.copyOf(boundaries);
    this.steps = steps.toArray(Step[]::new);
    this.initial = initial;
    wide = new WideRun(this.steps, List.copyOf(results));
  }

  /** Registers with the constants in place, for any number of runs on one thread. */
  public long[] newRegisters() {
    return initial.clone();
  }

  /** The same as columns, for so many rows. */
  public long[][] newColumns(int rows) {
    long[][] columns = new long[initial.length][rows];
    for (int register = 0; register < initial.length; register++) {
      Arrays.fill(columns[register], initial[register]);
    }
    return columns;
  }

  /**
   * @throws FormulaOverflowException if a formula's own value does not fit in 64 bits
   */
  public void run(long[] registers) {
    if (wasWide || !runsIn64Bits(registers)) {
      wasWide = wide.run(registers, NONE);
    }
  }

  private boolean runsIn64Bits(long[] registers) {
    try {
      for (Step step : steps) {
        registers[step.result] =
            compute(step.op, registers[step.first], registers[step.second], registers[step.third]);
      }
      return true;
    } catch (ArithmeticException overflow) {
      return false;
    }
  }

  /** Whether another has the same instructions and constants. */
  public boolean isLike(Program other) {
    return Arrays.equals(steps, other.steps) && Arrays.equals(initial, other.initial);
  }

  /** The registers that its instructions or its boundaries read or write. */
  public BitSet usedRegisters() {
    BitSet used = new BitSet();
    for (Step step : steps) {
      IntStream.of(step.result, step.first, step.second, step.third).forEach(used::set);
    }
    boundaries.forEach(each -> IntStream.of(each.left(), each.right()).forEach(used::set));
    return used;
  }

  /** Its comparisons and roundings. */
  public List<Boundary> boundaries() {
    return boundaries;
  }

  /** Runs as a job would that has one boundary wrong. */
  public void runWrongly(long[] registers, Boundary wrong) {
    try {
      for (Step step : steps) {
        long value =
            compute(step.op, registers[step.first], registers[step.second], registers[step.third]);
        registers[step.result] = step.result == wrong.result && value != NULL ? value ^ 1 : value;
      }
    } catch (ArithmeticException overflow) {
      wide.run(registers, wrong.result);
    }
  }

  /** What each register can hold, given that for those which the caller fills. */
  public Range[] ranges(Map<Integer, Range> inputs) {
    Range[] ranges = new Range[initial.length];
    Arrays.setAll(ranges, register -> inputs.getOrDefault(register, Range.of(initial[register])));
    for (Step step : steps) {
      ranges[step.result] =
          Range.after(step.op, ranges[step.first], ranges[step.second], ranges[step.third]);
    }
    return ranges;
  }

  /** Runs for a range of rows at once. Each register is a column, with a cell for each row. */
  public void run(long[][] registers, int from, int to) {
    try {
      runIn64Bits(registers, from, to);
    } catch (ArithmeticException overflow) {
      long[] ofRow = new long[registers.length];
      for (int row = from; row < to; row++) {
        for (int register = 0; register < ofRow.length; register++) {
          ofRow[register] = registers[register][row];
        }
        run(ofRow);
        for (Step step : steps) {
          registers[step.result][row] = ofRow[step.result];
        }
      }
    }
  }

  private void runIn64Bits(long[][] registers, int from, int to) {
    for (Step step : steps) {
      Op op = step.op;
      long[] a = registers[step.first];
      long[] b = registers[step.second];
      long[] c = registers[step.third];
      long[] result = registers[step.result];
      for (int row = from; row < to; row++) {
        result[row] = compute(op, a[row], b[row], c[row]);
      }
    }
  }

  /** The commonest steps come first, in a method that is small enough to be inlined. */
  static long compute(Op op, long a, long b, long c) {
    if (op == Op.COALESCE) {
      return a == NULL ? b : a;
    } else if (a == NULL || b == NULL) {
      return withNull(op, a, b, c);
    } else if (op == Op.MULTIPLY) {
      return exact(Math.multiplyExact(a, b));
    } else if (op == Op.LESS) {
      return a < b ? 1 : 0;
    }
    return apply(op, a, b, c);
  }

  private static long withNull(Op op, long a, long b, long c) {
    return switch (op) {
      case AND -> a == 0 || b == 0 ? 0 : NULL;
      case IS_NULL -> 1;
      case IF -> a == 1 ? b : c;
      default -> NULL;
    };
  }

  private static long apply(Op op, long a, long b, long c) {
    return switch (op) {
      case ADD -> exact(Math.addExact(a, b));
      case SUBTRACT -> exact(Math.subtractExact(a, b));
      case REMAINDER -> b == 0 ? NULL : a % b;
      case LEAST -> Math.min(a, b);
      case GREATEST -> Math.max(a, b);
      case EQUAL -> a == b ? 1 : 0;
      case DIVIDE_ROUNDED -> b == 0 ? NULL : divide(a, b, modeOf(c));
      case TO_FLOATING -> bits(a / (double) b);
      case FLOATING_ADD -> bits(longBitsToDouble(a) + longBitsToDouble(b));
      case FLOATING_SUBTRACT -> bits(longBitsToDouble(a) - longBitsToDouble(b));
      case FLOATING_MULTIPLY -> bits(longBitsToDouble(a) * longBitsToDouble(b));
      case FLOATING_DIVIDE -> b == 0 ? NULL : bits(longBitsToDouble(a) / longBitsToDouble(b));
      case FLOATING_LESS -> longBitsToDouble(a) < longBitsToDouble(b) ? 1 : 0;
      case FLOATING_ROUND -> narrowed(rounded(longBitsToDouble(a), (int) b, c));
      case NOT -> 1 - a;
      case AND -> a & b;
      case IS_NULL -> 0;
      case IF -> a == 1 ? b : c;
      case COALESCE, MULTIPLY, LESS -> throw new IllegalStateException(op + " is done in compute");
    };
  }

  /** The least long stands for null, so it is as far out of range as any below it. */
  public static long exact(long result) {
    if (result == NULL) {
      throw new ArithmeticException("long overflow");
    }
    return result;
  }

  /** Neither number is the least long, so nothing here can overflow. */
  static long divide(long dividend, long divisor, RoundingMode mode) {
    long quotient = dividend / divisor;
    long rest = Math.abs(dividend - quotient * divisor);
    long lacking = Math.abs(divisor) - rest;
    long sign = (dividend ^ divisor) >> (Long.SIZE - 1) | 1;
    // The quotient moves away from zero if the rest is above this.
    long limit =
        switch (mode) {
          case UP -> 0;
          case DOWN -> rest;
          case CEILING -> sign > 0 ? 0 : rest;
          case FLOOR -> sign < 0 ? 0 : rest;
          case HALF_UP -> lacking - 1;
          case HALF_DOWN -> lacking;
          case HALF_EVEN -> lacking - (quotient & 1);
          case UNNECESSARY -> throw new IllegalArgumentException("no formula rounds by " + mode);
        };
    // A branch here would be mispredicted for every other record.
    return quotient + (sign & (limit - rest) >> (Long.SIZE - 1));
  }

  static RoundingMode modeOf(long ordinal) {
    return MODES[(int) ordinal];
  }

  /** Null unless the value is finite. */
  static @Nullable BigInteger rounded(double value, int scale, long mode) {
    double scaled = value * Type.powerOfTen(scale);
    return Double.isFinite(scaled)
        ? new BigDecimal(scaled).setScale(0, modeOf(mode)).toBigIntegerExact()
        : null;
  }

  private static long narrowed(@Nullable BigInteger value) {
    return value == null ? NULL : exact(value.longValueExact());
  }
}
