package dev.tidemark.spec.sql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One statement of a script, without its semicolon. */
public final class Statement {
  /** What the SQL client does with it. */
  public enum Kind {
    SET,
    RESET,
    BEGIN_SET,
    END_SET,
    INSERT,
    /** It shows rows to a person, and writes them nowhere. */
    QUERY,
    /** It changes nothing in the job, as {@code SHOW TABLES}, or it adds a jar. */
    IGNORED,
    OTHER
  }

  private static final List<String> QUERIES = List.of("SELECT", "WITH", "VALUES", "TABLE", "(");
  private static final List<String> IGNORED =
      List.of("SHOW", "DESCRIBE", "DESC", "EXPLAIN", "HELP", "CLEAR", "ADD", "REMOVE");
  private static final List<String> AFTER_FROM =
      List.of("SELECT", "WHERE", "GROUP", "HAVING", "ORDER", "WINDOW");
  private static final List<String> OF_TIMES =
      List.of("DESCRIPTOR", "TUMBLE", "HOP", "SESSION", "UNIX_MILLIS", "UNIX_SECONDS", "FLOOR");

  private final String text;
  private final int line;
  private final List<Token> tokens;

  Statement(String text, int line, List<Token> tokens) {
    this.text = text;
    this.line = line;
    this.tokens = tokens;
  }

  /** A function's {@code USING JAR} is left out, since its class is in the spec's jars. */
  public String text() {
    return tokens.stream()
        .filter(token -> token.is("USING") && cursor().creates("FUNCTION"))
        .findFirst()
        .map(using -> text.substring(0, using.start() - tokens.get(0).start()))
        .orElse(text);
  }

  /** The script's line that it starts on. */
  public int line() {
    return line;
  }

  public Kind kind() {
    Token first = tokens.get(0);
    if (first.is("SET") || first.is("RESET")) {
      return first.is("SET") ? Kind.SET : Kind.RESET;
    }
    if (cursor().take("BEGIN", "STATEMENT", "SET") || cursor().take("EXECUTE", "STATEMENT")) {
      return Kind.BEGIN_SET;
    }
    if (first.is("END") && tokens.size() == 1) {
      return Kind.END_SET;
    }
    if (first.is("INSERT") || cursor().take("EXECUTE", "INSERT")) {
      return Kind.INSERT;
    }
    return first.isAny(QUERIES) ? Kind.QUERY : first.isAny(IGNORED) ? Kind.IGNORED : Kind.OTHER;
  }

  /** The key and the value of a SET, or the key of a RESET, with or without quotes. */
  public List<String> operands() {
    List<Token> rest = tokens.subList(1, tokens.size());
    if (rest.isEmpty() || rest.get(0).kind() == Token.Kind.STRING) {
      return rest.stream().filter(token -> !token.is("=")).map(Token::text).toList();
    }
    String bare = text.substring(rest.get(0).start() - tokens.get(0).start());
    return List.of(bare.replaceFirst("=\\s*'(.*)'$", "=$1").split("\\s*=\\s*", 2));
  }

  Cursor cursor() {
    return new Cursor(tokens);
  }

  /** The class of the function that it creates. */
  Optional<String> functionClass() {
    Cursor cursor = cursor();
    return cursor.creates("FUNCTION") && !cursor.name().isEmpty() && cursor.take("AS")
        ? Optional.of(cursor.next().text())
        : Optional.empty();
  }

  /** The table that an INSERT writes. */
  String target() {
    Cursor cursor = cursor();
    cursor.take("EXECUTE");
    cursor.take("INSERT");
    cursor.next();
    return cursor.name();
  }

  /** The names that stand where a table or a view can. */
  List<String> sources() {
    List<String> names = new ArrayList<>();
    Deque<Boolean> outer = new ArrayDeque<>();
    boolean inFrom = false;
    for (Cursor cursor = cursor(); cursor.hasMore(); ) {
      Token token = cursor.next();
      if (token.is("(")) {
        outer.push(inFrom);
      } else if (token.is(")")) {
        inFrom = !outer.isEmpty() && outer.pop();
      }
      inFrom = token.is("FROM") || (inFrom && !token.is("(") && !token.isAny(AFTER_FROM));
      if (token.isAny(List.of("FROM", "JOIN", "TABLE")) || (inFrom && token.is(","))) {
        names.add(new Cursor(cursor.rest().stream().dropWhile(t -> t.is("(")).toList()).name());
      }
    }
    return names;
  }

  /** The assignments of each {@code OPTIONS} hint that follows a table's name. */
  List<Cursor> optionsHintedFor(String table) {
    List<Cursor> assignments = new ArrayList<>();
    int origin = tokens.get(0).start();
    for (int at = 1; at <= tokens.size(); at++) {
      Token name = tokens.get(at - 1);
      if (name.isName() && name.text().equals(table)) {
        int next = at < tokens.size() ? tokens.get(at).start() - origin : text.length();
        String between = text.substring(name.end() - origin, next);
        for (Cursor hint = new Cursor(Token.in(between.replace("/*+", ""))); hint.hasMore(); ) {
          if (hint.next().is("OPTIONS")) {
            assignments.addAll(hint.items());
          }
        }
      }
    }
    return assignments;
  }

  /** The names that directly follow these words, wherever they stand. */
  List<String> namesAfter(String... words) {
    List<String> names = new ArrayList<>();
    for (Cursor cursor = cursor(); cursor.hasMore(); ) {
      if (cursor.take(words)) {
        do {
          names.add(cursor.name());
          cursor.items();
        } while (cursor.take(",") || cursor.take("="));
      } else {
        cursor.next();
      }
    }
    return names;
  }

  /** Whether it gives this name to a value. */
  boolean defines(String name) {
    return IntStream.range(1, tokens.size())
        .anyMatch(at -> isNamed(at, name) && at(at - 1).is("AS"));
  }

  /** Whether it has a {@code *} for all the columns of a table. */
  boolean selectsAll() {
    return IntStream.range(1, tokens.size())
        .anyMatch(
            at -> at(at).is("*") && at(at - 1).isAny(List.of("SELECT", "DISTINCT", ",", ".")));
  }

  /** Whether a column stands where Flink takes only a timestamp. */
  boolean takesForATime(String column) {
    for (int at = 0; at < tokens.size(); at++) {
      int start = at(at - 1).is(".") ? at - 2 : at;
      if (isNamed(at, column)
          && (at(at + 2).is("INTERVAL")
              || at(start - 1).isAny(List.of("OF", "MATCH_CONDITION"))
              || (at(start - 1).is("(") && at(start - 2).isAny(OF_TIMES)))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it computes with a column as with a number, or spells it out. */
  boolean takesForANumber(String column) {
    for (int at = 0; at < tokens.size(); at++) {
      int end = at(at - 2).isAny(List.of("MIN", "MAX")) && at(at + 1).is(")") ? at + 1 : at;
      if (isNamed(at, column)
          && ((at(at + 1).isAny(List.of("+", "-", "*", "/", "%", ",", "<", ">"))
                  && at(at + 2).text().matches("\\d+"))
              || (at(end + 1).is("AS")
                  && at(end + 2).isAny(List.of("STRING", "VARCHAR", "CHAR", "BIGINT"))))) {
        return true;
      }
    }
    return false;
  }

  private boolean isNamed(int place, String name) {
    return at(place).isName() && at(place).text().equals(name);
  }

  private Token at(int place) {
    return tokens.get(Math.max(0, Math.min(place, tokens.size() - 1)));
  }

  /** How often it has this name, and then these words. */
  int mentions(String name, String... words) {
    int count = 0;
    for (Cursor cursor = cursor(); cursor.hasMore(); ) {
      Token token = cursor.next();
      if (token.isName() && token.text().equals(name) && cursor.take(words)) {
        count++;
      }
    }
    return count;
  }
}
