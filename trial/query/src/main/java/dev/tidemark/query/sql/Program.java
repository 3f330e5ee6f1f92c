package dev.tidemark.query.sql;

import com.google.common.base.Throwables;
import dev.tidemark.query.run.Formula;
import dev.tidemark.query.run.Plan;
import dev.tidemark.query.run.Shelf;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql2rel.RelDecorrelator;
import org.jspecify.annotations.Nullable;

/** A plan of the {@link Dialect}, compiled so that it computes what Flink would. */
public final class Program {
  private static final class FirstRow extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final List<RelDataTypeField> columns;
  private final Plan rows;

  public Program(RelNode plan) {
    columns = plan.getRowType().getFieldList();
    columns.forEach(column -> refuseARow(column.getName(), column.getType()));
    RelNode flat = decorrelated(mended(withoutSubqueries(plan)));
    rows = new Plan(rewritten(flat, CoreRules.FILTER_INTO_JOIN, CoreRules.JOIN_CONDITION_PUSH));
  }

  /** A plan whose subqueries are joins, and whose joins have their conditions. */
  public static RelNode flat(RelNode plan) {
    return rewritten(decorrelated(withoutSubqueries(plan)), CoreRules.FILTER_INTO_JOIN);
  }

  /** Of an expression with one column. */
  public static Formula formulaOf(RexNode expression, RelDataType column, RexBuilder rex) {
    RelDataType row = rex.getTypeFactory().createStructType(List.of(column), List.of("value"));
    return Formula.compiled(expression.accept(new Expressions(rex)), row, rex);
  }

  /** One that reads no column that its rows do not depend on, for {@link #hasARow}. */
  public static Program withoutColumns(RelNode plan) {
    RexNode any = plan.getCluster().getRexBuilder().makeLiteral(true);
    return new Program(
        LogicalProject.create(plan, List.of(), List.of(any), List.of("any"), Set.of()));
  }

  public Plan plan() {
    return rows;
  }

  /** It stops at the first. */
  public boolean hasARow(Shelf shelf) {
    try {
      rows.forEach(
          shelf,
          row -> {
            throw new FirstRow();
          });
      return false;
    } catch (FirstRow found) {
      return true;
    }
  }

  /** Only the sink knows the names of its fields. */
  private static void refuseARow(String column, @Nullable RelDataType type) {
    if (type == null) {
      return;
    }
    if (type.isStruct()) {
      throw new IllegalArgumentException(
          "its column %s has a ROW. Give each field a column of its own, as in x AS `%<s.x`"
              .formatted(column));
    }
    refuseARow(column, type.getComponentType());
    refuseARow(column, type.getValueType());
  }

  /** They become joins, so that no expression is hidden from the mending. */
  static RelNode withoutSubqueries(RelNode plan) {
    return rewritten(
        plan,
        CoreRules.FILTER_SUB_QUERY_TO_CORRELATE,
        CoreRules.PROJECT_SUB_QUERY_TO_CORRELATE,
        CoreRules.JOIN_SUB_QUERY_TO_CORRELATE);
  }

  static RelNode decorrelated(RelNode plan) {
    return RelDecorrelator.decorrelateQuery(
        plan, RelFactories.LOGICAL_BUILDER.create(plan.getCluster(), null));
  }

  private static RelNode rewritten(RelNode plan, RelOptRule... rules) {
    HepPlanner planner =
        new HepPlanner(HepProgram.builder().addRuleCollection(List.of(rules)).build());
    planner.setRoot(plan);
    return planner.findBestExp();
  }

  private static RelNode mended(RelNode plan) {
    RexBuilder rex = plan.getCluster().getRexBuilder();
    List<RelNode> inputs = plan.getInputs().stream().map(Program::mended).toList();
    RelNode step = inputs.isEmpty() ? plan : plan.copy(plan.getTraitSet(), inputs);
    if (step instanceof SetOp) {
      return step.copy(
          step.getTraitSet(),
          inputs.stream().map(input -> cast(input, step.getRowType())).toList());
    }
    return step instanceof Aggregate totals
        ? new Totals(new Calls(rex)).mend(totals)
        : FloatConditions.simplifiedIn(step).accept(new Expressions(rex));
  }

  private static RelNode cast(RelNode rows, RelDataType type) {
    Calls calls = new Calls(rows.getCluster().getRexBuilder());
    List<RexNode> values = new ArrayList<>();
    for (RelDataTypeField column : type.getFieldList()) {
      RexNode own = calls.rex().makeInputRef(rows, column.getIndex());
      values.add(
          SqlTypeUtil.equalSansNullability(own.getType(), column.getType())
              ? own
              : calls.cast(column.getType(), own));
    }
    return LogicalProject.create(rows, List.of(), values, type.getFieldNames(), Set.of());
  }

  /**
   * Gives each row. A date or a time is one of {@code java.time}, with no zone. It throws if the
   * query fails on its tables' rows, as by dividing by zero.
   */
  public void run(Shelf shelf, Consumer<List<@Nullable Object>> out) {
    int[] converted =
        columns.stream()
            .filter(column -> isHeldOtherwise(column.getType()))
            .mapToInt(RelDataTypeField::getIndex)
            .toArray();
    rows.forEach(
        shelf,
        held -> {
          @Nullable Object[] row = Arrays.copyOf(held, columns.size());
          for (int column : converted) {
            row[column] = value(held[column], columns.get(column).getType());
          }
          out.accept(Arrays.asList(row));
        });
  }

  private static boolean isHeldOtherwise(RelDataType type) {
    return type.getComponentType() != null
        || type.getKeyType() != null
        || SqlTypeName.DATETIME_TYPES.contains(type.getSqlTypeName());
  }

  private static @Nullable Object value(@Nullable Object held, RelDataType declared) {
    RelDataType item = declared.getComponentType();
    if (item != null && held instanceof List<?> items) {
      return items.stream().<@Nullable Object>map(each -> value(each, item)).toList();
    }
    RelDataType key = declared.getKeyType();
    RelDataType mapped = declared.getValueType();
    if (key != null && mapped != null && held instanceof Map<?, ?> entries) {
      Map<@Nullable Object, @Nullable Object> all = new HashMap<>();
      entries.forEach((name, each) -> all.put(value(name, key), value(each, mapped)));
      return all;
    }
    SqlTypeName type = declared.getSqlTypeName();
    if (held == null || !SqlTypeName.DATETIME_TYPES.contains(type)) {
      return held;
    }
    long number = ((Number) held).longValue();
    if (type == SqlTypeName.DATE) {
      return LocalDate.ofEpochDay(number);
    }
    LocalDateTime time = LocalDateTime.ofInstant(Instant.ofEpochMilli(number), ZoneOffset.UTC);
    return type == SqlTypeName.TIME ? time.toLocalTime() : time;
  }

  /** The cause of a failure, without the plan or the generated code that Calcite wraps it in. */
  public static String reason(Throwable thrown) {
    return Throwables.getCausalChain(thrown).stream()
        .flatMap(
            each ->
                Stream.concat(
                    Stream.of(each),
                    Arrays.stream(each.getSuppressed()).map(Throwables::getRootCause)))
        .map(each -> Objects.requireNonNullElse(each.getMessage(), each.toString()))
        .map(message -> message.replaceAll("^([\\w.]+(Exception|Error): )+", ""))
        .filter(
            message ->
                !message.matches(
                    "(?s)(Error while|Unable to implement|java.lang.ExceptionInInit).*"))
        .flatMap(String::lines)
        .findFirst()
        .orElse(Throwables.getRootCause(thrown).toString());
  }
}
