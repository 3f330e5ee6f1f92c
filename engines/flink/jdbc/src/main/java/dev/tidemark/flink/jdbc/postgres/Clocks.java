package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.jdbc.postgres.Lexer.Kind;
import dev.tidemark.flink.jdbc.postgres.Lexer.Token;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The ways in which SQL reads the clock. The functions are replaced in {@code template.sql}. A
 * keyword cannot be, so it becomes a call. Text that a type reads as a time is refused.
 */
final class Clocks {
  private static final Set<String> FUNCTIONS =
      Set.of("now", "transaction_timestamp", "statement_timestamp", "clock_timestamp");
  private static final Set<String> KEYWORDS =
      Set.of("current_timestamp", "localtimestamp", "current_time", "localtime", "current_date");

  /**
   * The server skips punctuation, and takes a time of day on either side. A name in JSON is no
   * time.
   */
  private static final Pattern RELATIVE =
      Pattern.compile(
          "(?is)[^a-z]*([ap]m\\W+)?(now|today|tomorrow|yesterday)(?!\"\\s*:)\\W*((\\d|allballs).*)?");

  /** A request may fail anyway. These would count real time, so they are set under other names. */
  static final Set<String> TIMEOUTS =
      Set.of(
          "statement_timeout",
          "lock_timeout",
          "transaction_timeout",
          "idle_in_transaction_session_timeout",
          "idle_session_timeout");

  private Clocks() {}

  static boolean areReadBy(List<Token> tokens) {
    return tokens.stream()
        .anyMatch(token -> FUNCTIONS.contains(token.text()) || KEYWORDS.contains(token.text()));
  }

  /** Whether a timestamp would take this text for the machine's time, as in 'today 08:00'. */
  static boolean isRelative(String text) {
    return RELATIVE.matcher(text).matches();
  }

  /** The only changes that are made to a job's SQL. */
  static String simulated(String sql, List<Token> tokens) {
    StringBuilder changed = new StringBuilder(sql);
    for (int i = tokens.size() - 1; i > 0; i--) {
      Token token = tokens.get(i);
      boolean isName = tokens.get(i - 1).is(".") || tokens.get(i - 1).is("as");
      if (token.kind() == Kind.WORD && KEYWORDS.contains(token.text()) && !isName) {
        boolean hasPlaces = i + 1 < tokens.size() && tokens.get(i + 1).is("(");
        changed.insert(token.end(), hasPlaces ? "" : "()").insert(token.start(), " tidemark.");
      }
      boolean isSet =
          tokens.get(i - 1).is("session")
              || tokens.get(i - 1).is("local")
              || (tokens.get(i - 1).is("set") && (i == 1 || tokens.get(i - 2).is(";")));
      if (token.kind() == Kind.WORD && TIMEOUTS.contains(token.text()) && isSet) {
        changed.insert(token.start(), "tidemark.");
      }
    }
    return changed.toString();
  }

  static String setting(long beganMicros, long nowMicros) {
    return "SET tidemark.began = " + beganMicros + "; SET tidemark.now = " + nowMicros;
  }
}
