package dev.tidemark.workload.mutants;

import dev.tidemark.spec.expression.Expression;
import dev.tidemark.spec.expression.Expression.Call;
import dev.tidemark.spec.expression.Expression.Numeral;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The mistakes that a job could make of one formula. */
final class FormulaMistakes {
  /**
   * @param whole the formula, with {@code wrong} in the place of its part {@code right}
   */
  record Mistake(Expression right, Expression wrong, Expression whole) {}

  private static final Map<String, List<String>> CONFUSED =
      Map.ofEntries(
          Map.entry("<", List.of("<=")),
          Map.entry("<=", List.of("<")),
          Map.entry(">", List.of(">=")),
          Map.entry(">=", List.of(">")),
          Map.entry("==", List.of("!=")),
          Map.entry("!=", List.of("==")),
          Map.entry("+", List.of("-")),
          Map.entry("-", List.of("+")),
          Map.entry("*", List.of("+")),
          Map.entry("/", List.of("*")),
          Map.entry("%", List.of("-")),
          Map.entry("round", List.of("round_even", "trunc")),
          Map.entry("round_even", List.of("round", "trunc")),
          Map.entry("floor", List.of("round")),
          Map.entry("ceil", List.of("round")),
          Map.entry("trunc", List.of("round")),
          Map.entry("sum", List.of("max")),
          Map.entry("avg", List.of("max")),
          Map.entry("min", List.of("max")),
          Map.entry("max", List.of("min")),
          Map.entry("first", List.of("last")),
          Map.entry("last", List.of("first")));

  /** A job may leave these out, and use one of their arguments as it is. */
  private static final Set<String> FORGOTTEN =
      Set.of("and", "or", "not", "abs", "least", "greatest", "coalesce");

  private FormulaMistakes() {}

  static List<Mistake> in(Expression formula) {
    List<Mistake> all = new ArrayList<>();
    if (!(formula instanceof Call call)) {
      return all;
    }
    List<Expression> wrong = new ArrayList<>();
    for (String other : CONFUSED.getOrDefault(call.function(), List.of())) {
      wrong.add(new Call(other, call.arguments()));
    }
    if (FORGOTTEN.contains(call.function())) {
      wrong.addAll(call.arguments());
    } else if (call.function().equals("count") && !call.arguments().isEmpty()) {
      wrong.add(new Call("count", List.of()));
    }
    for (int place = 0; place < call.arguments().size(); place++) {
      if (call.arguments().get(place) instanceof Numeral numeral && !isASign(call, place)) {
        BigDecimal value = numeral.value();
        wrong.add(with(call, place, new Numeral(value.add(value.ulp()))));
        wrong.add(with(call, place, new Numeral(value.subtract(value.ulp()))));
      }
    }
    wrong.forEach(other -> all.add(new Mistake(call, other, other)));
    for (int place = 0; place < call.arguments().size(); place++) {
      for (Mistake inner : in(call.arguments().get(place))) {
        all.add(new Mistake(inner.right, inner.wrong, with(call, place, inner.whole)));
      }
    }
    return all;
  }

  /** The parser reads {@code -x} as {@code 0 - x}. */
  private static boolean isASign(Call call, int place) {
    return place == 0
        && call.function().equals("-")
        && call.arguments().get(0).equals(new Numeral(BigDecimal.ZERO));
  }

  private static Call with(Call call, int place, Expression argument) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.set(place, argument);
    return new Call(call.function(), arguments);
  }
}
