package dev.tidemark.spec.sql;

import java.util.ArrayList;
import java.util.List;

/** Walks over tokens. It never fails: what is not SQL is left for Flink to reject. */
final class Cursor {
  private static final Token END = new Token(Token.Kind.SIGN, "", 0, 0);
  static final List<String> NESTING_TYPES = List.of("ROW", "MAP", "ARRAY", "MULTISET");

  private final List<Token> tokens;
  private int at;

  Cursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  boolean hasMore() {
    return at < tokens.size();
  }

  Token peek() {
    return hasMore() ? tokens.get(at) : END;
  }

  Token next() {
    return hasMore() ? tokens.get(at++) : END;
  }

  List<Token> rest() {
    return tokens.subList(at, tokens.size());
  }

  /** Steps over these words if they all come next. */
  boolean take(String... words) {
    int start = at;
    for (String word : words) {
      if (!next().is(word)) {
        at = start;
        return false;
      }
    }
    return true;
  }

  /** A name with its qualifiers, as in {@code order.customer.id}. */
  String path() {
    return String.join(".", parts());
  }

  /** The same, as a list. */
  List<String> parts() {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(next().text());
    } while (take("."));
    return parts;
  }

  /** A name without its qualifiers. */
  String name() {
    String name = next().text();
    return take(".") ? name() : name;
  }

  /** Steps over {@code CREATE TABLE} or the like, up to the name. */
  boolean creates(String kind) {
    if (!take("CREATE", "OR", "REPLACE") && !take("CREATE")) {
      return false;
    }
    take("TEMPORARY");
    take("SYSTEM");
    boolean found = take(kind);
    take("IF", "NOT", "EXISTS");
    return found;
  }

  /** Steps over a list in round or angle brackets. It has no items if no bracket comes next. */
  List<Cursor> items() {
    List<Cursor> items = new ArrayList<>();
    String close = peek().is("<") ? ">" : ")";
    if (take("(") || take("<")) {
      do {
        int start = at;
        while (hasMore() && !peek().is(",") && !peek().is(close)) {
          skip();
        }
        items.add(new Cursor(tokens.subList(start, at)));
      } while (take(","));
      take(close);
    }
    return items;
  }

  /** Steps over one token, or over all that it opens. */
  void skip() {
    if (peek().is("(") || (next().isAny(NESTING_TYPES) && peek().is("<"))) {
      items();
    }
  }
}
