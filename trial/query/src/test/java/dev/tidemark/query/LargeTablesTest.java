package dev.tidemark.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidemark.query.run.Effort;
import dev.tidemark.query.run.Shelf;
import dev.tidemark.query.sql.Dialect;
import dev.tidemark.query.sql.Program;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.taps.Scratch;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.events.Workload;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a query does to save time and memory changes none of its rows. */
class LargeTablesTest {
  private static final Spec SPEC =
      SpecFile.parse(
          """
          pipeline: {name: any, jars: none.jar, entry-point: none.None}
          workload: {events: 3000, keys: 40, span: 5m, inputs: {b: {share: 20%}}}
          contract:
            compare: fault-free
            inputs:
              a: {key: k, time: ts, fields: {id: id, n: long 1..9 or null, d: decimal -9.99..9.99, s: string, until: time}, watermarks: 5s}
              b: {key: k, time: ts, fields: {id: id, n: long 1..9 or null, until: time}, watermarks: 5s}
            outputs: {out: {}}
          """,
          Path.of("."), List.of());

  /** The doubles are whole, so that their sum is the same in any order. */
  private static final String[] TOTALS = {
    "COUNT(*)",
    "COUNT(n) FILTER (WHERE d > 0)",
    "SUM(n)",
    "SUM(d) FILTER (WHERE n < 5)",
    "SUM(n * 1e0)",
    "AVG(n)",
    "AVG(d)",
    "AVG(n * 1e0)",
    "MIN(n)",
    "MAX(s)",
    "COUNT(DISTINCT n)",
    "COUNT(DISTINCT k, n) FILTER (WHERE d < 0)",
    "SUM(DISTINCT n)",
    "LISTAGG(s, '-')",
    "MAX(window_end)"
  };

  private static final class InMemory implements Scratch {
    private final Map<Long, ByteBuffer> blocks = new HashMap<>();
    private long endBytes;

    @Override
    public void write(long position, ByteBuffer bytes) {
      endBytes = Math.max(endBytes, position + bytes.remaining());
      blocks.put(position, bytes);
    }

    @Override
    public void read(long position, ByteBuffer into) {
      into.put(Objects.requireNonNull(blocks.get(position)).duplicate());
    }

    @Override
    public Scratch another() {
      return new InMemory();
    }
  }

  private static Multiset<List<@Nullable Object>> rows(String sql, Shelf shelf)
      throws SQLException {
    Multiset<List<@Nullable Object>> rows = HashMultiset.create();
    new Program(planOf(sql)).run(shelf, rows::add);
    return rows;
  }

  private static RelNode planOf(String sql) {
    Workload workload =
        Scenarios.of(SPEC).create(1, LargeTablesTest.class.getClassLoader()).workload();
    TrueEvents events = new TrueEvents(SPEC.contract(), workload, () -> {});
    Map<String, InputTable> tables = new LinkedHashMap<>();
    SPEC.contract()
        .inputs()
        .forEach(
            (name, input) ->
                tables.put(
                    name,
                    new InputTable(tables.size(), input, DeclaredTypes.NONE, false, () -> events)));
    return new Dialect(tables, tables, List.of()).plan(sql);
  }

  /** Each {term} is hidden from the shortcuts in the second run, which also has room for all. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM a FULL JOIN b ON a.k = b.k AND {b.ts BETWEEN a.ts - INTERVAL '9' SECOND AND a.ts}",
        "SELECT * FROM a RIGHT JOIN b ON a.k = b.k AND {a.ts > b.ts AND a.ts < b.until}",
        "SELECT a.id, b.id FROM a LEFT JOIN b ON {a.n = b.n AND a.ts >= b.ts AND a.ts < b.ts + INTERVAL '1' SECOND}",
        "SELECT * FROM (SELECT a.id, b.id AS other, ROW_NUMBER() OVER (PARTITION BY a.id ORDER BY b.ts DESC, b.id) AS r FROM a JOIN b ON a.k = b.k AND b.ts <= a.ts AND a.n <> b.n) WHERE {r = 1}",
        "SELECT * FROM (SELECT a.id, b.id AS other, ROW_NUMBER() OVER (PARTITION BY a.d ORDER BY b.n, b.id DESC, a.id) AS r FROM a LEFT JOIN b ON a.k = b.k AND b.n > a.n) WHERE {r <= 3}",
        "SELECT s, n, SUM(d), COUNT(DISTINCT k), MIN(ts) FROM a GROUP BY s, n",
        "SELECT s, n, COUNT(DISTINCT k, n), SUM(DISTINCT d), SUM(d / 7e0), AVG(d), STDDEV_POP(d / 7e0), MAX(ts), LISTAGG(s, '-') FROM a GROUP BY GROUPING SETS ((s, n), (n), ())",
        "SELECT r FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, n ORDER BY d) AS r FROM a) WHERE {r <= 4}",
        "SELECT DISTINCT n, k, s FROM a",
        "SELECT s, d FROM a EXCEPT ALL SELECT s, -d FROM a"
      })
  void shortcutsAndBucketsChangeNoRow(String sql) throws SQLException {
    var cramped = rows(sql.replaceAll("[{}]", ""), new Shelf(new InMemory(), () -> {}, 0, 3));
    var plain =
        rows(
            sql.replace("{", "CHAR_LENGTH(CAST((").replace("}", ") AS STRING)) = 4"),
            new Shelf(null, () -> {}));

    assertThat(plain).hasSizeGreaterThan(100);
    assertThat(cramped.equals(plain)).isTrue();
  }

  /** A filter that reads both a window and its event has each row go to each of its windows. */
  @ParameterizedTest
  @MethodSource("seeds")
  void slicesChangeNoRow(int seed) throws SQLException {
    Random dice = new Random(seed * 7919L);
    boolean hop = dice.nextBoolean();
    int step = 1 + dice.nextInt(hop ? 6 : 30);
    int size = hop ? 1 + dice.nextInt(20) : step * (1 + dice.nextInt(6));
    String sql =
        "SELECT %s, %s FROM TABLE(%s(TABLE a, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND(3), INTERVAL '%d' SECOND)) WHERE %s {} GROUP BY %1$s"
            .formatted(
                any(dice, "window_end", "window_start", "window_start, window_end, window_time")
                    + any(dice, "", ", k", ", n, s", ", window_end > until"),
                Stream.generate(() -> any(dice, TOTALS)).limit(3).collect(joining(", ")),
                hop ? "HOP" : "CUMULATE",
                step,
                size,
                dice.nextInt(50) - 25,
                any(dice, "TRUE", "n > 3", "MOD(MINUTE(window_end), 2) = 0"));
    var plain = rows(sql.replace("{}", "AND ts < window_end"), new Shelf(null, () -> {}));

    assertThat(plain).as(sql).isNotEmpty();
    for (int room : List.of(3, 100, 100_000)) {
      var sliced = rows(sql.replace("{}", ""), new Shelf(new InMemory(), () -> {}, 0, room));
      assertThat(sliced.equals(plain)).as(sql).isTrue();
    }
  }

  private static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  private static String any(Random dice, String... choices) {
    return choices[dice.nextInt(choices.length)];
  }

  @ParameterizedTest
  @ValueSource(strings = {"HOP", "CUMULATE"})
  void theWorkOfWindowsThatOverlapGrowsWithTheRowsAndTheResults(String function)
      throws SQLException {
    String sql =
        "SELECT window_end, COUNT(DISTINCT k), SUM(n), MAX(d) FROM TABLE(%s(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)) GROUP BY window_start, window_end";
    Shelf shelf = new Shelf(null, () -> {}).spending(new Effort(30_000, () -> {}));

    assertThat(rows(sql.formatted(function), shelf)).hasSizeGreaterThan(300);
  }

  @Test
  void aSearchForARowBeyondARankEndsAtTheFirst() {
    String sql =
        "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY d) AS r FROM a) WHERE r = 3";
    Shelf shelf = new Shelf(null, () -> {}).spending(new Effort(100, () -> {}));

    assertThat(Program.withoutColumns(planOf(sql)).hasARow(shelf)).isTrue();
  }

  @Test
  void aSumOfIntegersMayPassTheLargestOnItsWay() throws SQLException {
    String sql =
        "SELECT AVG(x), SUM(y) FROM (VALUES (9223372036854775807, 9223372036854775807), (9223372036854775805, 5), (9223372036854775803, -7)) AS t(x, y)";

    assertThat(rows(sql, new Shelf(null, () -> {})))
        .containsExactly(List.of(Long.MAX_VALUE - 2, Long.MAX_VALUE - 2));
  }

  @Test
  void theFileGrowsWithTheGroups_andNotWithTheirRows() throws SQLException {
    String sql = "SELECT a.k, COUNT(*), SUM(a.d), MAX(b.id) FROM a JOIN b ON TRUE GROUP BY a.k";
    InMemory file = new InMemory();

    var cramped = rows(sql, new Shelf(file, () -> {}, 0, 20));

    assertThat(cramped).hasSizeGreaterThan(30).isEqualTo(rows(sql, new Shelf(null, () -> {})));
    // The join has over a million pairs.
    assertThat(file.endBytes).isLessThan(500_000);
  }

  @Test
  void whatDoesNotFitGoesToTheFile_andComesBackTheSame() throws SQLException {
    String sql =
        "SELECT *, SUM(w) OVER (PARTITION BY n ORDER BY ts) FROM (SELECT *, d / 7e0, n > 4, CAST(n AS INT), CAST(d AS DECIMAL(38, 25)) AS w FROM a)";
    InMemory file = new InMemory();

    assertThat(
            rows(sql, new Shelf(file, () -> {}, 20_000, 3))
                .equals(rows(sql, new Shelf(null, () -> {}))))
        .isTrue();
    assertThat(file.blocks).hasSizeGreaterThan(5);
  }
}
