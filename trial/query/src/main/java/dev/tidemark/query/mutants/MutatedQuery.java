package dev.tidemark.query.mutants;

import dev.tidemark.query.sql.Dialect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDialect;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/**
 * A query with one mistake.
 *
 * @param right the part that has changed
 * @param spellings of the whole query, of which the first valid one counts. The second has the
 *     mistake wherever that part recurs, as a {@code GROUP BY} demands
 */
public record MutatedQuery(String right, String wrong, List<Supplier<String>> spellings) {
  private static final SqlDialect FLINK =
      new SqlDialect(SqlDialect.EMPTY_CONTEXT.withIdentifierQuoteString("`")) {
        @Override
        public void quoteStringLiteral(StringBuilder out, @Nullable String charset, String text) {
          out.append('\'').append(text.replace("'", "''")).append('\'');
        }
      };

  /** In the order of the query's text. */
  public static List<MutatedQuery> allOf(String sql) {
    SqlNode query = Dialect.parse(sql);
    List<MutatedQuery> all = new ArrayList<>();
    Map<String, Integer> forgettable = new LinkedHashMap<>();
    for (SqlNode node : nodesOf(query)) {
      Mistakes.of(node).forEach(wrong -> all.add(of(query, node, wrong)));
      for (SqlNode key : ascendingKeysOf(node)) {
        all.add(of(query, key, SqlStdOperatorTable.DESC.createCall(SqlParserPos.ZERO, key)));
      }
      if (Mistakes.withoutFunction(node) != null) {
        forgettable.merge(Mistakes.nameOf((SqlCall) node), 1, Integer::sum);
      }
    }
    // The two sides of a join may lose a function together, and then still agree on most rows.
    forgettable.values().removeIf(calls -> calls == 1);
    for (String name : forgettable.keySet()) {
      UnaryOperator<SqlNode> forgetting =
          node ->
              node instanceof SqlCall call && Mistakes.nameOf(call).equals(name)
                  ? Objects.requireNonNullElse(Mistakes.withoutFunction(call), node)
                  : node;
      all.add(new MutatedQuery("each " + name, "none", List.of(() -> spelled(query, forgetting))));
    }
    return all;
  }

  /** What decides a query's values in a language of its own, which no mutant changes. */
  public static List<String> partsWithoutMutantsIn(String sql) {
    return nodesOf(Dialect.parse(sql)).stream()
        .flatMap(
            node ->
                node instanceof SqlCall call
                        && Mistakes.nameOf(call).startsWith("REGEXP")
                        && call.operandCount() > 1
                    ? Stream.of("the regular expression " + plain(call.operand(1)))
                    : Stream.empty())
        .distinct()
        .toList();
  }

  /** The query with no mistake, spelled as its mutants are. */
  public static String respelled(String sql) {
    return textOf(Dialect.parse(sql));
  }

  @SuppressWarnings("ReferenceEquality") // Equal nodes in two places are two sites.
  private static MutatedQuery of(SqlNode query, SqlNode site, SqlNode wrong) {
    return new MutatedQuery(
        plain(site),
        plain(wrong),
        List.of(
            () -> spelled(query, node -> node == site ? wrong : node),
            () -> spelled(query, node -> node.equalsDeep(site, Litmus.IGNORE) ? wrong : node)));
  }

  private static List<SqlNode> ascendingKeysOf(SqlNode node) {
    List<SqlNode> keys =
        node instanceof SqlWindow window
            ? window.getOrderList()
            : node instanceof SqlOrderBy sorted && sorted.fetch != null
                ? sorted.orderList
                : List.of();
    return keys.stream()
        .filter(
            key -> !key.isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST)))
        .toList();
  }

  private static List<SqlNode> nodesOf(SqlNode query) {
    List<SqlNode> nodes = new ArrayList<>();
    query.accept(
        new SqlBasicVisitor<@Nullable Void>() {
          @Override
          public @Nullable Void visit(SqlCall call) {
            nodes.add(call);
            // The rows of a table are data, and no logic that a job could get wrong.
            return call.getKind() == SqlKind.VALUES ? null : super.visit(call);
          }

          @Override
          public @Nullable Void visit(SqlLiteral literal) {
            nodes.add(literal);
            return null;
          }
        });
    return nodes;
  }

  @SuppressWarnings("ReferenceEquality")
  private static String spelled(SqlNode query, UnaryOperator<SqlNode> edit) {
    SqlShuttle editor =
        new SqlShuttle() {
          @Override
          public @Nullable SqlNode visit(SqlCall call) {
            SqlNode other = edit.apply(call);
            return other == call ? super.visit(call) : other;
          }

          @Override
          public SqlNode visit(SqlLiteral literal) {
            return edit.apply(literal);
          }

          @Override
          public SqlNode visit(SqlIdentifier name) {
            return edit.apply(name);
          }
        };
    return textOf(Objects.requireNonNull(query.accept(editor)));
  }

  private static String textOf(SqlNode node) {
    return node.toSqlString(
            config ->
                config
                    .withDialect(FLINK)
                    .withAlwaysUseParentheses(false)
                    .withQuoteAllIdentifiers(true)
                    .withClauseStartsLine(false)
                    .withSelectListItemsOnSeparateLines(false)
                    .withIndentation(0))
        .getSql();
  }

  private static String plain(SqlNode node) {
    return textOf(node).replace("`", "").replaceAll("\\s+", " ");
  }
}
