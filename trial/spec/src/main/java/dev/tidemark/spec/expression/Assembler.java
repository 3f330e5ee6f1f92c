package dev.tidemark.spec.expression;

import dev.tidemark.spec.expression.Program.Op;
import dev.tidemark.spec.expression.Program.Step;
import dev.tidemark.spec.expression.Type.Kind;
import dev.tidemark.spec.text.Mistake;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds a {@link Program} step by step, and converts numbers between types on the way. */
public final class Assembler {
  /** Enough for the product of two of SQL's widest decimals. */
  private static final int MOST_DIGITS_ON_THE_WAY = 76;

  private final List<Program.Result> results = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<Long> initial = new ArrayList<>();
  private final List<Boundary> boundaries = new ArrayList<>();

  /** A register that the program's caller fills. */
  public Value input(Type type, boolean usesPartner) {
    return input(type, usesPartner, false);
  }

  public Value input(Type type, boolean usesPartner, boolean usesTotals) {
    initial.add(0L);
    return new Value(initial.size() - 1, type, usesPartner, usesTotals, false);
  }

  public Program build() {
    return new Program(
        steps, initial.stream().mapToLong(Long::longValue).toArray(), boundaries, results);
  }

  /** Notes that the program's caller reads this value. */
  Value result(Expression source, Value value) {
    requireScale(value.type().scale(), Type.MAX_SCALE);
    results.add(new Program.Result(source.text(), value));
    return value;
  }

  /** A step whose first two operands meet at a boundary. Of two that read alike, one is noted. */
  Value stepAt(Expression source, Boundary.Kind kind, Op op, Type type, Value... operands) {
    Value result = step(op, type, operands);
    String text = source.text();
    // With more decimals, no register holds the operands, so no input could be seen to meet it.
    if (operands[0].type().scale() <= Type.MAX_SCALE
        && boundaries.stream().noneMatch(known -> known.toString().equals(text))) {
      boundaries.add(new Boundary(text, kind, operands[0], operands[1], result));
    }
    return result;
  }

  Value constant(long value, Type type) {
    initial.add(value);
    return new Value(initial.size() - 1, type, false, false, false);
  }

  Value constant(long integer) {
    return constant(integer, Type.INTEGER);
  }

  /** A step whose result is null if any operand is. */
  Value step(Op op, Type type, Value... operands) {
    boolean nullable = List.of(operands).stream().anyMatch(operand -> operand.type().nullable());
    return stepOfType(op, type.orNull(nullable), operands);
  }

  Value stepOfType(Op op, Type type, Value... operands) {
    Value result =
        input(
            type,
            Stream.of(operands).anyMatch(Value::usesPartner),
            Stream.of(operands).anyMatch(Value::usesTotals));
    int last = operands.length - 1;
    steps.add(
        new Step(
            op,
            result.register(),
            operands[0].register(),
            operands[Math.min(1, last)].register(),
            operands[last].register()));
    return result.dividing(Stream.of(operands).anyMatch(Value::divides));
  }

  Value floating(Value number) {
    return number.type().kind() == Kind.FLOATING
        ? number
        : step(Op.TO_FLOATING, Type.FLOATING, number, power(number.type().scale()));
  }

  /** An exact number with more digits after its point. */
  Value widened(Value exact, int scale) {
    int more = scale - exact.type().scale();
    return more == 0 ? exact : step(Op.MULTIPLY, exact(scale), exact, power(more));
  }

  /** Two values in one type. */
  Value[] alike(Value a, Value b, String function) {
    Type left = a.type();
    Type right = b.type();
    if (left.kind() == Kind.EXACT && right.kind() == Kind.EXACT) {
      int scale = Math.max(left.scale(), right.scale());
      return new Value[] {widened(a, scale), widened(b, scale)};
    }
    if (left.numeric() && right.numeric()) {
      return new Value[] {floating(a), floating(b)};
    }
    if (left.kind() != right.kind()) {
      throw new Mistake("'" + function + "' cannot combine " + left + " with " + right);
    }
    return new Value[] {a, b};
  }

  /** The type of a step on the way to a result. */
  static Type exact(int scale) {
    requireScale(scale, MOST_DIGITS_ON_THE_WAY);
    return new Type(Kind.EXACT, scale, false);
  }

  static void requireScale(int scale, int most) {
    if (scale > most) {
      throw new Mistake("an exact number has at most " + most + " digits after its point");
    }
  }

  private Value power(int exponent) {
    return exponent <= Type.MAX_SCALE
        ? constant(Type.powerOfTen(exponent))
        : step(Op.MULTIPLY, Type.INTEGER, power(Type.MAX_SCALE), power(exponent - Type.MAX_SCALE));
  }
}
