package dev.tidemark.query.conditions;

import dev.tidemark.query.sql.JobFunction;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Takes a plan and its expressions apart. */
final class Terms {
  private static final List<SqlKind> CONNECTIVES =
      List.of(
          SqlKind.AND,
          SqlKind.OR,
          SqlKind.NOT,
          SqlKind.CASE,
          SqlKind.CAST,
          SqlKind.COALESCE,
          SqlKind.IF,
          SqlKind.IS_NULL,
          SqlKind.IS_NOT_NULL,
          SqlKind.IS_TRUE,
          SqlKind.IS_NOT_TRUE,
          SqlKind.IS_FALSE,
          SqlKind.IS_NOT_FALSE);

  private Terms() {}

  /** A step and all before it, the earliest first, but for those that run once for each row. */
  static Stream<RelNode> stepsOf(RelNode step) {
    List<RelNode> inputs = step instanceof Correlate ? List.of(step.getInput(0)) : step.getInputs();
    return Stream.concat(inputs.stream().flatMap(Terms::stepsOf), Stream.of(step));
  }

  static Stream<RexNode> expressionsOf(RelNode step) {
    if (step instanceof Project project) {
      return project.getProjects().stream();
    }
    return Stream.ofNullable(
        step instanceof Filter filter
            ? filter.getCondition()
            : step instanceof Join join ? join.getCondition() : null);
  }

  static Stream<RexNode> partsOf(RexNode node) {
    return node instanceof RexCall call
        ? Stream.concat(Stream.of(node), call.getOperands().stream().flatMap(Terms::partsOf))
        : Stream.of(node);
  }

  /** The conditions in it that hold no other. */
  static Stream<RexCall> testsIn(RexNode expression) {
    return partsOf(expression)
        .filter(Terms::isATest)
        .filter(
            test ->
                partsOf(test).skip(1).noneMatch(part -> isATest(part) || part instanceof RexOver))
        .map(RexCall.class::cast);
  }

  private static boolean isATest(RexNode node) {
    return node instanceof RexCall
        && !(node instanceof RexOver)
        && SqlTypeUtil.isBoolean(node.getType())
        && !node.isA(CONNECTIVES);
  }

  static List<RexInputRef> columnsOf(RexNode expression) {
    return partsOf(expression)
        .filter(RexInputRef.class::isInstance)
        .map(RexInputRef.class::cast)
        .distinct()
        .toList();
  }

  static boolean callsTheJob(RexNode expression) {
    return partsOf(expression)
        .anyMatch(
            part -> part instanceof RexCall call && call.getOperator() instanceof JobFunction);
  }

  static RexNode withColumnsAs(RexNode expression, RexNode value) {
    return expression.accept(
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            return value;
          }
        });
  }
}
