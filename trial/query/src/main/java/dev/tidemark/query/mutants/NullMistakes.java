package dev.tidemark.query.mutants;

import static org.apache.calcite.sql.fun.SqlStdOperatorTable.CONCAT;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.EQUALS;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.NOT;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.NOT_EQUALS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.parser.SqlParserPos;

/** What a job could have in the place of a call if it did not think of nulls. */
final class NullMistakes {
  private static final SqlParserPos NOWHERE = SqlParserPos.ZERO;

  private NullMistakes() {}

  static List<SqlNode> of(SqlCall call) {
    List<SqlNode> operands = call.getOperandList();
    return switch (call.getKind()) {
      case IS_NULL, IS_UNKNOWN -> List.of(SqlLiteral.createBoolean(false, NOWHERE));
      case IS_NOT_NULL -> List.of(SqlLiteral.createBoolean(true, NOWHERE));
      case IS_TRUE, IS_NOT_FALSE, NULLS_FIRST, NULLS_LAST -> List.of(operands.get(0));
      case IS_FALSE, IS_NOT_TRUE -> List.of(NOT.createCall(NOWHERE, operands));
      case IS_DISTINCT_FROM -> List.of(NOT_EQUALS.createCall(NOWHERE, operands));
      case IS_NOT_DISTINCT_FROM -> List.of(EQUALS.createCall(NOWHERE, operands));
      case CASE -> withoutItsElse((SqlCase) call);
      default ->
          switch (Mistakes.nameOf(call)) {
            case "CONCAT_WS" -> operands.size() < 2 ? List.of() : List.of(joined(operands));
            case "COALESCE" -> shortened(call);
            default -> List.of();
          };
    };
  }

  /** Where the conditions leave no value out, only a null comes to the end. */
  private static List<SqlNode> withoutItsElse(SqlCase choice) {
    List<SqlNode> conditions = choice.getWhenOperands();
    List<SqlNode> results = choice.getThenOperands();
    int last = conditions.size() - 1;
    return last == 0
        ? List.of()
        : List.of(
            new SqlCase(
                NOWHERE,
                choice.getValueOperand(),
                new SqlNodeList(conditions.subList(0, last), NOWHERE),
                new SqlNodeList(results.subList(0, last), NOWHERE),
                results.get(last)));
  }

  private static SqlNode joined(List<SqlNode> separatorAndParts) {
    SqlNode separator = separatorAndParts.get(0);
    return separatorAndParts.stream()
        .skip(1)
        .reduce(
            (head, part) ->
                CONCAT.createCall(NOWHERE, CONCAT.createCall(NOWHERE, head, separator), part))
        .orElseThrow();
  }

  /** The first operand alone is among the functions that a job may leave out. */
  private static List<SqlNode> shortened(SqlCall call) {
    return IntStream.range(2, call.operandCount())
        .<SqlNode>mapToObj(
            kept ->
                call.getOperator()
                    .createCall(NOWHERE, new ArrayList<>(call.getOperandList().subList(0, kept))))
        .toList();
  }
}
