package dev.tidemark.workload.durations;

import dev.tidemark.spec.expression.Expression;
import dev.tidemark.spec.expression.Expression.Call;
import dev.tidemark.spec.expression.Parser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lengths of time that a join's formulas compare with, as {@code time - partner.time < 60_000}
 * does.
 */
record FormulaLengths(Set<String> ownTimes, Set<String> partnersTimes) {
  private static final Set<String> ORDERS = Set.of("<", "<=", ">", ">=");
  private static final Set<String> SUMS_AND_CHOICES =
      Set.of("+", "-", "abs", "coalesce", "greatest", "least");
  private static final Set<String> ROUNDINGS =
      Set.of("round", "round_even", "floor", "ceil", "trunc");

  /** What a sum adds, once it is divided. */
  private record Term(Expression value, double divisor) {}

  /** A formula may name the fields above it. */
  List<Long> in(Map<String, String> fields, @Nullable String filter) {
    Map<String, List<Term>> above = new HashMap<>();
    List<Long> lengths = new ArrayList<>();
    fields.forEach(
        (name, formula) -> {
          Expression expression = Parser.parse(formula);
          lengths.addAll(in(expression, above).toList());
          if (!ownTimes.contains(name)) {
            above.put(name, termsOf(expression, above).distinct().toList());
          }
        });
    if (filter != null) {
      lengths.addAll(in(Parser.parse(filter), above).toList());
    }
    return lengths;
  }

  private Stream<Long> in(Expression expression, Map<String, List<Term>> above) {
    if (!(expression instanceof Call call)) {
      return Stream.empty();
    }
    List<Term> terms = call.arguments().stream().flatMap(side -> termsOf(side, above)).toList();
    Optional<Term> time = oneOf(ownTimes, terms);
    return ORDERS.contains(call.function())
            && time.isPresent()
            && oneOf(partnersTimes, terms).isPresent()
        ? terms.stream()
            .map(
                term -> Math.round(constant(term.value, above) / term.divisor * time.get().divisor))
            .filter(millis -> millis > 0)
        : call.arguments().stream().flatMap(argument -> in(argument, above));
  }

  private static Optional<Term> oneOf(Set<String> times, List<Term> terms) {
    return terms.stream()
        .filter(term -> term.value instanceof Expression.Name name && times.contains(name.name()))
        .findFirst();
  }

  private static Stream<Term> termsOf(Expression side, Map<String, List<Term>> above) {
    List<Term> itself = List.of(new Term(side, 1));
    if (side instanceof Expression.Name name) {
      return above.getOrDefault(name.name(), itself).stream();
    }
    if (!(side instanceof Call call) || call.arguments().isEmpty()) {
      return itself.stream();
    }
    List<Expression> arguments = call.arguments();
    if (SUMS_AND_CHOICES.contains(call.function())) {
      return arguments.stream().flatMap(argument -> termsOf(argument, above));
    }
    if (ROUNDINGS.contains(call.function())) {
      return termsOf(arguments.get(0), above);
    }
    double divisor = call.function().equals("/") ? constant(arguments.get(1), above) : 0;
    return divisor > 0
        ? termsOf(arguments.get(0), above).map(term -> new Term(term.value, term.divisor * divisor))
        : itself.stream();
  }

  /** Or 0 if it is none. */
  private static double constant(Expression term, Map<String, List<Term>> above) {
    if (term instanceof Expression.Name name) {
      List<Term> terms = above.getOrDefault(name.name(), List.of());
      return terms.size() == 1 ? constant(terms.get(0).value, Map.of()) / terms.get(0).divisor : 0;
    }
    if (term instanceof Call call && call.function().equals("*")) {
      return call.arguments().stream()
          .mapToDouble(factor -> constant(factor, above))
          .reduce(1, (one, other) -> one * other);
    }
    return term instanceof Expression.Numeral number ? number.value().abs().doubleValue() : 0;
  }
}
