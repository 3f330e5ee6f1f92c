package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives the columns that a spec does not describe the nulls and the texts that its script or its
 * queries test for. No other column is null, since a right job may well crash on a null in its key.
 */
final class TestedValues {
  private static final List<String> OF_NULLS = List.of("COALESCE", "IFNULL", "COUNT");

  private final List<Statement> statements;

  TestedValues(Catalog catalog, Draft outputs) {
    statements = new ArrayList<>(catalog.queries);
    for (String output : outputs.keys()) {
      Draft query = outputs.at(output).at("query");
      if (query.given()) {
        statements.add(new Statement(query.text(), 1, Token.in(query.text())));
      }
    }
  }

  /**
   * @param described the fields that the spec itself has
   */
  void addTo(Draft input, Table table, List<String> described) {
    table
        .leaves()
        .forEach(
            (column, type) -> {
              Draft field = input.at("fields").at(column);
              if (!field.given()
                  || described.contains(column)
                  || table.primaryKey.contains(column)
                  || input.at("key").texts().contains(column)
                  || EventTime.columns(table).containsKey(column)) {
                return;
              }
              List<String> values = new ArrayList<>(field.texts());
              boolean listed = values.size() > 1;
              if (listed) {
                Constants.of(statements, column).texts().stream()
                    .filter(text -> !field.texts().contains(text))
                    .forEach(values::add);
              }
              if (type.nullable() && isTestedForNull(column)) {
                values.add("or null");
              }
              if (listed) {
                field.replace(values);
              } else {
                field.replace(String.join(" ", values));
              }
            });
  }

  private boolean isTestedForNull(String column) {
    Set<String> names = new HashSet<>(Set.of(column.substring(column.lastIndexOf('.') + 1)));
    for (int known = 0; known < names.size(); ) {
      known = names.size();
      for (Statement statement : statements) {
        for (Cursor cursor = statement.cursor(); cursor.hasMore(); ) {
          Token token = cursor.next();
          Cursor after = new Cursor(cursor.rest());
          if (token.isAny(OF_NULLS)
              && after.items().stream().map(Cursor::name).anyMatch(names::contains)) {
            return true;
          } else if (token.isName() && names.contains(token.text())) {
            if (after.take("IS")) {
              return true;
            } else if (after.take("AS")) {
              names.add(after.name());
            }
          }
        }
      }
    }
    return false;
  }
}
