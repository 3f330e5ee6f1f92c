package dev.tidemark.query.sql;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tidemark.query.run.RowSink;
import dev.tidemark.query.run.Scannable;
import dev.tidemark.query.run.Shelf;
import dev.tidemark.query.sql.Engine.Answer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.Table;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.jspecify.annotations.Nullable;

/** The engine of a contract's query. */
final class CalciteEngine implements Engine {
  /** That of the Flink on the class path, which {@code -Dflink.version} chooses. */
  static final Release RELEASE = Release.of(EnvironmentInformation.getVersion());

  private static final class Rows extends AbstractTable implements Scannable {
    private final Map<String, String> columns;
    private List<List<@Nullable Object>> shown;

    Rows(Table table) {
      columns = table.types();
      shown = table.rows();
    }

    @Override
    public RelDataType getRowType(RelDataTypeFactory types) {
      RelDataTypeFactory.Builder row = types.builder();
      columns.forEach(
          (name, type) -> row.add(name, typeOf(type, types)).nullable(!type.endsWith("NOT NULL")));
      return row.build();
    }

    @Override
    public void scan(ImmutableBitSet read, RowSink out) {
      for (List<@Nullable Object> values : shown) {
        @Nullable Object[] row = new Object[values.size()];
        read.forEach(column -> row[column] = asHeld(values.get(column)));
        out.accept(row);
      }
    }
  }

  @Override
  public List<Answer> answer(List<Question> questions) {
    return questions.parallelStream().map(CalciteEngine::answer).toList();
  }

  private static Answer answer(Question question) {
    Map<String, Rows> tables = tablesOf(question);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    Map<Integer, String> failed = new HashMap<>();
    try {
      RelNode plan =
          new Dialect(
                  tables,
                  tables,
                  false,
                  RELEASE,
                  JobFunction.declaredIn(question.sql(), CalciteEngine.class.getClassLoader()))
              .plan(question.sql());
      Program program = new Program(plan);
      if (question.rowByRow()) {
        runEachRow(program, tables.get("t"), rows, failed);
      } else {
        program.run(new Shelf(null, () -> {}), rows::add);
        requireTheSameInBuckets(program, rows);
      }
      List<String> types =
          plan.getRowType().getFieldList().stream()
              .map(column -> Engine.type(column.getType().toString()))
              .toList();
      return new Answer(types, rows, failed, null);
    } catch (RuntimeException | LinkageError | AssertionError e) {
      return Answer.none(Program.reason(e));
    }
  }

  private static void requireTheSameInBuckets(Program program, List<List<@Nullable Object>> rows) {
    Multiset<List<@Nullable Object>> cramped = HashMultiset.create();
    program.run(new Shelf(null, () -> {}, 0, 2), cramped::add);
    if (!cramped.equals(HashMultiset.create(rows))) {
      throw new IllegalStateException("with room for two rows, it gives " + cramped);
    }
  }

  private static void runEachRow(
      Program program, Rows table, List<List<@Nullable Object>> rows, Map<Integer, String> failed) {
    List<List<@Nullable Object>> all = table.shown;
    for (int place = 0; place < all.size(); place++) {
      table.shown = all.subList(place, place + 1);
      try {
        program.run(new Shelf(null, () -> {}), rows::add);
      } catch (RuntimeException | LinkageError e) {
        failed.put(place, Program.reason(e));
      }
    }
  }

  /** The forms that the query's own check finds in it. */
  static List<String> formsIn(Question question) {
    Map<String, Rows> tables = tablesOf(question);
    return List.copyOf(new Dialect(tables, tables, List.of()).formsIn(question.sql()));
  }

  private static Map<String, Rows> tablesOf(Question question) {
    return Map.copyOf(Maps.transformValues(question.tables(), Rows::new));
  }

  private static RelDataType typeOf(String sql, RelDataTypeFactory types) {
    String[] parts = sql.replace(" NOT NULL", "").split("[(), ]+");
    SqlTypeName name =
        SqlTypeName.valueOf(parts[0].replace("STRING", "VARCHAR").replaceAll("^INT$", "INTEGER"));
    int[] digits = Arrays.stream(parts).skip(1).mapToInt(Integer::parseInt).toArray();
    return switch (digits.length) {
      case 0 -> types.createSqlType(name);
      case 1 -> types.createSqlType(name, digits[0]);
      default -> types.createSqlType(name, digits[0], digits[1]);
    };
  }

  private static @Nullable Object asHeld(@Nullable Object value) {
    if (value instanceof LocalDateTime time) {
      return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }
    if (value instanceof LocalDate date) {
      return (int) date.toEpochDay();
    }
    return value instanceof LocalTime time ? (Object) time.get(ChronoField.MILLI_OF_DAY) : value;
  }
}
