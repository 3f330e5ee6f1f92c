package dev.tidemark.query.conditions;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSyntax;

/** Spells a plan's expression about as its query does. */
public final class Spelled {
  private static final Pattern COLUMN = Pattern.compile("\\$(\\d+)");

  private Spelled() {}

  public static String in(RelNode step, RexNode expression) {
    return named(
        spell(expression),
        step.getInputs().stream()
            .flatMap(input -> input.getRowType().getFieldNames().stream())
            .toList());
  }

  private static String spell(RexNode node) {
    if (node instanceof RexSubQuery) {
      return "(SELECT ...)";
    }
    if (!(node instanceof RexCall call)) {
      return node.toString().replaceFirst(":[A-Z]+.*", "");
    }
    String name = call.getOperator().getName();
    var operands = call.getOperands().stream().map(Spelled::spell);
    return call.isA(SqlKind.CAST)
        ? spell(call.getOperands().get(0))
        : call.getOperator().getSyntax() == SqlSyntax.BINARY
            ? operands.collect(Collectors.joining(" " + name + " "))
            : operands.collect(Collectors.joining(", ", name + "(", ")"));
  }

  private static String named(String text, List<String> columns) {
    return COLUMN
        .matcher(text)
        .replaceAll(
            column -> {
              int place = Integer.parseInt(column.group(1));
              return Matcher.quoteReplacement(
                  place < columns.size() ? columns.get(place) : column.group());
            });
  }
}
