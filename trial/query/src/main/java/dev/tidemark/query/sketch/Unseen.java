package dev.tidemark.query.sketch;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Keeps track of the comparisons and roundings of numbers that a sketch has not drawn. */
final class Unseen {
  private static final Pattern COLUMN = Pattern.compile("\\$(\\d+)");

  private record Place(int step, RexNode expression) {}

  private final Set<Place> drawn = new HashSet<>();

  void draw(RelNode step, RexNode expression) {
    drawn.add(new Place(step.getId(), expression));
  }

  /** The outermost ones of an expression. */
  List<RexCall> in(RelNode step, RexNode expression) {
    if (!(expression instanceof RexCall call)
        || drawn.contains(new Place(step.getId(), call))
        || FormulaText.guardsASum(call)
        || (step instanceof Join && call.isA(SqlKind.EQUALS))) {
      return List.of();
    }
    return hasABoundary(call)
        ? List.of(call)
        : call.getOperands().stream().flatMap(operand -> in(step, operand).stream()).toList();
  }

  /** Those of a whole plan, about as the query spells them. */
  List<String> in(RelNode step) {
    List<String> found = new ArrayList<>();
    step.getInputs().forEach(input -> found.addAll(in(input)));
    List<String> columns =
        step.getInputs().stream()
            .flatMap(input -> input.getRowType().getFieldNames().stream())
            .toList();
    step.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            in(step, call).forEach(each -> found.add(named(spell(each), columns)));
            call.accept(
                new RexShuttle() {
                  @Override
                  public RexNode visitSubQuery(RexSubQuery inner) {
                    found.addAll(in(inner.rel));
                    return inner;
                  }
                });
            return call;
          }

          @Override
          public RexNode visitSubQuery(RexSubQuery inner) {
            visitCall(inner);
            return inner;
          }
        });
    return found.stream().distinct().toList();
  }

  private static boolean hasABoundary(RexCall call) {
    if (call instanceof RexSubQuery
        || call.getOperands().isEmpty()
        || !SqlTypeUtil.isNumeric(call.getOperands().get(0).getType())) {
      return false;
    }
    return call.isA(SqlKind.COMPARISON)
        || call.isA(SqlKind.SEARCH)
        || List.of("ROUND", "TRUNCATE", "FLOOR", "CEIL").contains(call.getOperator().getName());
  }

  private static String spell(RexNode node) {
    if (node instanceof RexSubQuery) {
      return "(SELECT ...)";
    }
    if (!(node instanceof RexCall call)) {
      return node.toString().replaceFirst(":[A-Z]+.*", "");
    }
    String name = call.getOperator().getName();
    var operands = call.getOperands().stream().map(Unseen::spell);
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
