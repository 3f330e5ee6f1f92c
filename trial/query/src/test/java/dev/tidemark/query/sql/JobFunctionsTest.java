package dev.tidemark.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.flink.table.annotation.DataTypeHint;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.functions.ScalarFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A query calls the job's own functions as Flink does. Flink needs their classes to be public. */
public class JobFunctionsTest {
  public static final class Describe extends ScalarFunction {
    public String eval(String text, Long count, Double rate, Boolean flag, int id) {
      return Arrays.asList(text, count, rate, flag, id).toString();
    }
  }

  public static final class Shout extends ScalarFunction {
    @DataTypeHint("STRING")
    public @Nullable StringData eval(@DataTypeHint("STRING") @Nullable StringData text) {
      return text == null ? null : StringData.fromString(text + "!" + text.toBytes().length);
    }
  }

  public static class Fee extends ScalarFunction {
    @DataTypeHint("DECIMAL(30, 2)")
    public BigDecimal eval(@DataTypeHint("DECIMAL(25, 5)") @Nullable BigDecimal amount) {
      return amount == null
          ? BigDecimal.ONE
          : amount.movePointLeft(1).add(BigDecimal.valueOf(amount.scale()));
    }
  }

  public static final class Opened extends Fee {
    @Override
    public void open(FunctionContext context) {}
  }

  public static final class Overloaded extends Fee {
    public long eval(long amount) {
      return amount;
    }
  }

  private static String declared(Class<?>... functions) {
    return Arrays.stream(functions)
        .map(
            each -> "CREATE FUNCTION my%s AS '%s';".formatted(each.getSimpleName(), each.getName()))
        .collect(Collectors.joining("\n"));
  }

  private static List<Engine.Question> question(String sql) {
    Random random = new Random(1);
    Map<String, String> types = new LinkedHashMap<>(Map.of("id", "INT NOT NULL"));
    List.of("STRING", "BIGINT", "DECIMAL(9, 2)", "BOOLEAN")
        .forEach(type -> types.put("v" + types.size(), type));
    List<List<@Nullable Object>> rows = new ArrayList<>();
    while (rows.size() < 200) {
      List<@Nullable Object> row =
          new ArrayList<>(
              List.of(
                  rows.size(),
                  "ë東".repeat(random.nextInt(3)),
                  random.nextLong(),
                  BigDecimal.valueOf(random.nextInt(-999, 999), 2),
                  random.nextBoolean()));
      row.set(random.nextInt(1, row.size()), null);
      rows.add(row);
    }
    return List.of(new Engine.Question(sql, Map.of("t", new Engine.Table(types, rows)), true));
  }

  @Test
  void argumentsAndResultsAreConvertedAsInFlink() throws Exception {
    var question =
        question(
            declared(Describe.class, Shout.class, Fee.class)
                + "SELECT myDescribe(v1, v2, v3, v4, id), MYDESCRIBE('a', id, v2, TRUE, 7), myShout(myShout(v1)), myFee(v3) * 2, myFee(v2) FROM t");
    // Flink's planner finds Janino only once our Calcite has.
    List<Engine.Answer> ours = new CalciteEngine().answer(question);
    Engine.Answer flinks = new FlinkEngine().answer(question).get(0);

    assertThat(flinks.rows()).as(flinks.failure()).hasSize(200);
    assertThat(ours).containsExactly(flinks);
  }

  @Test
  void whatItsTypesDoNotTellIsRefused() {
    Map.of(
            Opened.class,
            "it has its own open",
            Overloaded.class,
            "exactly one eval",
            String.class,
            "no ScalarFunction")
        .forEach(
            (function, reason) ->
                assertThat(
                        new CalciteEngine()
                            .answer(question(declared(function) + "SELECT id FROM t"))
                            .get(0)
                            .failure())
                    .contains(function.getName(), reason));
  }
}
