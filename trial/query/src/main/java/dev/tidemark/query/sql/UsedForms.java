package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;

/** Finds each {@link Form} that a validated query uses. */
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
      } else if (!call.isA(PUNCTUATION) && !(call.getOperator() instanceof JobFunction)) {
        function(call, "");
        refuseFoldedFloats(call);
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
  }

  /** Flink's planner computes such a call itself, and not in 32 bits as its operators would. */
  private void refuseFoldedFloats(SqlCall call) {
    if (call.isA(SqlKind.BINARY_ARITHMETIC)
        && isConstant(call)
        && call.getOperandList().stream()
            .anyMatch(each -> each instanceof SqlCall && kind(each).equals("float"))) {
      throw new IllegalArgumentException(
          "%s computes with a FLOAT and constants alone, where Flink's digits vary. Write its result"
              .formatted(call.getOperator().getName()));
    }
  }

  private static boolean isConstant(@Nullable SqlNode node) {
    if (node instanceof SqlCase choice && isConstant(choice.getWhenOperands().get(0))) {
      // A planner may know which branch is taken, as for a COALESCE that begins with a constant.
      return isConstant(choice.getThenOperands().get(0));
    }
    return node instanceof SqlCall call
        ? !call.isA(SqlKind.QUERY) && call.getOperandList().stream().allMatch(UsedForms::isConstant)
        : node instanceof SqlLiteral || node instanceof SqlDataTypeSpec;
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
    new Spelling(call, this::kind).forms().forEach(form -> forms.add(form + suffix));
  }

  private void addIf(boolean used, String form) {
    if (used) {
      forms.add(form);
    }
  }

  private String kind(SqlNode value) {
    RelDataType known = validator.getValidatedNodeTypeIfKnown(value);
    RelDataType type = known == null ? validator.deriveType(scope, value) : known;
    return Kinds.of(
        value.isA(SqlKind.QUERY) && type.isStruct() ? type.getFieldList().get(0).getType() : type);
  }
}
