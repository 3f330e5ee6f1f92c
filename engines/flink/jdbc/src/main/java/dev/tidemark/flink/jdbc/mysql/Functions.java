package dev.tidemark.flink.jdbc.mysql;

import static java.time.temporal.ChronoField.NANO_OF_SECOND;

import dev.tidemark.flink.jdbc.mysql.Type.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The functions and comparisons that a statement may use. */
final class Functions {
  private static final int MICRO_PLACES = 6;
  private static final int NANO_PLACES = 9;
  private static final long LAST_SECOND = 32_536_771_198L;

  private interface OfValues {
    @Nullable Object of(List<Object> values);
  }

  private Functions() {}

  static Term call(String name, List<Term> given, Object where) {
    int count = given.size();
    return switch (count == 0 ? name + "()" : count == 1 ? name + "(x)" : name) {
      case "if" -> {
        Errors.require(count == 3, where);
        yield choice(given.subList(0, 1), given.subList(1, 3), where);
      }
      case "coalesce", "ifnull" -> {
        Errors.require(count == 2 || name.equals("coalesce"), where);
        yield firstNotNull(given, where);
      }
      case "greatest", "least" -> {
        Type type = common(given, where);
        int sign = name.equals("least") ? -1 : 1;
        yield unlessNull(type, alike(given, type), values -> extreme(type, values, sign));
      }
      case "concat" -> concat(given, where);
      case "from_unixtime(x)" -> {
        Errors.require(
            given.get(0).type().kind().compareTo(Kind.DOUBLE) < 0, where + " of that type");
        yield unlessNull(Kind.DATETIME.type(), given, values -> time((BigDecimal) values.get(0)));
      }
      default -> throw Errors.refusal("the function " + where);
    };
  }

  private static Type common(List<Term> terms, Object where) {
    return Type.common(terms.stream().map(Term::type).toList(), where);
  }

  private static List<Term> alike(List<Term> terms, Type type) {
    return terms.stream().map(term -> term.as(type)).toList();
  }

  /** MySQL looks no further than the first null. */
  private static Term unlessNull(Type type, List<Term> terms, OfValues function) {
    return new Term(
        type,
        frame -> {
          List<Object> values = new ArrayList<>();
          for (Term term : terms) {
            Object value = term.in(frame);
            if (value == null) {
              return null;
            }
            values.add(value);
          }
          return function.of(values);
        });
  }

  /**
   * @param results one for each condition, and a last for when none holds
   */
  static Term choice(List<Term> conditions, List<Term> results, Object where) {
    conditions.forEach(Term::asCondition);
    Type type = common(results, where);
    return new Term(
        type,
        frame -> {
          int chosen = 0;
          while (chosen < conditions.size() && !conditions.get(chosen).isTrue(frame)) {
            chosen++;
          }
          return type.of(results.get(chosen).in(frame));
        });
  }

  private static Term firstNotNull(List<Term> terms, Object where) {
    Type type = common(terms, where);
    return new Term(
        type,
        frame -> {
          Object value = null;
          for (int i = 0; value == null && i < terms.size(); i++) {
            value = terms.get(i).in(frame);
          }
          return type.of(value);
        });
  }

  private static Object extreme(Type type, List<Object> values, int sign) {
    Object best = values.get(0);
    for (Object value : values) {
      int order = sign * type.compare(value, best);
      Errors.require(
          order != 0 || type.kind() != Kind.TEXT || value.equals(best),
          "the greatest or least of texts that differ only in case or spaces");
      best = order > 0 ? value : best;
    }
    return best;
  }

  private static Term concat(List<Term> terms, Object where) {
    List<Term> texts =
        terms.stream().filter(term -> term.type().kind().compareTo(Kind.UNSIGNED) > 0).toList();
    Type type = Type.common(List.of(common(texts, where), Type.ofText("")), where);
    Errors.require(type.kind() == Kind.TEXT, where + " of anything but texts and whole numbers");
    return unlessNull(
        type, terms, values -> String.join("", values.stream().map(String::valueOf).toList()));
  }

  private static @Nullable LocalDateTime time(BigDecimal seconds) {
    if (seconds.signum() < 0) {
      return null;
    }
    Errors.require(seconds.doubleValue() < LAST_SECOND, "FROM_UNIXTIME of " + seconds);
    BigDecimal micros = seconds.setScale(MICRO_PLACES, RoundingMode.HALF_UP);
    int nanos = micros.remainder(BigDecimal.ONE).movePointRight(NANO_PLACES).intValue();
    return LocalDateTime.ofEpochSecond(micros.longValue(), nanos, ZoneOffset.UTC);
  }

  /** The clock is cut to its places, and not rounded. */
  static Term now(int places) {
    Errors.require(places <= MICRO_PLACES, "a time with " + places + " places");
    int unit = BigDecimal.TEN.pow(NANO_PLACES - places).intValue();
    return new Term(
        Kind.DATETIME.type(),
        frame -> frame.now.withNano(frame.now.get(NANO_OF_SECOND) / unit * unit));
  }

  static Term compare(String operator, Term left, Term right, Object where) {
    Type type = common(List.of(left, right), where);
    Errors.require(type.kind().compareTo(Kind.JSON) < 0, "a comparison of that type, " + where);
    List<Term> sides = alike(List.of(left, right), type);
    if (operator.equals("<=>")) {
      return new Term(
          Kind.WHOLE.type(),
          frame -> {
            Object one = sides.get(0).in(frame);
            Object other = sides.get(1).in(frame);
            return Term.truth(
                one == null || other == null
                    ? Objects.equals(one, other)
                    : type.key(one).equals(type.key(other)));
          });
    }
    return unlessNull(
        Kind.WHOLE.type(),
        sides,
        values -> Term.truth(holds(operator, type, values.get(0), values.get(1))));
  }

  private static boolean holds(String operator, Type type, Object one, Object other) {
    return switch (operator) {
      case "=" -> type.key(one).equals(type.key(other));
      case "<>", "!=" -> !type.key(one).equals(type.key(other));
      case "<" -> type.compare(one, other) < 0;
      case "<=" -> type.compare(one, other) <= 0;
      case ">" -> type.compare(one, other) > 0;
      case ">=" -> type.compare(one, other) >= 0;
      default -> throw Errors.refusal("the operator " + operator);
    };
  }

  /**
   * @param decisive false for AND, and true for OR
   */
  static Term either(boolean decisive, Term left, Term right) {
    List<Term> sides = List.of(left.asCondition(), right.asCondition());
    return new Term(
        Kind.WHOLE.type(),
        frame -> {
          Boolean result = !decisive;
          for (Term side : sides) {
            Boolean holds = side.holds(frame);
            if (holds != null && holds == decisive) {
              return Term.truth(decisive);
            }
            result = holds == null ? null : result;
          }
          return Term.truth(result);
        });
  }
}
