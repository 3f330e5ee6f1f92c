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
    return new Program(steps, initial.stream().mapToLong(Long::longValue).toArray(), boundaries);
  }

  /** A step whose first two operands meet at a boundary. Of two that read alike, one is noted. */
  Value stepAt(Expression source, Boundary.Kind kind, Op op, Type type, Value... operands) {
    Value result = step(op, type, operands);
    String text = source.text();
    if (boundaries.stream().noneMatch(known -> known.toString().equals(text))) {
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

  static Type exact(int scale) {
    if (scale > Type.MAX_SCALE) {
      throw new Mistake(
          "an exact number has at most " + Type.MAX_SCALE + " digits after its point");
    }
    return new Type(Kind.EXACT, scale, false);
  }

  private Value power(int exponent) {
    return constant(Type.powerOfTen(exponent));
  }
}
