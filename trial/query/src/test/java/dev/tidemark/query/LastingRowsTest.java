package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.SpecFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LastingRowsTest {
  private static final String SPEC =
      """
      pipeline: {name: any, jars: none.jar, entry-point: None}
      contract:
        compare: fault-free
        inputs: {e: {key: k, time: ts, fields: {n: long 1..9}, watermarks: 5s}}
        outputs: {out: {guarantee: upsert, key: [k], query: "%s"}}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, SUM(n) AS n FROM e GROUP BY k",
        "SELECT k, 2 * COUNT(*) + 1 AS n FROM e WHERE n > 2 GROUP BY k HAVING k > 0",
        "SELECT a.k, MAX(b.n) AS n FROM e a JOIN e b ON a.n = b.n GROUP BY a.k",
        "SELECT window_end AS k, SUM(n) AS n FROM TABLE(TUMBLE(TABLE e, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_end"
      })
  void aTotalOfEventsNeverLosesItsRow(String sql) {
    assertThat(neverDeletes(sql)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, SUM(n) AS n FROM e GROUP BY k HAVING SUM(n) < 100",
        "SELECT COUNT(*) AS k, n FROM e GROUP BY n",
        "SELECT c AS k, COUNT(*) AS n FROM (SELECT COUNT(*) AS c FROM e GROUP BY k) GROUP BY c",
        "SELECT a.k, COUNT(*) AS n FROM e a LEFT JOIN e b ON a.n = b.n + 5 WHERE b.n IS NULL GROUP BY a.k",
        "SELECT k, COUNT(*) AS n FROM e a WHERE NOT EXISTS (SELECT 1 FROM e b WHERE b.n > a.n) GROUP BY k",
        "SELECT k, n FROM (SELECT k, n, ROW_NUMBER() OVER (ORDER BY n DESC, k) AS place FROM e) WHERE place = 1",
        "SELECT k FROM e EXCEPT SELECT k FROM e WHERE n = 9"
      })
  void aLaterEventMayTakeAnyOfTheseAway(String sql) {
    assertThat(neverDeletes(sql)).isFalse();
  }

  private static boolean neverDeletes(String sql) {
    return new Query(SpecFile.parse(SPEC.formatted(sql), Path.of("."), List.of()).contract(), "out")
        .neverDeletes();
  }
}
