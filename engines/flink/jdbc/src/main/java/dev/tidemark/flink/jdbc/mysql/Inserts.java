package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.tables.Change;
import dev.tidemark.flink.jdbc.tables.Effect;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ExpressionList;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.statement.insert.ConflictActionType;
import net.sf.jsqlparser.statement.insert.Insert;
import net.sf.jsqlparser.statement.insert.InsertDuplicateAction;
import net.sf.jsqlparser.statement.select.Values;
import org.jspecify.annotations.Nullable;

/** An insert of one row of values or several, which may ignore or update a row that it meets. */
final class Inserts implements Write {
  private final List<Column> columns;
  private final List<Integer> places = new ArrayList<>();
  private final List<List<Term>> rows = new ArrayList<>();
  private final Map<Integer, Term> onDuplicate;
  private final boolean ignores;

  /** The place of the AUTO_INCREMENT column, or -1. */
  private final int id;

  Inserts(Insert insert, Scope scope) throws SQLException {
    if (!(insert.getSelect() instanceof Values values)) {
      throw Errors.refusal("an insert without VALUES: " + insert);
    }
    ignores = insert.isModifierIgnore();
    Alias alias = values.getAlias();
    requireKnown(insert, values);
    columns = scope.columns();
    id =
        IntStream.range(0, columns.size())
            .filter(i -> columns.get(i).generates)
            .findAny()
            .orElse(-1);
    if (insert.getColumns() == null) {
      IntStream.range(0, columns.size()).forEach(places::add);
    } else {
      for (net.sf.jsqlparser.schema.Column column : insert.getColumns()) {
        places.add(scope.placeOf(column));
      }
    }
    Errors.require(new HashSet<>(places).size() == places.size(), "a column twice in " + insert);
    Scope constants = scope.ofConstants();
    ExpressionList<?> given = values.getExpressions();
    for (Expression row : given instanceof ParenthesedExpressionList ? List.of(given) : given) {
      rows.add(row(row, constants));
    }
    String proposed = alias == null ? null : Parser.name(alias.getName());
    onDuplicate =
        insert.getDuplicateAction() == null
            ? Map.of()
            : Write.assignments(insert.getDuplicateUpdateSets(), scope.ofUpsert(proposed, places));
  }

  private void requireKnown(Insert insert, Values values) {
    Values bare = new Values(values.getExpressions());
    bare.setAlias(values.getAlias() == null ? null : new Alias(values.getAlias().getName()));
    Insert known =
        new Insert().withTable(insert.getTable()).withSelect(bare).withModifierIgnore(ignores);
    known.setColumns(insert.getColumns());
    if (insert.getDuplicateAction() != null && !ignores) {
      InsertDuplicateAction update = new InsertDuplicateAction(ConflictActionType.DO_UPDATE);
      known.setDuplicateAction(update.withUpdateSets(insert.getDuplicateUpdateSets()));
    }
    Write.requireOnly(known, insert);
  }

  private List<Term> row(Expression given, Scope constants) throws SQLException {
    if (!(given instanceof ParenthesedExpressionList<?> values) || values.isEmpty()) {
      throw Errors.refusal("the row " + given);
    }
    if (values.size() != places.size()) {
      throw Errors.valueCount();
    }
    List<Term> terms = new ArrayList<>();
    for (Expression value : values) {
      terms.add(constants.value(value));
    }
    return terms;
  }

  @Override
  public int run(Execution execution) throws SQLException {
    try {
      int count = 0;
      for (List<Term> values : rows) {
        count += insert(execution, propose(execution, values));
      }
      return count;
    } catch (SQLException e) {
      Errors.require(
          !ignores || e.getErrorCode() == Errors.LOCK_WAIT,
          "INSERT IGNORE of what MySQL would bend: " + e.getMessage());
      throw e;
    }
  }

  private @Nullable Object[] propose(Execution execution, List<Term> values) throws SQLException {
    @Nullable Object[] row = new Object[columns.size()];
    execution.frame.row = row;
    for (int place = 0; place < row.length; place++) {
      Term initial = columns.get(place).initial;
      if (initial != null && !places.contains(place)) {
        execution.assign(place, initial);
      }
    }
    for (int i = 0; i < values.size(); i++) {
      if (places.get(i) != id || values.get(i).in(execution.frame) != null) {
        execution.assign(places.get(i), values.get(i));
      }
    }
    for (int place = 0; place < row.length; place++) {
      Column column = columns.get(place);
      if (row[place] == null && !column.nullable && place != id) {
        Errors.require(
            column.members.isEmpty(), "an insert that leaves out the enum " + column.name);
        throw Errors.noDefault(column.name);
      }
    }
    execution.stored.check(execution.frame);
    if (id >= 0 && (!(row[id] instanceof BigDecimal given) || given.signum() == 0)) {
      int all = rows.size() * execution.ids.executions;
      Errors.require(all == 1 || !places.contains(id), "an id of 0 or NULL among several rows");
      execution.assign(id, Term.number(Long.toString(execution.ids.next(execution.stored, all))));
    }
    return row;
  }

  private int insert(Execution execution, @Nullable Object[] row) throws SQLException {
    StoredTable stored = execution.stored;
    Effect effect = execution.nextRow();
    effect.proposed().add(row);
    for (StoredTable.Entry entry : stored.entriesOf(row)) {
      @Nullable Object[] met = execution.meet(entry);
      if (met != null && !onDuplicate.isEmpty()) {
        Errors.require(
            !onDuplicate.containsKey(id)
                || execution.effects.size() * execution.ids.executions == 1
                || places.contains(id),
            "an update of the AUTO_INCREMENT column among several rows");
        execution.frame.proposed = row;
        return execution.update(effect, met, onDuplicate).isIdle() ? 1 : 2;
      }
      if (met != null && ignores) {
        return 0;
      }
      if (met != null) {
        throw stored.duplicate(entry);
      }
    }
    if (id >= 0 && row[id] instanceof BigDecimal given) {
      execution.ids.next++;
      stored.nextId = Math.max(stored.nextId, given.longValue() + 1);
    }
    execution.awaitGaps(row);
    execution.change(effect, new Change(stored.table, null, row, false));
    return 1;
  }
}
