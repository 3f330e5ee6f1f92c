package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.workload.Scenarios;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Generated queries over nulls and extremes, against SQL's rules written out on big decimals. */
class GeneratedQueriesTest {
  private static final int QUERIES = Integer.getInteger("queries", 60);
  private static final List<String> COLUMNS = List.of("x", "x", "d", "d", "big");
  private static final List<String> CONSTANTS =
      List.of("0", "1", "-7", "0.25", "-2.5", "9223372036854775807");
  private static final String SPEC =
      """
      pipeline: {name: sums, jars: none.jar, entry-point: none.None}
      workload: {events: 40, keys: 1, inputs: {t: {partitions: 1}}}
      contract:
        compare: fault-free
        inputs:
          t:
            format: json
            time: ts
            fields: {x: long -9..9 or null, d: decimal -9.999..9.999 or null, big: long 1e18..4e18}
            watermarks: 5s
        outputs: {out: {query: "%s"}}
      """;

  /** Its value for one event, which no width limits. */
  private interface Value {
    @Nullable BigDecimal of(Map<String, Object> event);
  }

  private record Term(String sql, Value value) {}

  private static Term draw(Random random, int depth) {
    if (depth == 0 && random.nextInt(3) > 0) {
      String column = COLUMNS.get(random.nextInt(COLUMNS.size()));
      return new Term(column, event -> number(event.get(column)));
    }
    if (depth == 0) {
      String constant = CONSTANTS.get(random.nextInt(CONSTANTS.size()));
      return new Term("(" + constant + ")", event -> new BigDecimal(constant));
    }
    Term a = draw(random, depth - 1);
    Term b = draw(random, random.nextInt(depth));
    return switch (random.nextInt(12)) {
      case 0 -> strict("(%s + %s)", a, b, BigDecimal::add);
      case 1 -> strict("(%s - %s)", a, b, BigDecimal::subtract);
      case 2 -> strict("(%s * %s)", a, b, BigDecimal::multiply);
      case 3 -> strict("LEAST(%s, %s)", a, b, BigDecimal::min);
      case 4 -> strict("GREATEST(%s, %s)", a, b, BigDecimal::max);
      case 5 -> strict("ABS(%s)", a, a, (one, same) -> one.abs());
      case 6 -> strict("(-%s)", a, a, (one, same) -> one.negate());
      case 7 ->
          strict(
              "CAST(%s AS DECIMAL(30, 1))",
              a, a, (one, same) -> one.setScale(1, RoundingMode.HALF_UP));
      case 8 ->
          strict(
              "(CAST(%s AS BIGINT) / 4)",
              a, a, (one, same) -> one.divide(BigDecimal.valueOf(4), 0, RoundingMode.DOWN));
      case 9 -> strict("ROUND(%s, 2)", a, a, (one, same) -> one.setScale(2, RoundingMode.HALF_UP));
      case 10 ->
          new Term(
              "COALESCE(%s, %s)".formatted(a.sql, b.sql),
              event -> a.value.of(event) == null ? b.value.of(event) : a.value.of(event));
      default -> {
        Term above = strict("", a, b, BigDecimal::subtract);
        yield new Term(
            "(CASE WHEN NOT %s > %s THEN 1 ELSE 2 END)".formatted(a.sql, b.sql),
            event -> {
              BigDecimal by = above.value.of(event);
              return BigDecimal.valueOf(by != null && by.signum() <= 0 ? 1 : 2);
            });
      }
    };
  }

  private static Term strict(String form, Term a, Term b, BinaryOperator<BigDecimal> function) {
    return new Term(
        form.formatted(a.sql, b.sql),
        event -> {
          BigDecimal one = a.value.of(event);
          BigDecimal other = b.value.of(event);
          return one == null || other == null
              ? null
              : function.apply(one, other).stripTrailingZeros();
        });
  }

  private static @Nullable BigDecimal number(@Nullable Object value) {
    return value == null ? null : new BigDecimal(value.toString()).stripTrailingZeros();
  }

  @Test
  void eachHasItsRowsOrStopsAtAnOverflow() {
    Random random = new Random(1);
    SoftAssertions softly = new SoftAssertions();
    int computed = 0;
    for (int seed = 0; seed < QUERIES; seed++) {
      Term term = draw(random, 1 + random.nextInt(3));
      String total = List.of("", "", "SUM", "MIN", "MAX", "COUNT").get(random.nextInt(6));
      String sql = "SELECT %s(%s) AS v FROM t".formatted(total, term.sql);
      Spec spec = SpecFile.parse(SPEC.formatted(sql), Path.of("."), List.of());
      TrueEvents events =
          new TrueEvents(
              spec.contract(),
              Scenarios.of(spec).create(seed, getClass().getClassLoader()).workload(),
              () -> {});
      List<@Nullable BigDecimal> each = new ArrayList<>();
      events.forEach(
          0, true, (event, place) -> each.add(term.value.of(events.workload.describe(event))));
      List<@Nullable BigDecimal> rows = new ArrayList<>();
      try {
        new Query(spec.contract(), "out").run(events, true, row -> rows.add(number(row.get("v"))));
        softly
            .assertThat(rows)
            .as(sql)
            .isEqualTo(total.isEmpty() ? each : Collections.singletonList(totalOf(total, each)));
        computed++;
      } catch (SQLException | BadInputException overflow) {
        softly
            .assertThat(sql)
            .as("only an extreme overflows: %s", overflow.getMessage())
            .containsPattern("\\d{19}|big");
      }
    }
    softly.assertAll();
    assertThat(computed).isGreaterThan(QUERIES * 2 / 3);
  }

  private static @Nullable BigDecimal totalOf(String total, List<@Nullable BigDecimal> each) {
    Stream<BigDecimal> values = each.stream().filter(Objects::nonNull);
    return number(
        switch (total) {
          case "SUM" -> values.reduce(BigDecimal::add).orElse(null);
          case "MIN" -> values.reduce(BigDecimal::min).orElse(null);
          case "MAX" -> values.reduce(BigDecimal::max).orElse(null);
          default -> values.count();
        });
  }
}
