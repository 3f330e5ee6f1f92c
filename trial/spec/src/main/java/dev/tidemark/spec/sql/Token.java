package dev.tidemark.spec.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One token of a script.
 *
 * @param text without its quotes
 * @param start its place in the script
 */
record Token(Kind kind, String text, int start, int end) {
  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    SIGN,
    /** A quote or a comment that never ends. */
    UNCLOSED
  }

  private static final Pattern NEXT =
      Pattern.compile(
          "(?sU)(?<blank>\\s++|(?:--|//)[^\\r\\n]*+|/\\*.*?\\*/)|(?<word>[\\w$]++)"
              + "|(?<string>(?:'[^']*+')++)|(?<name>(?:`[^`]*+`)++)|(?<unclosed>['`]|/\\*)|.");

  /**
   * Where a token ends with the hints that follow it, since a statement's last table may have one.
   */
  static int endWithHints(String script, int tokenEnd) {
    int end = tokenEnd;
    Matcher match = NEXT.matcher(script).region(tokenEnd, script.length());
    while (match.find() && match.group("blank") != null) {
      end = match.group().startsWith("/*+") ? match.end() : end;
    }
    return end;
  }

  /** Comments and hints are left out. */
  static List<Token> in(String script) {
    List<Token> tokens = new ArrayList<>();
    for (Matcher match = NEXT.matcher(script); match.find(); ) {
      if (match.group("blank") == null) {
        Kind kind = kindOf(match);
        boolean quoted = kind == Kind.STRING || kind == Kind.QUOTED_NAME;
        String text = quoted ? unquoted(match.group()) : match.group();
        tokens.add(new Token(kind, text, match.start(), match.end()));
        if (kind == Kind.UNCLOSED && text.equals("/*")) {
          break; // Each later one would search to the end as well.
        }
      }
    }
    return tokens;
  }

  private static Kind kindOf(Matcher match) {
    if (match.group("word") != null) {
      return Kind.WORD;
    }
    if (match.group("string") != null) {
      return Kind.STRING;
    }
    if (match.group("name") != null) {
      return Kind.QUOTED_NAME;
    }
    return match.group("unclosed") != null ? Kind.UNCLOSED : Kind.SIGN;
  }

  private static String unquoted(String text) {
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  /** With its quotes. */
  String sql() {
    String quote = kind == Kind.STRING ? "'" : kind == Kind.QUOTED_NAME ? "`" : "";
    return quote + text.replace(quote, quote + quote) + quote;
  }

  /** On one line, so that an error still names the query's own. */
  static String spelled(List<Token> tokens) {
    StringBuilder text = new StringBuilder();
    int end = Integer.MAX_VALUE;
    for (Token token : tokens) {
      text.append(token.start > end ? " " : "").append(token.sql());
      end = token.end;
    }
    return text.toString();
  }

  /** Whether it is this keyword or sign. */
  boolean is(String word) {
    return (kind == Kind.WORD || kind == Kind.SIGN) && text.equalsIgnoreCase(word);
  }

  boolean isAny(List<String> words) {
    return words.stream().anyMatch(this::is);
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }
}
