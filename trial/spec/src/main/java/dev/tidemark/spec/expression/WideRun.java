package dev.tidemark.spec.expression;

import static dev.tidemark.spec.expression.Type.NULL;

import dev.tidemark.spec.expression.Program.Op;
import dev.tidemark.spec.expression.Program.Result;
import dev.tidemark.spec.expression.Program.Step;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Program} on integers of any size, for the inputs on which some step passes 64 bits.
 * Only the formulas' results must fit in a register. A step on the way to one need not.
 */
final class WideRun {
  private final Step[] steps;
  private final List<Result> results;

  WideRun(Step[] steps, List<Result> results) {
    this.steps = steps;
    this.results = results;
  }

  /**
   * Leaves null in the register of each step that is too wide for it.
   *
   * @param negated the register of a truth value that is to be wrong, or -1
   * @return whether any step was too wide
   * @throws FormulaOverflowException if a result is
   */
  boolean run(long[] registers, int negated) {
    @Nullable BigInteger[] wide = new BigInteger[registers.length];
    for (int register = 0; register < registers.length; register++) {
      wide[register] = widened(registers[register]);
    }
    boolean anyTooWide = false;
    for (Step step : steps) {
      BigInteger value =
          compute(step.op(), wide[step.first()], wide[step.second()], wide[step.third()]);
      value = step.result() == negated && value != null ? value.flipBit(0) : value;
      wide[step.result()] = value;
      registers[step.result()] = narrowed(value);
      anyTooWide |= value != null && registers[step.result()] == NULL;
    }
    for (Result result : results) {
      BigInteger value = wide[result.value().register()];
      if (value != null && narrowed(value) == NULL) {
        throw FormulaOverflowException.of(
            result.formula(), new BigDecimal(value, result.value().type().scale()).toPlainString());
      }
    }
    return anyTooWide;
  }

  private static @Nullable BigInteger compute(
      Op op, @Nullable BigInteger a, @Nullable BigInteger b, @Nullable BigInteger c) {
    return switch (op) {
      case COALESCE -> a == null ? b : a;
      case IF -> BigInteger.ONE.equals(a) ? b : c;
      case IS_NULL -> truth(a == null);
      case NOT,
          AND,
          FLOATING_ADD,
          FLOATING_SUBTRACT,
          FLOATING_MULTIPLY,
          FLOATING_DIVIDE,
          FLOATING_LESS ->
          widened(Program.compute(op, narrowed(a), narrowed(b), narrowed(c)));
      default -> a == null || b == null ? null : exactly(op, a, b, narrowed(c));
    };
  }

  private static @Nullable BigInteger exactly(Op op, BigInteger a, BigInteger b, long mode) {
    return switch (op) {
      case ADD -> a.add(b);
      case SUBTRACT -> a.subtract(b);
      case MULTIPLY -> a.multiply(b);
      case REMAINDER -> b.signum() == 0 ? null : a.remainder(b);
      case LEAST -> a.min(b);
      case GREATEST -> a.max(b);
      case LESS -> truth(a.compareTo(b) < 0);
      case EQUAL -> truth(a.equals(b));
      case DIVIDE_ROUNDED -> b.signum() == 0 ? null : divided(a, b, Program.modeOf(mode));
      case TO_FLOATING -> widened(Type.bits(a.doubleValue() / b.doubleValue()));
      case FLOATING_ROUND ->
          Program.rounded(Double.longBitsToDouble(a.longValue()), b.intValue(), mode);
      default -> throw new IllegalStateException(op + " is done in compute");
    };
  }

  private static BigInteger divided(BigInteger dividend, BigInteger divisor, RoundingMode mode) {
    return new BigDecimal(dividend).divide(new BigDecimal(divisor), mode).toBigIntegerExact();
  }

  private static BigInteger truth(boolean holds) {
    return holds ? BigInteger.ONE : BigInteger.ZERO;
  }

  private static @Nullable BigInteger widened(long value) {
    return value == NULL ? null : BigInteger.valueOf(value);
  }

  private static long narrowed(@Nullable BigInteger value) {
    return value == null || value.bitLength() >= Long.SIZE ? NULL : value.longValue();
  }
}
