package dev.tidemark.query;

import static java.math.RoundingMode.HALF_UP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.events.Workload;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries on generated events with nulls and extremes, against big decimals. */
class ArithmeticTest {
  private static final String SPEC =
      """
      pipeline: {name: sums, jars: none.jar, entry-point: none.None}
      workload: {events: 60, keys: 1, inputs: {t: {partitions: 1}}}
      contract:
        compare: fault-free
        inputs:
          t:
            format: json
            time: ts
            fields: {n: id, x: long -5000..5000 or null, d: decimal -9.999..9.999, big: long 1e18..4e18, yen: decimal 1..1}
            watermarks: 5s
        outputs: {out: {query: "%s"}}
      """;

  private final List<Map<String, Object>> events = new ArrayList<>();

  /** The column v of each row. */
  private List<@Nullable BigDecimal> run(String query) throws SQLException {
    Spec spec = SpecFile.parse(SPEC.formatted(query), Path.of("."), List.of());
    Workload workload = Scenarios.of(spec).create(1, getClass().getClassLoader()).workload();
    TrueEvents seed = new TrueEvents(spec.contract(), workload, () -> {});
    seed.forEach(0, true, (event, place) -> events.add(workload.describe(event)));
    List<@Nullable BigDecimal> values = new ArrayList<>();
    new Query(spec.contract(), "out").run(seed, true, row -> values.add(number(row.get("v"))));
    return values;
  }

  private static @Nullable BigDecimal number(@Nullable Object value) {
    return value == null ? null : new BigDecimal(value.toString()).stripTrailingZeros();
  }

  private Stream<BigDecimal> column(String name) {
    return events.stream().map(event -> number(event.get(name))).filter(Objects::nonNull);
  }

  static Stream<Arguments> functions() {
    return Stream.of(
        of(
            "CAST(x * 0.019 AS DECIMAL(10, 2))",
            x -> x.multiply(new BigDecimal("0.019")).setScale(2, HALF_UP)),
        of(
            "CAST(x * 0.019 AS BIGINT)",
            x -> x.multiply(new BigDecimal("0.019")).setScale(0, RoundingMode.DOWN)),
        of("x / 7.0", x -> x.divide(BigDecimal.valueOf(7), 6, HALF_UP)),
        of(
            "ROUND(CAST(LOG(2, POWER(2, MOD(x, 9))) AS DECIMAL(9, 3)))",
            x -> x.remainder(BigDecimal.valueOf(9))),
        of(
            "EXTRACT(MILLISECOND FROM TIMESTAMP '2026-01-31 12:00:56.812') + x",
            x -> x.add(BigDecimal.valueOf(812))),
        of("EXTRACT(MILLISECOND FROM CAST(ts AS TIMESTAMP(0))) + x", x -> x),
        of("CHAR_LENGTH(REPLACE('ab', '', '_')) + x", x -> x.add(BigDecimal.valueOf(5))),
        of("CASE WHEN CAST(ABS(x * 0e0) AS VARCHAR) = '0.0' THEN x END", x -> x),
        of(
            "CAST(x / 7e0 AS FLOAT)",
            x -> new BigDecimal(Float.toString((float) (x.doubleValue() / 7)))),
        of("CAST(x * yen / 3 AS DECIMAL(12, 2))", x -> x.divide(BigDecimal.valueOf(3), 2, HALF_UP)),
        of("CHAR_LENGTH('€東') + x", x -> x.add(BigDecimal.valueOf(2))),
        of("x / 7", x -> x.divide(BigDecimal.valueOf(7), 0, RoundingMode.DOWN)),
        of("x * 3 - 1", x -> x.multiply(BigDecimal.valueOf(3)).subtract(BigDecimal.ONE)),
        of(
            "(x + 4000000000000000000) / 2.0",
            x -> x.add(new BigDecimal("4e18")).divide(BigDecimal.valueOf(2))));
  }

  private static Arguments of(String sql, UnaryOperator<BigDecimal> right) {
    return Arguments.of(sql, right);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("functions")
  void aFunctionOfEachEvent(String sql, UnaryOperator<BigDecimal> right) throws SQLException {
    List<@Nullable BigDecimal> values = run("SELECT " + sql + " AS v FROM t");

    assertThat(values)
        .containsNull()
        .isEqualTo(
            events.stream()
                .map(event -> number(event.get("x")))
                .map(x -> x == null ? null : number(right.apply(x)))
                .toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "AVG(d) | d | 6 | HALF_UP",
        "AVG(x) | x | 0 | DOWN",
        "AVG(big) | big | 0 | DOWN",
        "AVG(CAST(big AS DECIMAL(19, 0))) | big | 6 | HALF_UP"
      })
  void anAverageHasFlinksScale(String sql, String field, int scale, RoundingMode mode)
      throws SQLException {
    List<@Nullable BigDecimal> values = run("SELECT " + sql + " AS v FROM t");
    BigDecimal sum = column(field).reduce(BigDecimal.ZERO, BigDecimal::add);

    assertThat(values)
        .containsExactly(
            number(sum.divide(BigDecimal.valueOf(column(field).count()), scale, mode)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(x) AS v FROM t",
        "SELECT SUM(x) OVER () AS v FROM t",
        "SELECT (SELECT SUM(x) FROM t) AS v FROM t",
        "SELECT SUM(x) AS v FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.n = a.n + 0)"
      })
  void aSumThatFitsIsExact(String query) throws SQLException {
    List<@Nullable BigDecimal> values = run(query);

    assertThat(values).containsOnly(number(column("x").reduce(BigDecimal.ZERO, BigDecimal::add)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x AS v FROM t ORDER BY x %s LIMIT 1",
        "SELECT x AS v FROM (SELECT x, ROW_NUMBER() OVER (ORDER BY x %s) AS r FROM t) WHERE r = 1"
      })
  void nullsAreTheLowestValues(String query) throws SQLException {
    assertThat(run(query.formatted("ASC"))).containsOnlyNulls();
    assertThat(run(query.formatted("DESC")))
        .containsExactly(column("x").max(BigDecimal::compareTo).orElseThrow());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "CAST(TIMESTAMP '2026-01-31 12:00:56.812' AS TIME(3)) | 12:00:56.812",
        "SQRT(-1e0 * big) | NaN",
        "big / (0e0 * big) | Infinity"
      })
  void inJsonAValueIsSpelledAsFlinkSpellsIt(String sql, String text) throws SQLException {
    Spec spec =
        SpecFile.parse(SPEC.formatted("SELECT " + sql + " AS v FROM t"), Path.of("."), List.of());
    Workload workload = Scenarios.of(spec).create(1, getClass().getClassLoader()).workload();
    List<@Nullable Object> values = new ArrayList<>();
    new Query(spec.contract(), "out")
        .run(
            new TrueEvents(spec.contract(), workload, () -> {}),
            false,
            row -> values.add(row.get("v")));
    assertThat(values).containsOnly(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r > 1 OR r < 1", "1 < r OR r <= 1 OR n = 3", "r > 1.5 AND r <> 7.5"})
  void aQueryStopsAtANaNIfFlinkMayMergeItsComparisons(String condition) throws SQLException {
    String query = "SELECT n AS v FROM (SELECT n, SQRT(%s * big) AS r FROM t) WHERE " + condition;

    assertThatThrownBy(() -> run(query.formatted("-1e0"))).hasMessageContaining("at NaN");
    assertThat(run(query.formatted("1e0"))).hasSize(60);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r > 2 OR r < 1", "r BETWEEN 1 AND 5"})
  void butNotIfTheirRangesStay(String condition) throws SQLException {
    assertThat(
            run("SELECT n AS v FROM (SELECT n, SQRT(-1e0 * big) AS r FROM t) WHERE " + condition))
        .isEmpty();
  }

  @Test
  void aTimestampForATableIsItsMilliseconds() throws SQLException {
    assertThat(run("SELECT ts AS v FROM t")).isEqualTo(column("ts").toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(big) AS v FROM t",
        "SELECT SUM(DISTINCT big) AS v FROM t",
        "SELECT SUM(big) OVER (ORDER BY n) AS v FROM t",
        "SELECT (SELECT SUM(big) FROM t) AS v FROM t",
        "SELECT big * 10 AS v FROM t",
        "SELECT big + big + big AS v FROM t",
        "SELECT n AS v FROM t WHERE -big - big - big < 0",
        "SELECT CAST(big AS INT) AS v FROM t",
        "SELECT CAST(big AS DECIMAL(10, 2)) AS v FROM t"
      })
  void anOverflowNeverWraps(String query) {
    assertThatThrownBy(() -> run(query))
        .isInstanceOf(SQLException.class)
        .hasMessageMatching("(?is).*(overflow|out of range).*");
  }
}
