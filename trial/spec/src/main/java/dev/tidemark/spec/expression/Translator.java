package dev.tidemark.spec.expression;

import dev.tidemark.spec.expression.Expression.Call;
import dev.tidemark.spec.expression.Expression.Name;
import dev.tidemark.spec.expression.Expression.Numeral;
import dev.tidemark.spec.expression.Expression.Quoted;
import dev.tidemark.spec.expression.Program.Op;
import dev.tidemark.spec.expression.Type.Kind;
import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.text.Nearest;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * Checks an expression's types and assembles its steps. Integers and decimals stay exact through
 * everything but {@code /}, which is floating-point unless it is rounded at once.
 */
public final class Translator {
  private static final List<String> FUNCTIONS =
      List.of(
          "count",
          "sum",
          "min",
          "max",
          "avg",
          "first",
          "last",
          "coalesce",
          "if",
          "is_null",
          "abs",
          "least",
          "greatest",
          "double",
          "round",
          "round_even",
          "floor",
          "ceil",
          "trunc");
  private static final Numeral ZERO = new Numeral(BigDecimal.ZERO);
  private static final Numeral ONE = new Numeral(BigDecimal.ONE);

  private final Assembler code;
  private final Scope scope;

  public Translator(Assembler code, Scope scope) {
    this.code = code;
    this.scope = scope;
  }

  /** A value that the program's caller reads, so it must fit in 64 bits. */
  public Value translate(Expression expression) {
    return code.result(expression, intermediate(expression));
  }

  /** A value that only other formulas use, so it may have any size. */
  public Value intermediate(Expression expression) {
    if (expression instanceof Numeral numeral) {
      BigDecimal value = numeral.value().setScale(Math.max(0, numeral.value().scale()));
      if (value.unscaledValue().bitLength() >= Long.SIZE) {
        throw new Mistake(value.toPlainString() + " does not fit in 64 bits");
      }
      return code.constant(value.unscaledValue().longValue(), Assembler.exact(value.scale()));
    }
    if (expression instanceof Quoted quoted) {
      return code.constant(scope.text(quoted.value()), Type.TEXT);
    }
    if (expression instanceof Name name) {
      boolean truth = name.name().equalsIgnoreCase("true");
      return truth || name.name().equalsIgnoreCase("false")
          ? code.constant(truth ? 1 : 0, Type.BOOLEAN)
          : scope.name(name.name());
    }
    return call((Call) expression);
  }

  private Value call(Call call) {
    String function = call.function();
    return switch (function) {
      case "+" -> arithmetic(call, Op.ADD, Op.FLOATING_ADD);
      case "-" -> arithmetic(call, Op.SUBTRACT, Op.FLOATING_SUBTRACT);
      case "%" -> arithmetic(call, Op.REMAINDER, Op.REMAINDER);
      case "*" -> product(number(call, 0, 2), number(call, 1, 2));
      case "/" -> quotient(number(call, 0, 2), number(call, 1, 2)).dividing(mayDivideByZero(call));
      case "<" -> less(call, 0, 1);
      case ">" -> less(call, 1, 0);
      case "<=" -> not(less(call, 1, 0));
      case ">=" -> not(less(call, 0, 1));
      case "==" -> equal(call);
      case "!=" -> not(equal(call));
      case "not" -> not(truth(call, 0, 1));
      case "and" -> and(truth(call, 0, 2), truth(call, 1, 2));
      case "or" -> not(and(not(truth(call, 0, 2)), not(truth(call, 1, 2))));
      case "if" -> choose(truth(call, 0, 3), pair(call, 1));
      case "coalesce" -> coalesce(pair(call, 0));
      case "is_null" ->
          code.stepOfType(Op.IS_NULL, Type.BOOLEAN, intermediate(argument(call, 0, 1)));
      case "abs" -> absolute(number(call, 0, 1));
      case "least", "greatest" -> extreme(function, number(call, 0, 2), number(call, 1, 2));
      case "double" -> code.floating(number(call, 0, 1));
      case "round" -> rounded(call, RoundingMode.HALF_UP);
      case "round_even" -> rounded(call, RoundingMode.HALF_EVEN);
      case "floor" -> rounded(call, RoundingMode.FLOOR);
      case "ceil" -> rounded(call, RoundingMode.CEILING);
      case "trunc" -> rounded(call, RoundingMode.DOWN);
      case "sum", "min", "max", "first", "last" -> scope.total(function, argument(call, 0, 1));
      case "avg" -> intermediate(asQuotient(call));
      case "count" -> call.arguments().isEmpty() ? scope.count() : countOf(argument(call, 0, 1));
      default -> throw new Mistake(Nearest.unknown("function", function, FUNCTIONS));
    };
  }

  private Value countOf(Expression perEvent) {
    return scope.total("sum", Call.of("if", Call.of("is_null", perEvent), ZERO, ONE));
  }

  private Value arithmetic(Call call, Op exact, Op floating) {
    Value[] both = code.alike(number(call, 0, 2), number(call, 1, 2), call.function());
    Type type = both[0].type();
    if (type.kind() == Kind.FLOATING && floating == exact) {
      throw new Mistake("'" + call.function() + "' needs integers or decimals");
    }
    return code.step(type.kind() == Kind.EXACT ? exact : floating, type, both);
  }

  private Value product(Value a, Value b) {
    return a.type().kind() == Kind.EXACT && b.type().kind() == Kind.EXACT
        ? code.step(Op.MULTIPLY, Assembler.exact(a.type().scale() + b.type().scale()), a, b)
        : code.step(Op.FLOATING_MULTIPLY, Type.FLOATING, code.floating(a), code.floating(b));
  }

  private Value quotient(Value a, Value b) {
    return code.step(Op.FLOATING_DIVIDE, Type.FLOATING, code.floating(a), code.floating(b));
  }

  private Value less(Call call, int lesser, int greater) {
    Value[] both = code.alike(number(call, lesser, 2), number(call, greater, 2), "<");
    Op op = both[0].type().kind() == Kind.EXACT ? Op.LESS : Op.FLOATING_LESS;
    return code.stepAt(call, Boundary.Kind.EQUALITY, op, Type.BOOLEAN, both);
  }

  private Value equal(Call call) {
    Value[] both = pair(call, 0);
    return both[0].type().kind() == Kind.BOOLEAN
        ? code.step(Op.EQUAL, Type.BOOLEAN, both)
        : code.stepAt(call, Boundary.Kind.EQUALITY, Op.EQUAL, Type.BOOLEAN, both);
  }

  private Value not(Value truth) {
    return code.step(Op.NOT, Type.BOOLEAN, truth);
  }

  private Value and(Value a, Value b) {
    return code.step(Op.AND, Type.BOOLEAN, a, b);
  }

  private Value choose(Value condition, Value[] branches) {
    boolean nullable = branches[0].type().nullable() || branches[1].type().nullable();
    Type type = branches[0].type().orNull(nullable);
    return code.stepOfType(Op.IF, type, condition, branches[0], branches[1]);
  }

  private Value coalesce(Value[] both) {
    boolean nullable = both[0].type().nullable() && both[1].type().nullable();
    return code.stepOfType(Op.COALESCE, both[0].type().orNull(nullable), both);
  }

  private Value absolute(Value number) {
    return extreme("greatest", number, product(number, code.constant(-1)));
  }

  private Value extreme(String function, Value a, Value b) {
    Value[] both = code.alike(a, b, function);
    boolean least = function.equals("least");
    if (both[0].type().kind() == Kind.EXACT) {
      return code.step(least ? Op.LEAST : Op.GREATEST, both[0].type(), both);
    }
    Value firstWins =
        code.step(Op.FLOATING_LESS, Type.BOOLEAN, both[least ? 0 : 1], both[least ? 1 : 0]);
    // If either is null, then so is the test, and neither wins.
    Value none = code.constant(Type.NULL, both[1].type().orNull(firstWins.type().nullable()));
    Value otherwise = choose(not(firstWins), new Value[] {both[1], none});
    return choose(firstWins, new Value[] {both[0], otherwise});
  }

  private static boolean mayDivideByZero(Call quotient) {
    return !(quotient.arguments().get(1) instanceof Numeral divisor)
        || divisor.value().signum() == 0;
  }

  /** A quotient of exact numbers is rounded from its true value, never through a double. */
  private Value rounded(Call call, RoundingMode rounding) {
    int arity = Math.max(1, Math.min(2, call.arguments().size()));
    Call quotient = asQuotient(argument(call, 0, arity));
    Expression digits = arity == 2 ? argument(call, 1, 2) : ZERO;
    if (!(digits instanceof Numeral numeral) || !numeral.value().toString().matches("\\d{1,2}")) {
      throw new Mistake("'" + call.function() + "' takes a plain count of digits, such as 2");
    }
    Assembler.requireScale(numeral.value().intValue(), Type.MAX_SCALE);
    Type type = Assembler.exact(numeral.value().intValue());
    Value dividend = number(quotient, 0, 2);
    Value divisor = number(quotient, 1, 2);
    Value mode = code.constant(rounding.ordinal());
    Boundary.Kind kind =
        rounding == RoundingMode.HALF_UP || rounding == RoundingMode.HALF_EVEN
            ? Boundary.Kind.TIE
            : Boundary.Kind.WHOLE;
    if (dividend.type().kind() == Kind.FLOATING || divisor.type().kind() == Kind.FLOATING) {
      Value scale = code.constant(type.scale());
      return code.stepAt(
              call, kind, Op.FLOATING_ROUND, type, quotient(dividend, divisor), scale, mode)
          .dividing(mayDivideByZero(quotient));
    }
    int scale = Math.max(dividend.type().scale(), type.scale() + divisor.type().scale());
    Value above = code.widened(dividend, Assembler.exact(scale).scale());
    Value below = code.widened(divisor, scale - type.scale());
    if (scale == type.scale() && quotient.arguments().get(1).equals(ONE)) {
      return above;
    }
    return code.stepAt(call, kind, Op.DIVIDE_ROUNDED, type, above, below, mode)
        .dividing(mayDivideByZero(quotient));
  }

  private static Call asQuotient(Expression expression) {
    if (expression instanceof Call call && call.function().equals("avg")) {
      Expression perEvent = argument(call, 0, 1);
      return Call.of("/", Call.of("sum", perEvent), Call.of("count", perEvent));
    }
    return expression instanceof Call call && call.function().equals("/")
        ? call
        : Call.of("/", expression, ONE);
  }

  /** The last two arguments in one type. Either may be the word {@code null}. */
  private Value[] pair(Call call, int first) {
    Expression left = argument(call, first, first + 2);
    Expression right = argument(call, first + 1, first + 2);
    Name nothing = new Name("null");
    if (!left.equals(nothing) && !right.equals(nothing)) {
      return code.alike(intermediate(left), intermediate(right), call.function());
    }
    if (!call.function().equals("if")) {
      throw new Mistake("'" + call.function() + "' with null is of no use; test with is_null(x)");
    }
    Value some = intermediate(left.equals(nothing) ? right : left);
    Value none = code.constant(Type.NULL, some.type().orNull(true));
    return left.equals(nothing) ? new Value[] {none, some} : new Value[] {some, none};
  }

  private Value number(Call call, int index, int arity) {
    Value value = intermediate(argument(call, index, arity));
    if (!value.type().numeric()) {
      throw new Mistake("'" + call.function() + "' needs a number, not " + value.type());
    }
    return value;
  }

  private Value truth(Call call, int index, int arity) {
    Value value = intermediate(argument(call, index, arity));
    if (value.type().kind() != Kind.BOOLEAN) {
      throw new Mistake("'" + call.function() + "' needs a boolean, not " + value.type());
    }
    return value;
  }

  private static Expression argument(Call call, int index, int arity) {
    if (call.arguments().size() != arity) {
      throw new Mistake(
          "'%s' takes %d, not %d, arguments"
              .formatted(call.function(), arity, call.arguments().size()));
    }
    return call.arguments().get(index);
  }
}
