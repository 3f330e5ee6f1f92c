package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSessionTableFunction;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.SqlWindowTableFunction;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.dialect.CalciteSqlDialect;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;

/** Spells each {@link Form} that a validated query uses. */
final class UsedForms {
  /** Syntax that computes nothing. */
  private static final Set<SqlKind> PUNCTUATION =
      Set.of(
          SqlKind.AS,
          SqlKind.WITH,
          SqlKind.COLLECTION_TABLE,
          SqlKind.EXPLICIT_TABLE,
          SqlKind.SET_SEMANTICS_TABLE,
          SqlKind.DESCRIPTOR,
          SqlKind.ARGUMENT_ASSIGNMENT,
          SqlKind.DEFAULT,
          SqlKind.CAST_NOT_NULL,
          SqlKind.LITERAL_CHAIN);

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
          SqlKind.MAP_VALUE_CONSTRUCTOR);

  /** These take any number of operands, and are known by each pair of neighbours. */
  private static final Set<String> CHAINS = Set.of("COALESCE", "GREATEST", "LEAST", "CONCAT");

  private final SqlValidator validator;
  private final Set<String> forms = new LinkedHashSet<>();
  private SqlValidatorScope scope;

  private UsedForms(SqlValidator validator) {
    this.validator = validator;
    scope = validator.getEmptyScope();
  }

  /**
   * @throws IllegalArgumentException for what can be refused with better advice than its name
   */
  static Set<String> of(SqlNode query, SqlValidator validator) {
    UsedForms used = new UsedForms(validator);
    used.visit(query);
    return used.forms;
  }

  private void visit(@Nullable SqlNode node) {
    if (node instanceof SqlNodeList list) {
      list.forEach(this::visit);
    } else if (node instanceof SqlIdentifier name) {
      visit(validator.makeNullaryCall(name));
    } else if (node instanceof SqlSelect select) {
      clausesOf(select);
    } else if (node instanceof SqlCall call) {
      refuseWithAdvice(call.getOperator());
      List<@Nullable SqlNode> parts = new ArrayList<>(call.getOperandList());
      if (call.getKind() == SqlKind.OVER && parts.get(0) instanceof SqlCall total) {
        function(total, " OVER W");
        parts.set(0, SqlNodeList.of(SqlParserPos.ZERO, total.getOperandList()));
      } else if (call instanceof SqlWindow window) {
        frameOf(window);
        parts = List.of(window.getPartitionList(), window.getOrderList());
      } else if (call instanceof SqlJoin join) {
        JoinType type = join.getJoinType() == JoinType.COMMA ? JoinType.CROSS : join.getJoinType();
        forms.add(type.name().replace('_', ' ') + " JOIN");
        addIf(join.isNatural(), "NATURAL");
        addIf(join.getConditionType() == JoinConditionType.USING, "USING");
      } else if (call instanceof SqlWithItem item) {
        addIf(item.recursive.booleanValue(), "WITH RECURSIVE");
      } else if (!call.isA(PUNCTUATION)) {
        function(call, "");
      }
      parts.forEach(this::visit);
    }
  }

  private static void refuseWithAdvice(SqlOperator function) {
    if (function.isDynamicFunction() || !function.isDeterministic()) {
      throw new IllegalArgumentException(
          function.getName()
              + " does not follow from the events. Leave that column out, and mark its field 'ignored'");
    }
    if (function instanceof SqlSessionTableFunction) {
      throw new IllegalArgumentException(
          "Calcite's SESSION does not give Flink's sessions. Use 'window' with 'session', or LAG and a running SUM");
    }
  }

  private void clausesOf(SqlSelect select) {
    addIf(select.isDistinct(), "SELECT DISTINCT");
    addIf(select.getGroup() != null, "GROUP BY");
    addIf(select.getHaving() != null, "HAVING");
    addIf(select.getQualify() != null, "QUALIFY");
    addIf(select.hasOrderBy(), "ORDER BY");
    addIf(select.getFetch() != null, "LIMIT");
    addIf(select.getOffset() != null, "OFFSET");
    SqlValidatorScope outer = scope;
    scope = validator.getSelectScope(select);
    select.getOperandList().forEach(this::visit);
    scope = outer;
  }

  private void frameOf(SqlWindow window) {
    addIf(!SqlWindow.isExcludeNoOthers(window.getExclude()), "EXCLUDE");
    if (window.getLowerBound() != null) {
      forms.add(
          "%s BETWEEN %s AND %s"
              .formatted(
                  window.isRows() ? "ROWS" : "RANGE",
                  bound(window.getLowerBound()),
                  bound(window.getUpperBound())));
    }
  }

  private String bound(@Nullable SqlNode bound) {
    if (bound instanceof SqlCall offset) {
      return "N " + offset.getOperator().getName();
    }
    return bound == null ? "CURRENT ROW" : bound.toString();
  }

  private void function(SqlCall call, String suffix) {
    String name = call.getOperator().getName().toUpperCase(Locale.ROOT);
    List<SqlNode> operands = call.getOperandList().stream().filter(Objects::nonNull).toList();
    if (call.getOperator() instanceof SqlWindowTableFunction) {
      int lengths = name.equals("HOP") ? 2 : 1;
      forms.add(name + (operands.size() > 2 + lengths ? " WITH AN OFFSET" : ""));
    } else if (call.isA(CLAUSES)
        || call.getKind() == SqlKind.SCALAR_QUERY
        || call.getKind() == SqlKind.EXISTS
        || call.isA(SqlKind.SET_QUERY)) {
      forms.add((call.getKind() == SqlKind.SCALAR_QUERY ? "(SELECT)" : name) + suffix);
    } else if (call.getKind() == SqlKind.TABLESAMPLE || call.isA(RELATIONS)) {
      forms.add(name);
    } else if (call instanceof SqlCase choice) {
      List<SqlNode> results = new ArrayList<>(choice.getThenOperands());
      results.add(Objects.requireNonNull(choice.getElseOperand()));
      pairs("CASE WHEN boolean THEN %s ELSE %s END", results, call);
    } else if (operands.size() == 2 && operands.get(1).isA(SqlKind.QUERY)) {
      forms.add(name + " (SELECT)");
    } else if (operands.size() == 2 && operands.get(1) instanceof SqlNodeList items) {
      items.forEach(
          item -> add(kind(operands.get(0)) + " " + name + " (" + kind(item) + ")", call));
    } else if (CHAINS.contains(name) && operands.size() > 1) {
      pairs(name + "(%s, %s)", operands, call);
    } else if (name.equals("CONCAT_WS") && operands.size() > 1) {
      pairs(name + "(%s, %s)", operands, call);
    } else {
      add(spelled(call) + suffix, call);
    }
  }

  private static final Set<SqlKind> RELATIONS =
      Set.of(
          SqlKind.MATCH_RECOGNIZE,
          SqlKind.PIVOT,
          SqlKind.UNPIVOT,
          SqlKind.SNAPSHOT,
          SqlKind.TABLE_REF,
          SqlKind.EXTEND,
          SqlKind.LAMBDA);

  private void pairs(String form, List<SqlNode> operands, SqlCall call) {
    for (int next = 1; next < operands.size(); next++) {
      add(form.formatted(kind(operands.get(next - 1)), kind(operands.get(next))), call);
    }
  }

  private void add(String form, SqlCall call) {
    if (!form.matches(".*\\b" + Kinds.OPAQUE + "\\b.*")) {
      forms.add(form);
    } else if (!call.isA(WHOLE_VALUES)
        && !call.getOperator().isAggregator()
        && !form.equals("CAST(any AS ANY)")) {
      throw new IllegalArgumentException(
          call.getOperator().getName()
              + " cannot look inside an input's array, map, bytes or union. A query can copy one, and a model can read it");
    }
  }

  private void addIf(boolean used, String form) {
    if (used) {
      forms.add(form);
    }
  }

  /** The call as SQL, with each operand's kind in its place. */
  private String spelled(SqlCall call) {
    if (call.getOperandList().size() == 2 && call.operand(1) instanceof SqlDataTypeSpec) {
      return "%s(%s AS %s)"
          .formatted(
              call.getOperator().getName(),
              kind(call.operand(0)),
              kind(call).toUpperCase(Locale.ROOT));
    }
    Stream<@Nullable SqlNode> kinds =
        call.getOperandList().stream()
            .map(
                operand ->
                    operand == null || isKeyword(operand)
                        ? operand
                        : new SqlIdentifier(kind(operand), SqlParserPos.ZERO));
    return call.getOperator()
        .createCall(call.getFunctionQuantifier(), SqlParserPos.ZERO, kinds.toArray(SqlNode[]::new))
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

  private String kind(SqlNode value) {
    RelDataType known = validator.getValidatedNodeTypeIfKnown(value);
    RelDataType type = known == null ? validator.deriveType(scope, value) : known;
    return Kinds.of(
        value.isA(SqlKind.QUERY) && type.isStruct() ? type.getFieldList().get(0).getType() : type);
  }
}
