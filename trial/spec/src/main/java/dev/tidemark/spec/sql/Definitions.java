package dev.tidemark.spec.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The tables and views that some statements have left, as in a session of Flink. Each has a catalog
 * and a database, and a temporary one hides a lasting one.
 */
final class Definitions {
  /** A table or a view. */
  sealed interface Definition permits Table, View {}

  /**
   * @param reads the full names in it, which are settled when it is created
   */
  record View(Statement statement, List<List<String>> reads) implements Definition {}

  private final Script script;
  private final Map<List<String>, Definition> lasting = new HashMap<>();
  private final Map<List<String>, Definition> temporary = new HashMap<>();
  private final List<Table> declared = new ArrayList<>();
  private List<String> database = List.of("default_catalog", "default_database");

  Definitions(Script script) {
    this.script = script;
  }

  /** Returns the table that it declares, if any. */
  Optional<Table> apply(Statement statement) {
    Cursor cursor = statement.cursor();
    Token verb = cursor.next();
    boolean replaces = cursor.take("OR", "REPLACE");
    Map<List<String>, Definition> place = cursor.take("TEMPORARY") ? temporary : lasting;
    if (verb.is("CREATE") && cursor.take("TABLE")) {
      return Optional.of(create(cursor, statement.line(), replaces, place));
    } else if (verb.isAny(List.of("CREATE", "ALTER")) && cursor.take("VIEW")) {
      boolean yields = cursor.take("IF", "NOT", "EXISTS");
      List<String> name = full(cursor.parts());
      if (cursor.take("RENAME")) {
        throw script.error(statement.line(), "give the view this name in its CREATE VIEW");
      }
      View view = new View(statement, namesIn(statement, statement.sources()));
      place.merge(name, view, (first, later) -> yields ? first : later);
    } else if (verb.is("ALTER") && cursor.take("TABLE")) {
      alter(cursor, statement.line());
    } else if (verb.is("DROP")) {
      drop(cursor, place);
    } else if (verb.is("USE") && !cursor.take("MODULES")) {
      database =
          cursor.take("CATALOG") ? List.of(cursor.name(), "default") : completed(cursor.parts(), 2);
    }
    return Optional.empty();
  }

  private Table create(
      Cursor cursor, int line, boolean replaces, Map<List<String>, Definition> place) {
    boolean yields = cursor.take("IF", "NOT", "EXISTS");
    Table table = new Table(full(cursor.parts()), cursor, line, this);
    if (replaces || !place.containsKey(table.fullName)) {
      place.put(table.fullName, table);
      declared.add(table);
    } else if (!yields) {
      throw script.error(line, "the table " + table.name + " already exists. Declare it once");
    }
    return table;
  }

  private void alter(Cursor cursor, int line) {
    cursor.take("IF", "EXISTS");
    Table table = table(cursor.parts()).orElse(null);
    if (table == null || !cursor.take("SET")) {
      throw script.error(line, "of ALTER TABLE, only SET is read. Put this in the CREATE TABLE");
    }
    table.set(cursor.items());
  }

  private void drop(Cursor cursor, Map<List<String>, Definition> place) {
    Token kind = cursor.next();
    cursor.take("IF", "EXISTS");
    if (kind.isAny(List.of("TABLE", "VIEW", "DATABASE", "CATALOG"))) {
      int length = kind.is("CATALOG") ? 1 : kind.is("DATABASE") ? 2 : 3;
      List<String> dropped = completed(cursor.parts(), length);
      place.keySet().removeIf(name -> name.subList(0, length).equals(dropped));
    }
  }

  /** Those that are neither dropped nor hidden, in the order of their declarations. */
  List<Table> tables() {
    return declared.stream()
        .filter(each -> table(each.fullName).filter(each::equals).isPresent())
        .toList();
  }

  Optional<Table> table(List<String> name) {
    return find(name).filter(Table.class::isInstance).map(Table.class::cast);
  }

  /** A name that only one has needs no database, since a catalog may choose its own first one. */
  Optional<Definition> find(List<String> name) {
    List<List<String>> namesakes =
        Stream.concat(temporary.keySet().stream(), lasting.keySet().stream())
            .filter(each -> last(each).equals(last(name)))
            .distinct()
            .toList();
    List<String> meant = namesakes.size() == 1 ? namesakes.get(0) : full(name);
    return Optional.ofNullable(temporary.getOrDefault(meant, lasting.get(meant)));
  }

  /** In full, each of these names as a statement has it. */
  List<List<String>> namesIn(Statement statement, List<String> names) {
    List<List<String>> found = new ArrayList<>();
    for (Cursor cursor = statement.cursor(); cursor.hasMore(); ) {
      if (cursor.next().isAny(List.of("INTO", "OVERWRITE", "FROM", "JOIN", "TABLE", ",", "("))) {
        List<String> name = new Cursor(cursor.rest()).parts();
        if (names.contains(last(name))) {
          found.add(full(name));
        }
      }
    }
    return found;
  }

  private List<String> full(List<String> name) {
    return completed(name, 3);
  }

  private List<String> completed(List<String> name, int length) {
    return Stream.concat(database.stream().limit(Math.max(0, length - name.size())), name.stream())
        .toList();
  }

  private static String last(List<String> name) {
    return name.get(name.size() - 1);
  }
}
