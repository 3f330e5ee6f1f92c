package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds to a column's tested texts the spellings that its UPPER, TRIM and the like are there for.
 * Without them, a script that forgets such a function has the same rows as one that calls it.
 */
final class Respellings {
  private static final List<String> OF_CASE = List.of("UPPER", "LOWER", "INITCAP");
  private static final List<String> OF_SPACES = List.of("TRIM", "LTRIM", "RTRIM", "BTRIM");
  private static final String NULL = "or null";

  private Respellings() {}

  /**
   * Only a list of tested texts and a filler is a draft. Any other is all that production has.
   *
   * @param stated whether the spec has the list. Only a query can then ask for more, since a
   *     script's needless function says nothing about the data
   */
  static void addTo(Draft field, String column, ColumnType type, Catalog catalog, boolean stated) {
    List<String> own = field.texts().stream().filter(text -> !text.equals(NULL)).toList();
    if (!type.isText() || own.size() < 2 || !Constants.FILLERS.contains(own.get(own.size() - 1))) {
      return;
    }
    List<String> tested = own.subList(0, own.size() - 1);
    if (stated && !textsIn(catalog.tested()).containsAll(tested)) {
      return;
    }
    List<Statement> statements = stated ? catalog.required : catalog.tested();
    Set<String> names = namesOf(column, statements);
    boolean cased = isGivenTo(OF_CASE, names, statements);
    boolean trimmed = isGivenTo(OF_SPACES, names, statements);
    Set<String> added = new LinkedHashSet<>();
    for (String text : tested) {
      if (cased) {
        added.addAll(List.of(text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT)));
      }
      if (trimmed) {
        added.addAll(List.of(" " + text, text + " "));
      }
    }
    added.removeIf(text -> own.contains(text) || text.length() > type.size(Integer.MAX_VALUE));
    if (!added.isEmpty()) {
      field.replace(Stream.concat(added.stream(), field.texts().stream()).toList());
    }
  }

  private static List<String> textsIn(List<Statement> statements) {
    return statements.stream()
        .flatMap(statement -> statement.cursor().rest().stream())
        .filter(token -> token.kind() == Token.Kind.STRING)
        .map(Token::text)
        .flatMap(text -> Stream.concat(Stream.of(text), LikePatterns.samplesOf(text).stream()))
        .toList();
  }

  static Set<String> namesOf(String column, List<Statement> statements) {
    Set<String> names = new HashSet<>(Set.of(column.substring(column.lastIndexOf('.') + 1)));
    for (Statement statement : statements) {
      for (Cursor cursor = statement.cursor(); cursor.hasMore(); ) {
        if (names.contains(cursor.next().text()) && cursor.take("AS")) {
          names.add(cursor.peek().text());
        }
      }
    }
    return names;
  }

  private static boolean isGivenTo(
      List<String> functions, Set<String> names, List<Statement> statements) {
    for (Statement statement : statements) {
      for (Cursor cursor = statement.cursor(); cursor.hasMore(); ) {
        if (cursor.next().isAny(functions)
            && new Cursor(cursor.rest())
                .items().stream()
                    .flatMap(item -> item.rest().stream())
                    .anyMatch(token -> token.isName() && names.contains(token.text()))) {
          return true;
        }
      }
    }
    return false;
  }
}
