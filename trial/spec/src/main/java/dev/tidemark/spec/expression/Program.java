package dev.tidemark.spec.expression;

import static dev.tidemark.spec.expression.Type.NULL;
import static dev.tidemark.spec.expression.Type.bits;
import static java.lang.Double.longBitsToDouble;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Straight-line code over an array of registers. The caller fills the input registers, runs it and
 * reads the results; nothing is allocated. As in SQL, null spreads through operators, and so does a
 * division by zero. Exact arithmetic throws rather than wrap around.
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

  private static final RoundingMode[] MODES = RoundingMode.values();

  private final Step[] steps;
  private final long[] initial;

  private final List<Boundary> boundaries;

  Program(List<Step> steps, long[] initial, List<Boundary> boundaries) {
    this.boundaries = List.copyOf(boundaries);
    this.steps = steps.toArray(Step[]::new);
    this.initial = initial;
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

  public void run(long[] registers) {
    for (Step step : steps) {
      registers[step.result] =
          compute(step.op, registers[step.first], registers[step.second], registers[step.third]);
    }
  }

  /** Its comparisons and roundings. */
  public List<Boundary> boundaries() {
    return boundaries;
  }

  /** Runs as a job would that has one boundary wrong. */
  public void runWrongly(long[] registers, Boundary wrong) {
    for (Step step : steps) {
      long value =
          compute(step.op, registers[step.first], registers[step.second], registers[step.third]);
      registers[step.result] = step.result == wrong.result && value != NULL ? value ^ 1 : value;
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
  private static long compute(Op op, long a, long b, long c) {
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
      case DIVIDE_ROUNDED -> b == 0 ? NULL : divide(a, b, MODES[(int) c]);
      case TO_FLOATING -> bits(a / (double) b);
      case FLOATING_ADD -> bits(longBitsToDouble(a) + longBitsToDouble(b));
      case FLOATING_SUBTRACT -> bits(longBitsToDouble(a) - longBitsToDouble(b));
      case FLOATING_MULTIPLY -> bits(longBitsToDouble(a) * longBitsToDouble(b));
      case FLOATING_DIVIDE -> b == 0 ? NULL : bits(longBitsToDouble(a) / longBitsToDouble(b));
      case FLOATING_LESS -> longBitsToDouble(a) < longBitsToDouble(b) ? 1 : 0;
      case FLOATING_ROUND -> round(longBitsToDouble(a), (int) b, MODES[(int) c]);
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

  private static long divide(long dividend, long divisor, RoundingMode mode) {
    return BigDecimal.valueOf(dividend).divide(BigDecimal.valueOf(divisor), mode).longValueExact();
  }

  private static long round(double value, int scale, RoundingMode mode) {
    double scaled = value * Type.powerOfTen(scale);
    return Double.isFinite(scaled)
        ? exact(new BigDecimal(scaled).setScale(0, mode).longValueExact())
        : NULL;
  }
}
