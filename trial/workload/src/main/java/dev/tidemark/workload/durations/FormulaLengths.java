package dev.tidemark.workload.durations;

import dev.tidemark.spec.expression.Expression;
import dev.tidemark.spec.expression.Expression.Call;
import dev.tidemark.spec.expression.Parser;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The lengths of time that a join's formula compares with, as {@code time - partner.time < 60_000}
 * does.
 */
record FormulaLengths(Set<String> ownTimes, Set<String> partnersTimes) {
  List<Long> in(String formula) {
    return in(Parser.parse(formula)).toList();
  }

  private Stream<Long> in(Expression expression) {
    if (!(expression instanceof Call call)) {
      return Stream.empty();
    }
    List<Expression> terms = call.arguments().stream().flatMap(FormulaLengths::termsOf).toList();
    return List.of("<", "<=", ">", ">=").contains(call.function())
            && hasOneOf(ownTimes, terms)
            && hasOneOf(partnersTimes, terms)
        ? terms.stream().map(FormulaLengths::constant).filter(millis -> millis > 0)
        : call.arguments().stream().flatMap(this::in);
  }

  private static boolean hasOneOf(Set<String> times, List<Expression> terms) {
    return terms.stream()
        .anyMatch(term -> term instanceof Expression.Name name && times.contains(name.name()));
  }

  private static Stream<Expression> termsOf(Expression side) {
    return side instanceof Call call && List.of("+", "-", "abs").contains(call.function())
        ? call.arguments().stream().flatMap(FormulaLengths::termsOf)
        : Stream.of(side);
  }

  /** Or 0 if it is none. */
  private static long constant(Expression term) {
    if (term instanceof Call call && call.function().equals("*")) {
      return call.arguments().stream()
          .mapToLong(FormulaLengths::constant)
          .reduce(1, (one, other) -> one * other);
    }
    return term instanceof Expression.Numeral number ? number.value().abs().longValue() : 0;
  }
}
