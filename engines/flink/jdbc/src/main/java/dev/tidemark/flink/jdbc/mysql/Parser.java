package dev.tidemark.flink.jdbc.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.statement.Statement;

/** JSqlParser, which takes the SQL of many databases, held to what MySQL reads in the same way. */
final class Parser {
  static final Set<String> RESERVED = reservedWords();

  /** Reserved, and yet MySQL takes each where the parser sees a column. */
  private static final Set<String> LIKE_NAMES =
      Set.of(
          "default",
          "localtime",
          "localtimestamp",
          "current_user",
          "utc_date",
          "utc_time",
          "utc_timestamp");

  private static final Pattern TABLE =
      Pattern.compile("(?i)\\b(?:TABLE|EXISTS|INTO|FROM)\\s+([a-z_]+)(?![\\w.$])");

  private Parser() {}

  private static Set<String> reservedWords() {
    try (InputStream words = Parser.class.getResourceAsStream("reserved.txt")) {
      return Set.of(new String(Objects.requireNonNull(words).readAllBytes(), UTF_8).split("\\s+"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<Statement> statements(String sql) {
    for (String otherwise : List.of("\\", "\"", "/*!", "//")) {
      Errors.require(
          !sql.contains(otherwise) || isInStrings(sql, otherwise), otherwise + " in " + sql);
    }
    for (int at = sql.indexOf("--"); at >= 0; at = sql.indexOf("--", at + 2)) {
      Errors.require(
          sql.startsWith("-- ", at) || isInString(sql, at), "-- without a space, in " + sql);
    }
    try {
      return parser(withQuotedTables(sql)).Statements();
    } catch (ParseException | TokenMgrException e) {
      String where = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      throw Errors.refusal("what its parser cannot read (%s): %s".formatted(where, sql));
    }
  }

  /** The parser has keywords that MySQL lacks, such as {@code settings}. */
  private static String withQuotedTables(String sql) {
    return TABLE
        .matcher(sql)
        .replaceAll(
            table ->
                isInString(sql, table.start())
                        || RESERVED.contains(table.group(1).toLowerCase(Locale.ROOT))
                    ? "$0"
                    : table.group().substring(0, table.start(1) - table.start()) + "`$1`");
  }

  /** A backslash would move a string's end. */
  private static boolean isInStrings(String sql, String text) {
    for (int at = sql.indexOf(text); at >= 0; at = sql.indexOf(text, at + 1)) {
      if (text.equals("\\") || !isInString(sql, at)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isInString(String sql, int at) {
    return sql.substring(0, at).chars().filter(each -> each == '\'').count() % 2 == 1;
  }

  static int parametersIn(String sql) {
    CCJSqlParser tokens = parser(sql);
    int count = 0;
    try {
      for (Token next = tokens.getNextToken();
          next.kind != CCJSqlParserConstants.EOF;
          next = tokens.getNextToken()) {
        count += next.image.equals("?") ? 1 : 0;
      }
    } catch (TokenMgrException e) {
      throw Errors.refusal("what its parser cannot read: " + sql);
    }
    return count;
  }

  static Expression expression(String sql) {
    try {
      return parser(sql).Expression();
    } catch (ParseException | TokenMgrException e) {
      throw Errors.refusal("the expression " + sql);
    }
  }

  private static CCJSqlParser parser(String sql) {
    Errors.require(!sql.isBlank(), "an empty statement");
    return CCJSqlParserUtil.newParser(sql);
  }

  /** Without its backticks. */
  static String name(String written) throws SQLException {
    if (written.startsWith("`")) {
      return written.substring(1, written.length() - 1);
    }
    String word = written.toLowerCase(Locale.ROOT);
    Errors.require(!LIKE_NAMES.contains(word), written + " there");
    if (RESERVED.contains(word)) {
      throw Errors.reserved(written);
    }
    return written;
  }
}
