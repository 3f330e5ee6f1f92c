package dev.tidemark.query.sql;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * Every version of each key of a versioned table or view.
 *
 * @param rows the table's columns, then the version's time, and whether the key then has a row
 * @param key for each part of the primary key, the columns that hold it
 */
record Versions(RelNode rows, List<ImmutableBitSet> key) {
  static Versions of(RelNode table) {
    RexBuilder rex = table.getCluster().getRexBuilder();
    if (table instanceof TableScan scan) {
      return ofChangelog(scan, rex);
    } else if (table instanceof Project project && !project.containsOver()) {
      return of(project.getInput()).with(project.getProjects(), rex.makeLiteral(true), project);
    } else if (table instanceof Filter filter) {
      Versions all = ofLatestRows(filter, rex).orElseGet(() -> of(filter.getInput()));
      return all.with(rex.identityProjects(filter.getRowType()), filter.getCondition(), filter);
    }
    throw refusal();
  }

  private static Versions ofChangelog(TableScan scan, RexBuilder rex) {
    Changes table = scan.getTable().unwrap(Changes.class);
    if (table == null || table.primaryKey().isEmpty()) {
      throw refusal();
    }
    RelBuilder changes =
        RelFactories.LOGICAL_BUILDER.create(scan.getCluster(), scan.getTable().getRelOptSchema());
    changes.scan(scan.getTable().getQualifiedName().get(0) + Changes.SUFFIX);
    return of(
        changes.peek(),
        changes.fields(scan.getRowType().getFieldNames()),
        changes.field(table.timeColumn()),
        rex.makeCall(SqlStdOperatorTable.NOT, changes.field(Changes.IS_DELETE)),
        changes.fields(table.primaryKey()).stream().map(List::of).toList(),
        scan);
  }

  /** A view of each key's row with {@code ROW_NUMBER() OVER (... ORDER BY time DESC) = 1}. */
  private static Optional<Versions> ofLatestRows(Filter filter, RexBuilder rex) {
    for (RexNode term : RelOptUtil.conjunctions(filter.getCondition())) {
      if (filter.getInput() instanceof Project project
          && term instanceof RexCall call
          && call.isA(List.of(SqlKind.EQUALS, SqlKind.LESS_THAN_OR_EQUAL))
          && RexUtil.removeCast(call.getOperands().get(1)) instanceof RexLiteral first
          && first.getValue() instanceof BigDecimal number
          && number.compareTo(BigDecimal.ONE) == 0
          && call.getOperands().get(0) instanceof RexInputRef column
          && project.getProjects().get(column.getIndex()) instanceof RexOver over
          && over.isA(SqlKind.ROW_NUMBER)
          && over.getWindow().orderKeys.size() == 1) {
        RexFieldCollation order = over.getWindow().orderKeys.get(0);
        List<RexNode> columns = new ArrayList<>(project.getProjects());
        columns.set(column.getIndex(), rex.makeLiteral(1, over.getType()));
        if (order.getDirection().isDescending()
            && SqlTypeUtil.isTimestamp(order.left.getType())
            && !RexOver.containsOver(columns, null)) {
          return Optional.of(
              of(
                  project.getInput(),
                  columns,
                  order.left,
                  rex.makeLiteral(true),
                  over.getWindow().partitionKeys.stream().map(List::of).toList(),
                  project));
        }
      }
    }
    return Optional.empty();
  }

  private Versions with(List<? extends RexNode> columns, RexNode condition, RelNode named) {
    RexBuilder rex = rows.getCluster().getRexBuilder();
    List<RexNode> own = List.copyOf(rex.identityProjects(rows.getRowType()));
    return of(
        rows,
        RexUtil.fixUp(rex, List.copyOf(columns), RexUtil.types(own)),
        own.get(own.size() - 2),
        rex.makeCall(
            SqlStdOperatorTable.AND,
            own.get(own.size() - 1),
            RexUtil.fixUp(rex, List.of(condition), RexUtil.types(own)).get(0)),
        key.stream().map(part -> part.asList().stream().map(own::get).toList()).toList(),
        named);
  }

  private static Versions of(
      RelNode input,
      List<RexNode> columns,
      RexNode time,
      RexNode present,
      List<List<RexNode>> key,
      RelNode named) {
    List<RexNode> all = new ArrayList<>(columns);
    all.addAll(List.of(time, present));
    List<String> names = new ArrayList<>(named.getRowType().getFieldNames());
    names.addAll(List.of("version time", "version exists"));
    return new Versions(
        LogicalProject.create(input, List.of(), all, names, Set.of()),
        key.stream()
            .map(
                part ->
                    ImmutableBitSet.of(
                        IntStream.range(0, columns.size())
                            .filter(place -> part.contains(RexUtil.removeCast(columns.get(place))))
                            .toArray()))
            .toList());
  }

  private static IllegalArgumentException refusal() {
    return new IllegalArgumentException(
        "FOR SYSTEM_TIME AS OF needs a changelog, or a view of each key's latest row. For other events, write ASOF JOIN");
  }
}
