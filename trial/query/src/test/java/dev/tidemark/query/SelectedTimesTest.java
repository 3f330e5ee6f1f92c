package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.SpecFile;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which of an input's times a query's column x is a copy of. */
class SelectedTimesTest {
  private static final String SPEC =
      """
      pipeline: {name: copy, jars: none.jar, entry-point: none.None}
      contract:
        compare: fault-free
        inputs:
          t: {key: card, time: ts, watermarks: 5s, fields: {seen: time or null}}
          u: {key: card, time: sent, watermarks: 5s}
        outputs: {out: {query: "%s", fields: {y: ignored}}}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT seen AS x, ts AS y FROM t WHERE seen > ts | seen
          SELECT COALESCE(seen, ts) AS x FROM t | seen ts
          SELECT CASE WHEN seen > ts THEN ts ELSE TIMESTAMP '2020-01-01 00:00:00' END AS x FROM t | ts
          SELECT sent AS x FROM t LEFT JOIN u ON t.card = u.card | sent
          SELECT ts AS x FROM t UNION ALL SELECT sent FROM u | sent ts
          SELECT card, LAG(seen) OVER (PARTITION BY card ORDER BY ts) AS x FROM t | seen
          SELECT (SELECT MIN(sent) FROM u) AS x FROM t | sent
          SELECT MAX(ts) AS x FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_end | ts
          SELECT window_end AS x FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) GROUP BY window_end | ""
          SELECT COALESCE(seen, FLOOR(ts TO MINUTE)) AS x FROM t | ""
          SELECT ts + INTERVAL '1' MINUTE AS x FROM t | ""
          SELECT CAST(t.seen AS TIMESTAMP(3)) AS x FROM t | ""
          SELECT COALESCE(CAST(seen AS TIMESTAMP(3)), ts) AS x FROM t | ""
          SELECT CAST(CAST(seen AS TIMESTAMP(3)) AS TIMESTAMP(6)) AS x FROM t | ""
          SELECT MAX(z) AS x FROM (SELECT CAST(ts AS TIMESTAMP(3)) AS z FROM t) | ""
          SELECT CAST(ts AS TIMESTAMP(3)) AS x FROM t UNION ALL SELECT sent FROM u | ""
          SELECT CAST(seen AS TIMESTAMP(0)) AS x FROM t | ""
          SELECT CAST(seen AS TIMESTAMP(6)) AS x FROM t | seen
          SELECT seen AS x FROM t WHERE CAST(seen AS TIMESTAMP(3)) IS NOT NULL | seen
          SELECT seen AS x, CAST(seen AS TIMESTAMP(3)) AS z FROM t | seen
          """)
  void aColumnIsACopyOnlyIfNothingIsComputed(String sql, String fields) throws Exception {
    var contract = SpecFile.parse(SPEC.formatted(sql), Path.of("."), List.of()).contract();
    Query query = new Query(contract, "out");
    assertThat(
            query.copiedTimes().values().stream()
                .flatMap(time -> time.origins().stream())
                .map(origin -> origin.field())
                .sorted()
                .collect(Collectors.joining(" ")))
        .isEqualTo(fields);
  }
}
