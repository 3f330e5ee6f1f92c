package dev.tidemark.spec.expression;

import static dev.tidemark.spec.text.Nearest.quoted;

import dev.tidemark.spec.expression.Expression.Call;
import dev.tidemark.spec.expression.Expression.Name;
import dev.tidemark.spec.expression.Expression.Numeral;
import dev.tidemark.spec.expression.Expression.Quoted;
import dev.tidemark.spec.text.Mistake;
import dev.tidemark.spec.text.Quantities;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses an expression by precedence, which is SQL's. Java's signs mean the same as SQL's. */
public final class Parser {
  /** Bounds the depth of the recursion here and in the compiler. */
  private static final int MAX_TOKENS = 500;

  private static final Pattern TOKEN =
      Pattern.compile(
          "\\G[\\s\\h]*(\\d[\\d_]*(?:\\.\\d+)?(?:[eE][+-]?\\d+)?|[\\p{L}_][\\p{L}\\d_.]*|`[^`]+`"
              + "|'[^']*'|\"[^\"]*\"|<=|>=|==|!=|<>|&&|\\|\\||[-+*/%<>=!(),])");
  private static final List<List<String>> LOOSEST_FIRST =
      List.of(
          List.of("or"),
          List.of("and"),
          List.of("==", "!=", "<", "<=", ">", ">="),
          List.of("+", "-"),
          List.of("*", "/", "%"));
  private static final int COMPARISON = 2;
  private static final String END = "";

  private final String source;
  private final List<String> tokens = new ArrayList<>();
  private int next;

  private Parser(String source) {
    this.source = source;
    int end = 0;
    for (Matcher token = TOKEN.matcher(source); token.find(); end = token.end()) {
      tokens.add(canonical(token.group(1)));
      if (tokens.size() > MAX_TOKENS) {
        throw new Mistake("an expression has at most " + MAX_TOKENS + " parts");
      }
    }
    if (end < source.length()) {
      throw new Mistake("cannot read " + quoted(source.substring(end).strip()));
    }
    tokens.add(END);
  }

  public static Expression parse(String text) {
    Parser parser = new Parser(text.strip());
    Expression expression = parser.binary(0);
    parser.expect(END, "an operator");
    return expression;
  }

  /** The inverse of {@link #parse}. */
  static String spell(Call call) {
    List<Expression> arguments = call.arguments();
    int level = levelOf(call);
    if (level == LOOSEST_FIRST.size()) {
      return isNegation(call)
          ? "-" + spell(arguments.get(1), level)
          : arguments.stream()
              .map(Expression::text)
              .collect(Collectors.joining(", ", call.function() + "(", ")"));
    }
    return arguments.size() == 1
        ? "not " + spell(arguments.get(0), level)
        : String.join(
            " ",
            spell(arguments.get(0), level),
            call.function(),
            spell(arguments.get(1), level + 1));
  }

  private static String spell(Expression operand, int level) {
    return operand instanceof Call call && levelOf(call) < level
        ? "(" + operand.text() + ")"
        : operand.text();
  }

  private static int levelOf(Call call) {
    int level = 0;
    while (level < LOOSEST_FIRST.size()
        && (isNegation(call) || !LOOSEST_FIRST.get(level).contains(call.function()))) {
      level++;
    }
    return call.function().equals("not") ? COMPARISON : level;
  }

  private static boolean isNegation(Call call) {
    return call.function().equals("-")
        && call.arguments().get(0).equals(new Numeral(BigDecimal.ZERO));
  }

  private static String canonical(String token) {
    return switch (token.toLowerCase(Locale.ROOT)) {
      case "&&", "and" -> "and";
      case "||", "or" -> "or";
      case "!", "not" -> "not";
      case "=" -> "==";
      case "<>" -> "!=";
      default -> token;
    };
  }

  private Expression binary(int level) {
    if (level == LOOSEST_FIRST.size()) {
      return operand();
    }
    if (level == COMPARISON && accept("not")) {
      return Call.of("not", binary(level));
    }
    Expression left = binary(level + 1);
    while (LOOSEST_FIRST.get(level).contains(tokens.get(next))) {
      String operator = tokens.get(next++);
      left = Call.of(operator, left, binary(level + 1));
    }
    return left;
  }

  private Expression operand() {
    if (accept("-")) {
      return Call.of("-", new Numeral(BigDecimal.ZERO), operand());
    }
    if (accept("(")) {
      Expression inner = binary(0);
      expect(")", "')'");
      return inner;
    }
    String token = tokens.get(next);
    char first = token.isEmpty() ? ' ' : token.charAt(0);
    if (!Character.isLetterOrDigit(first) && "_`'\"".indexOf(first) < 0) {
      throw unexpected("a value");
    }
    next++;
    if (Character.isDigit(first)) {
      return new Numeral(Quantities.number(token));
    }
    if (first == '`' || first == '\'' || first == '"') {
      String inside = token.substring(1, token.length() - 1);
      return first == '`' ? new Name(inside) : new Quoted(inside);
    }
    return accept("(") ? call(token.toLowerCase(Locale.ROOT)) : new Name(token);
  }

  private Expression call(String function) {
    List<Expression> arguments = new ArrayList<>();
    if (!tokens.get(next).equals(")") && !(function.equals("count") && accept("*"))) {
      do {
        arguments.add(binary(0));
      } while (accept(","));
    }
    // Inside YAML's braces a comma ends the value, which is the usual way to get here.
    expect(")", "')' (between { }, put an expression with commas in quotes)");
    return new Call(function, List.copyOf(arguments));
  }

  private boolean accept(String token) {
    boolean found = tokens.get(next).equals(token);
    next += found ? 1 : 0;
    return found;
  }

  private void expect(String token, String what) {
    if (!accept(token)) {
      throw unexpected(what);
    }
  }

  private Mistake unexpected(String what) {
    String found = tokens.get(next).equals(END) ? "the end" : quoted(tokens.get(next));
    return new Mistake("in " + quoted(source) + ", found " + found + " in place of " + what);
  }
}
