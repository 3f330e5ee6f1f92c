package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code bid.price} as the column {@code `bid.price`}, unless {@code bid} is a table there.
 */
final class NestedNames extends SqlShuttle {
  private final Set<String> columns;
  private final List<String> tables = new ArrayList<>();

  /**
   * @param inTables those of the query's tables. It may name further ones with {@code AS}
   */
  NestedNames(Set<String> inTables, SqlNode query) {
    columns = new HashSet<>(inTables);
    query.accept(
        new SqlBasicVisitor<@Nullable Void>() {
          @Override
          public @Nullable Void visit(SqlCall call) {
            if (call.getKind() == SqlKind.AS && call.operand(1) instanceof SqlIdentifier alias) {
              columns.addAll(alias.names);
            }
            return super.visit(call);
          }
        });
  }

  @Override
  public @Nullable SqlNode visit(SqlCall call) {
    if (!(call instanceof SqlSelect select)) {
      return super.visit(call);
    }
    int outer = tables.size();
    addTablesOf(select.getFrom());
    SqlNodeList items = select.getSelectList();
    for (int place = 0; place < items.size(); place++) {
      if (items.get(place) instanceof SqlIdentifier name
          && visit(name).names.size() < name.names.size()) {
        items.set(place, SqlValidatorUtil.addAlias(name, name.names.get(name.names.size() - 1)));
      }
    }
    SqlNode read = super.visit(call);
    tables.subList(outer, tables.size()).clear();
    return read;
  }

  @Override
  public SqlIdentifier visit(SqlIdentifier name) {
    int first = tables.contains(name.names.get(0)) ? 1 : 0;
    String column = String.join(".", name.names.subList(first, name.names.size()));
    return name.names.size() > first + 1 && columns.contains(column)
        ? new SqlIdentifier(
            first == 0 ? List.of(column) : List.of(name.names.get(0), column),
            name.getParserPosition())
        : name;
  }

  private void addTablesOf(@Nullable SqlNode from) {
    if (from instanceof SqlJoin join) {
      addTablesOf(join.getLeft());
      addTablesOf(join.getRight());
    } else if (from != null) {
      tables.add(SqlValidatorUtil.alias(from, 0));
    }
  }
}
