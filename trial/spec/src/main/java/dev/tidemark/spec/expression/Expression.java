package dev.tidemark.spec.expression;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;

/** A parsed expression. Operators are calls of functions named by their signs. */
public sealed interface Expression {
  /** The names in it, from left to right. */
  default Stream<String> names() {
    if (this instanceof Call call) {
      return call.arguments().stream().flatMap(Expression::names);
    }
    return this instanceof Name name ? Stream.of(name.name()) : Stream.of();
  }

  /** As a formula spells it, with no more brackets than it needs. */
  default String text() {
    if (this instanceof Call call) {
      return Parser.spell(call);
    }
    if (this instanceof Numeral numeral) {
      return numeral.value().toPlainString();
    }
    return this instanceof Quoted quoted ? "'" + quoted.value() + "'" : ((Name) this).name();
  }

  /** A number, which is exact. */
  record Numeral(BigDecimal value) implements Expression {}

  /** A string in quotes. */
  record Quoted(String value) implements Expression {}

  /** A name, which may hold dots. */
  record Name(String name) implements Expression {}

  /** A function or operator and its arguments. */
  record Call(String function, List<Expression> arguments) implements Expression {
    static Call of(String function, Expression... arguments) {
      return new Call(function, List.of(arguments));
    }

    /** Whether it folds its argument over a window's records. */
    public boolean isTotal() {
      return List.of("count", "sum", "min", "max", "avg", "first", "last").contains(function);
    }
  }
}
