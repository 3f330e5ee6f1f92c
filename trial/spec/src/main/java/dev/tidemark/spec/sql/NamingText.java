package dev.tidemark.spec.sql;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of some SQL in which a column's name means that the column is used. */
public final class NamingText {
  /** As {@link QueriedTable#definition} writes it. */
  private static final Pattern SOURCE =
      Pattern.compile("(?<=` AS \\(SELECT )(?!DISTINCT)(?:(?! FROM ).)*+(?= FROM `[^`]+`\\))");

  private static final Pattern HANDED_ON = Pattern.compile("^\\*|(`[^`,]+`)[^`,]* AS \\1");

  private NamingText() {}

  /** Without its comments, and without the columns that its WITH only hands on. */
  public static String ofQuery(String stored) {
    return SOURCE
        .matcher(Token.spelled(Token.in(stored)))
        .replaceAll(
            list -> Matcher.quoteReplacement(HANDED_ON.matcher(list.group()).replaceAll("")));
  }

  /** What it writes, with the views and the computed columns on the way. */
  public static String of(Script script) {
    Catalog catalog = new Catalog(script, Map.of(), AgreedTables.NONE);
    return Stream.concat(
            catalog.queries.stream().map(query -> query.cursor().rest()),
            catalog.sources().stream().flatMap(table -> table.computed.values().stream()))
        .map(Token::spelled)
        .collect(Collectors.joining("; "));
  }
}
