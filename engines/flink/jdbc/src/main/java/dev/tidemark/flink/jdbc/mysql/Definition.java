package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.tables.Table;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.statement.Statement;
import net.sf.jsqlparser.statement.create.table.CheckConstraint;
import net.sf.jsqlparser.statement.create.table.ColDataType;
import net.sf.jsqlparser.statement.create.table.ColumnDefinition;
import net.sf.jsqlparser.statement.create.table.ColumnOption;
import net.sf.jsqlparser.statement.create.table.CreateTable;
import net.sf.jsqlparser.statement.create.table.Index;
import net.sf.jsqlparser.statement.create.table.NamedConstraint;
import net.sf.jsqlparser.statement.create.table.TableOption;
import org.jspecify.annotations.Nullable;

/** Reads a {@code CREATE TABLE}. */
final class Definition {
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "integer",
          "int",
          "bool",
          "boolean",
          "numeric",
          "decimal",
          "real",
          "double",
          "double precision",
          "double");

  private static final int DECIMALS_DIGITS = 10;
  private static final String NO_PLAIN_TABLE = "anything for a table but one plain CREATE TABLE: ";

  final String name;
  final List<Column> columns = new ArrayList<>();
  final Map<String, Term> checks = new LinkedHashMap<>();

  /** In the order in which MySQL looks for a duplicate. */
  final List<Table.Key> keys = new ArrayList<>();

  final Map<Table.Key, String> keyNames = new LinkedHashMap<>();
  long firstId = 1;

  private final Scope scope;
  private final List<Expression> conditions = new ArrayList<>();
  private String characterSet = "utf8mb4";

  Definition(String sql) throws SQLException {
    this(onlyStatementOf(sql));
  }

  private static Statement onlyStatementOf(String sql) {
    List<Statement> statements = Parser.statements(sql);
    Errors.require(statements.size() == 1, NO_PLAIN_TABLE + sql);
    return statements.get(0);
  }

  Definition(Statement statement) throws SQLException {
    if (!(statement instanceof CreateTable create)
        || create.getColumnDefinitions() == null
        || create.getSelect() != null
        || create.getPartitioning() != null
        || create.getCreateOptionsStrings() != null) {
      throw Errors.refusal(NO_PLAIN_TABLE + statement);
    }
    name = Parser.name(create.getTable().getName());
    scope = new Scope(name, columns, new Scope.Parameters(List.of(), false));
    for (TableOption option : orNone(create.getTableOptions())) {
      option(option);
    }
    // The parser gives an option that it does not know word by word.
    String others =
        orNone(create.getTableOptions()).stream()
            .filter(option -> option.getKind() == TableOption.Kind.OTHER)
            .map(Definition::lower)
            .collect(Collectors.joining(" "));
    Errors.require(others.matches("(row_format[ =]+\\w+)?"), others);
    for (ColumnDefinition column : create.getColumnDefinitions()) {
      column(column);
    }
    for (Index index : orNone(create.getIndexes())) {
      index(index);
    }
    for (Expression condition : conditions) {
      checks.put(condition.toString(), scope.term(condition).asCondition());
    }
    keys.sort(
        Comparator.comparing(
            key -> key.columns().stream().anyMatch(place -> columns.get(place).nullable)));
  }

  private static <T> List<T> orNone(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }

  private static String lower(Object text) {
    return text.toString().toLowerCase(Locale.ROOT);
  }

  private void option(TableOption option) {
    switch (option.getKind()) {
      case ENGINE -> Errors.require(lower(option.getValue()).equals("innodb"), option);
      case CHARACTER_SET ->
          characterSet = characterSet.contains("_") ? characterSet : lower(option.getValue());
      case COLLATE -> characterSet = lower(option.getValue());
      case AUTO_INCREMENT -> firstId = Long.parseLong(option.getValue());
      case COMMENT, OTHER -> {}
    }
  }

  private void column(ColumnDefinition definition) throws SQLException {
    ColDataType type = definition.getColDataType();
    String written = lower(type.getDataType().split("\\(", -1)[0].strip());
    // That is how MySQL prints a boolean.
    boolean isFlag =
        written.equals("tinyint")
            && Integer.valueOf(1).equals(type.getPrecision())
            && type.getSignedness() != ColDataType.Signedness.UNSIGNED;
    Column column =
        new Column(
            Parser.name(definition.getColumnName()),
            isFlag ? "boolean" : SYNONYMS.getOrDefault(written, written));
    column.unsigned = type.getSignedness() == ColDataType.Signedness.UNSIGNED;
    column.characterSet =
        type.getCharacterSet() == null ? characterSet : lower(type.getCharacterSet());
    int unsaid =
        column.declared.equals("decimal") ? DECIMALS_DIGITS : written.equals("char") ? 1 : 0;
    column.size = type.getPrecision() == null ? unsaid : type.getPrecision();
    column.scale = type.getScale() == null ? 0 : type.getScale();
    Type.Kind kind = column.type().kind();
    boolean takesSize =
        kind != Type.Kind.DOUBLE && !written.endsWith("text") && !written.endsWith("blob");
    Errors.require(
        !type.isZerofill()
            && !type.isNational()
            && orNone(type.getArrayData()).isEmpty()
            && (!column.unsigned || kind == Type.Kind.UNSIGNED)
            && (type.getPrecision() == null ? !written.startsWith("var") : takesSize),
        "the type " + type + " of " + column.name);
    if (written.equals("enum")) {
      column.members =
          type.getArgumentsStringList().stream()
              .map(each -> each.substring(1, each.length() - 1))
              .toList();
    }
    columns.add(column);
    Deque<String> words = new ArrayDeque<>();
    if (definition.getColumnOptions() == null) {
      words.addAll(orNone(definition.getColumnSpecs()));
    }
    for (ColumnOption option : orNone(definition.getColumnOptions())) {
      if (option.getDefaultExpression() == null) {
        words.addAll(option.getTokens());
      } else {
        column.initial = constant(option.getDefaultExpression());
      }
    }
    while (!words.isEmpty()) {
      attribute(column, words);
    }
    Collation.named(column.characterSet);
    column.holdsFlags = isFlag ? null : Boolean.valueOf(written.startsWith("bool"));
  }

  private Term constant(Expression value) throws SQLException {
    return scope.ofConstants().term(value);
  }

  private void attribute(Column column, Deque<String> words) throws SQLException {
    String word = lower(words.remove());
    switch (word
        + (Set.of("not", "primary", "on").contains(word) ? " " + lower(words.remove()) : "")) {
      case "null" -> column.nullable = true;
      case "not null" -> column.nullable = false;
      case "auto_increment" -> column.generates = true;
      case "collate" -> column.characterSet = lower(words.remove());
      case "comment" -> words.remove();
      case "check" -> conditions.add(Parser.expression(words.remove()));
      case "primary key" -> key(List.of(columns.size() - 1), true, null);
      case "unique" -> {
        key(List.of(columns.size() - 1), false, null);
        if (!words.isEmpty() && lower(words.element()).equals("key")) {
          words.remove();
        }
      }
      case "on update" -> {
        String clock = words.remove();
        boolean hasPlaces = !words.isEmpty() && words.element().startsWith("(");
        column.onUpdate = constant(Parser.expression(clock + (hasPlaces ? words.remove() : "")));
      }
      default -> throw Errors.refusal(word + " in the definition of " + column.name);
    }
  }

  private void index(Index index) throws SQLException {
    if (index instanceof CheckConstraint check) {
      Errors.require(!lower(check).contains("enforced"), check);
      conditions.add(check.getExpression());
    } else if (index.getKind() != Index.Kind.INDEX) {
      boolean primary = index.getKind() == Index.Kind.PRIMARY_KEY;
      Errors.require(primary || index.getKind() == Index.Kind.UNIQUE, index);
      List<Integer> places = new ArrayList<>();
      for (Index.ColumnParams part : index.getColumns()) {
        Errors.require(!part.isExpression() && !part.toString().contains("("), "a key of " + part);
        places.add(scope.placeOf(part.getColumnName()));
      }
      String own = index instanceof NamedConstraint named ? named.getIndexName() : null;
      key(places, primary, own == null ? index.getName() : own);
    }
  }

  private void key(List<Integer> places, boolean primary, @Nullable String given)
      throws SQLException {
    for (int place : places) {
      Column column = columns.get(place);
      column.nullable &= !primary;
      boolean unbounded =
          column.declared.endsWith("text")
              || column.declared.endsWith("blob")
              || column.declared.equals("json");
      Errors.require(
          !unbounded,
          "a key of the %s column %s, and nor does MySQL".formatted(column.declared, column.name));
    }
    String base =
        primary ? "PRIMARY" : given == null ? columns.get(places.get(0)).name : Parser.name(given);
    String free = base;
    for (int number = 2; keyNames.containsValue(free); number++) {
      free = base + "_" + number;
    }
    Table.Key key = new Table.Key(places, false);
    if (primary || !keyNames.containsKey(key)) {
      keyNames.put(key, free);
    }
    keys.add(primary ? 0 : keys.size(), key);
  }
}
