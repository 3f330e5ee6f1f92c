package dev.tidemark.flink.jdbc.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Splits PostgreSQL's SQL into tokens. It checks nothing: that is for the server. */
final class Lexer {
  enum Kind {
    /** A keyword or a name, in lower case. */
    WORD,
    QUOTED_NAME,
    STRING,
    /** Any other character. */
    SYMBOL
  }

  /**
   * @param inBody whether it is in the text of a function
   */
  record Token(Kind kind, String text, int start, int end, boolean inBody) {
    boolean is(String word) {
      return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(word);
    }
  }

  private final String sql;
  private final int limit;
  private final boolean inBody;
  private final List<Token> tokens = new ArrayList<>();
  private int at;

  private Lexer(String sql, int start, int limit, boolean inBody) {
    this.sql = sql;
    this.limit = limit;
    this.inBody = inBody;
    at = start;
    while (at < limit) {
      next();
    }
  }

  static List<Token> tokensOf(String sql) {
    return new Lexer(sql, 0, sql.length(), false).tokens;
  }

  private void next() {
    int start = at;
    char first = sql.charAt(at);
    if (Character.isWhitespace(first)) {
      at++;
    } else if (sql.startsWith("--", at)) {
      at = find("\n", at);
    } else if (sql.startsWith("/*", at)) {
      skipComment();
    } else if (first == '\'' || first == '"') {
      quoted(first, false);
    } else if ((first == 'e' || first == 'E') && sql.startsWith("'", at + 1)) {
      at++;
      quoted('\'', true);
    } else if (first == '$' && sql.startsWith("$", endOfWord(at + 1, false))) {
      dollarQuoted(sql.substring(at, endOfWord(at + 1, false) + 1));
    } else if (endOfWord(at, false) > at) {
      at = endOfWord(at, true);
      add(Kind.WORD, sql.substring(start, at).toLowerCase(Locale.ROOT), start);
    } else {
      at++;
      add(Kind.SYMBOL, String.valueOf(first), start);
    }
  }

  private int endOfWord(int from, boolean withDollars) {
    int end = from;
    for (; end < limit; end++) {
      char each = sql.charAt(end);
      boolean letter = each == '_' || each > Byte.MAX_VALUE || Character.isLetterOrDigit(each);
      if (!letter && !(withDollars && each == '$')) {
        break;
      }
    }
    return end;
  }

  private int find(String text, int from) {
    int found = sql.indexOf(text, from);
    return found < 0 ? limit : Math.min(found, limit);
  }

  private void skipComment() {
    int depth = 0;
    do {
      int change = sql.startsWith("/*", at) ? 1 : sql.startsWith("*/", at) ? -1 : 0;
      depth += change;
      at += change == 0 ? 1 : 2;
    } while (depth > 0 && at < limit);
  }

  private void quoted(char quote, boolean withEscapes) {
    int start = at++;
    StringBuilder text = new StringBuilder();
    while (at < limit) {
      char each = sql.charAt(at++);
      boolean escapes =
          at < limit && (each == quote ? sql.charAt(at) == quote : withEscapes && each == '\\');
      if (each == quote && !escapes) {
        break;
      }
      text.append(escapes ? sql.charAt(at++) : each);
    }
    add(quote == '"' ? Kind.QUOTED_NAME : Kind.STRING, text.toString(), start);
  }

  private void dollarQuoted(String tag) {
    int start = at;
    int end = find(tag, at + tag.length());
    at = end + tag.length();
    Token last = tokens.isEmpty() ? null : tokens.get(tokens.size() - 1);
    if (last != null && (last.is("as") || last.is("do"))) {
      tokens.addAll(new Lexer(sql, start + tag.length(), end, true).tokens);
    } else {
      add(Kind.STRING, sql.substring(Math.min(start + tag.length(), end), end), start);
    }
  }

  private void add(Kind kind, String text, int start) {
    tokens.add(new Token(kind, text, start, at, inBody));
  }
}
