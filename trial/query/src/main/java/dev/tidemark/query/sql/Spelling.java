package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindowTableFunction;
import org.apache.calcite.sql.dialect.CalciteSqlDialect;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Spells one call as the names of {@link Form}s.
 *
 * @param kinds gives an expression's {@link Kinds kind}
 */
record Spelling(SqlCall call, Function<SqlNode, String> kinds) {
  /** What takes an opaque field as a whole. */
  private static final Set<SqlKind> WHOLE_VALUES =
      Set.of(SqlKind.IS_NULL, SqlKind.IS_NOT_NULL, SqlKind.CASE, SqlKind.COALESCE);

  /** These are known by their names alone, whatever their operands. */
  private static final Set<SqlKind> CLAUSES =
      Set.of(
          SqlKind.DESCENDING,
          SqlKind.NULLS_FIRST,
          SqlKind.NULLS_LAST,
          SqlKind.ROLLUP,
          SqlKind.CUBE,
          SqlKind.GROUPING_SETS,
          SqlKind.GROUPING,
          SqlKind.FILTER,
          SqlKind.IGNORE_NULLS,
          SqlKind.RESPECT_NULLS,
          SqlKind.WITHIN_GROUP,
          SqlKind.ROW,
          SqlKind.VALUES,
          SqlKind.UNNEST,
          SqlKind.LATERAL,
          SqlKind.ARRAY_VALUE_CONSTRUCTOR,
          SqlKind.MAP_VALUE_CONSTRUCTOR,
          SqlKind.EXISTS,
          SqlKind.UNION,
          SqlKind.INTERSECT,
          SqlKind.EXCEPT,
          SqlKind.TABLESAMPLE,
          SqlKind.MATCH_RECOGNIZE,
          SqlKind.PIVOT,
          SqlKind.UNPIVOT,
          SqlKind.SNAPSHOT,
          SqlKind.TABLE_REF,
          SqlKind.EXTEND,
          SqlKind.LAMBDA);

  /** These take any number of operands, and are known by each pair of neighbours. */
  private static final Set<String> CHAINS =
      Set.of("COALESCE", "GREATEST", "LEAST", "CONCAT", "CONCAT_WS");

  /** None if it only passes an opaque field on. */
  List<String> forms() {
    List<String> all = all();
    if (all.stream().noneMatch(form -> form.matches(".*\\b" + Kinds.OPAQUE + "\\b.*"))) {
      return all;
    }
    if (call.isA(WHOLE_VALUES)
        || call.getOperator().isAggregator()
        || all.contains("CAST(any AS ANY)")) {
      return List.of();
    }
    throw new IllegalArgumentException(
        call.getOperator().getName()
            + " cannot look inside an input's array, map, bytes or union. A query can copy one, and a model can read it");
  }

  private List<String> all() {
    String name = call.getOperator().getName().toUpperCase(Locale.ROOT);
    List<SqlNode> operands = call.getOperandList().stream().filter(Objects::nonNull).toList();
    if (call.getOperator() instanceof SqlWindowTableFunction) {
      int lengths = name.equals("TUMBLE") ? 1 : 2;
      return List.of(operands.size() > 2 + lengths ? name + " WITH AN OFFSET" : name);
    }
    if (call.isA(CLAUSES) || call.getOperator().equals(TemporalJoins.MARK)) {
      return List.of(name);
    }
    if (call.getKind() == SqlKind.SCALAR_QUERY) {
      return List.of("(SELECT)");
    }
    if (call instanceof SqlCase choice) {
      List<SqlNode> results = new ArrayList<>(choice.getThenOperands());
      results.add(Objects.requireNonNull(choice.getElseOperand()));
      return pairs("CASE WHEN boolean THEN %s ELSE %s END", results);
    }
    if (operands.size() == 2 && operands.get(1).isA(SqlKind.QUERY)) {
      return List.of(name + " (SELECT)");
    }
    if (operands.size() == 2 && operands.get(1) instanceof SqlNodeList items) {
      String left = kinds.apply(operands.get(0));
      return items.stream()
          .map(item -> "%s %s (%s)".formatted(left, name, kinds.apply(item)))
          .toList();
    }
    return CHAINS.contains(name) && operands.size() > 1
        ? pairs(name + "(%s, %s)", operands)
        : List.of(withKinds());
  }

  private List<String> pairs(String form, List<SqlNode> operands) {
    return IntStream.range(1, operands.size())
        .mapToObj(
            next ->
                form.formatted(
                    kinds.apply(operands.get(next - 1)), kinds.apply(operands.get(next))))
        .toList();
  }

  /** The call as SQL, with each operand's kind in its place. */
  private String withKinds() {
    if (call.getOperandList().size() == 2 && call.operand(1) instanceof SqlDataTypeSpec) {
      return "%s(%s AS %s)"
          .formatted(
              call.getOperator().getName(),
              kinds.apply(call.operand(0)),
              kinds.apply(call).toUpperCase(Locale.ROOT));
    }
    Stream<@Nullable SqlNode> operands =
        call.getOperandList().stream()
            .map(
                operand ->
                    operand == null || isKeyword(operand)
                        ? operand
                        : new SqlIdentifier(kinds.apply(operand), SqlParserPos.ZERO));
    return call.getOperator()
        .createCall(
            call.getFunctionQuantifier(), SqlParserPos.ZERO, operands.toArray(SqlNode[]::new))
        .toSqlString(
            style ->
                style
                    .withDialect(CalciteSqlDialect.DEFAULT)
                    .withQuoteAllIdentifiers(false)
                    .withAlwaysUseParentheses(false))
        .getSql()
        .replace(" ASYMMETRIC", "");
  }

  private static boolean isKeyword(SqlNode operand) {
    return operand instanceof SqlIntervalQualifier
        || (operand instanceof SqlIdentifier name && name.isStar())
        || (operand instanceof SqlLiteral word && word.getTypeName() == SqlTypeName.SYMBOL);
  }
}
