package dev.tidemark.query.sql;

import com.google.common.base.Throwables;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.calcite.jdbc.Driver;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.logical.LogicalAsofJoin;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.tools.RelRunners;
import org.jspecify.annotations.Nullable;

/** A plan of the {@link Dialect}, compiled so that it computes what Flink would. */
public final class Program implements AutoCloseable {
  private static final Driver DRIVER = new Driver();

  private final List<RelDataTypeField> columns;
  private final PreparedStatement statement;

  public Program(RelNode plan) throws SQLException {
    columns = plan.getRowType().getFieldList();
    // Calcite looks itself up there, and a trial whose job used JDBC leaves it empty.
    DriverManager.registerDriver(DRIVER);
    statement = RelRunners.run(mended(withoutSubqueries(plan)));
  }

  /** They become joins, so that no expression is hidden from the mending. */
  static RelNode withoutSubqueries(RelNode plan) {
    HepPlanner planner =
        new HepPlanner(
            HepProgram.builder()
                .addRuleCollection(
                    List.of(
                        CoreRules.FILTER_SUB_QUERY_TO_CORRELATE,
                        CoreRules.PROJECT_SUB_QUERY_TO_CORRELATE,
                        CoreRules.JOIN_SUB_QUERY_TO_CORRELATE))
                .build());
    planner.setRoot(plan);
    return planner.findBestExp();
  }

  private static RelNode mended(RelNode plan) {
    RexBuilder rex = plan.getCluster().getRexBuilder();
    List<RelNode> inputs = plan.getInputs().stream().map(Program::mended).toList();
    RelNode step = inputs.isEmpty() ? plan : plan.copy(plan.getTraitSet(), inputs);
    if (step instanceof LogicalAsofJoin join) {
      return AsOfJoins.mend(join);
    }
    return step instanceof Aggregate totals
        ? new Totals(new Calls(rex)).mend(totals)
        : Hops.mend(step.accept(new Expressions(rex)));
  }

  /**
   * Gives each row. A date or a time is one of {@code java.time}, with no zone.
   *
   * @throws SQLException if the query fails on its tables' rows, as by dividing by zero
   */
  public void run(Consumer<List<@Nullable Object>> rows) throws SQLException {
    try (ResultSet result = statement.executeQuery()) {
      while (result.next()) {
        List<@Nullable Object> row = new ArrayList<>();
        for (RelDataTypeField column : columns) {
          row.add(value(result, column.getIndex() + 1, column.getType().getSqlTypeName()));
        }
        rows.accept(row);
      }
    } catch (SQLException | RuntimeException | LinkageError e) {
      // A constant is computed when its class is loaded.
      throw new SQLException(reason(e), e);
    }
  }

  private static @Nullable Object value(ResultSet result, int place, SqlTypeName type)
      throws SQLException {
    if (!SqlTypeName.DATETIME_TYPES.contains(type)) {
      return result.getObject(place);
    }
    long number = result.getLong(place);
    if (result.wasNull()) {
      return null;
    }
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

  @Override
  public void close() throws SQLException {
    statement.close();
  }
}
