package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.text.Quantities;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IntervalsTest {
  private static final String SPEC =
      """
      pipeline: {name: any, jars: none.jar, entry-point: none.None}
      contract:
        compare: fault-free
        inputs:
          e: {key: k, time: t, fields: {x: long 0..9}, watermarks: 5s}
        outputs: {rows: {}}
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      b.t BETWEEN a.t - INTERVAL '5' MINUTE AND a.t + INTERVAL '24' HOUR | BOUND 5m, BOUND 1d
      b.t >= TIMESTAMPADD(HOUR, -24, a.t)                                | BOUND 1d
      b.t >= TIMESTAMPADD(WEEK, 1, a.t)                                  | BOUND 7d
      TIMESTAMPDIFF(SECOND, a.t, b.t) < 86400                            | BOUND 1d
      TIMESTAMPDIFF(MONTH, a.t, b.t) < 2 AND a.x < 7                     | BOUND 62d
      UNIX_MILLIS(b.t) - UNIX_MILLIS(a.t) BETWEEN 0 AND 86400000         | BOUND 0, BOUND 1d
      UNIX_SECONDS(b.t) <= UNIX_SECONDS(a.t) + 24 * 60 * 60              | BOUND 1d
      a.x IN (SELECT x FROM (SELECT c.x, TIMESTAMPDIFF(HOUR, c.t, d.t) AS age FROM e c, e d) s WHERE s.age < 6) | BOUND 6h
          a.x IN (SELECT x FROM (SELECT x, UNIX_SECONDS(t) AS t, UNIX_SECONDS(LAG(t) OVER (ORDER BY t)) AS u FROM e) WHERE t - u > 7200) | BOUND 2h, GAP 2h
          UNIX_MILLIS(b.t) > 1700000000000                                   | ""
      a.t > LAG(a.t) OVER (ORDER BY a.t) + INTERVAL '30' DAY             | BOUND 30d, GAP 30d
      a.t IN (SELECT window_start FROM TABLE(TUMBLE(TABLE e, DESCRIPTOR(t), INTERVAL '1' DAY))) | WINDOW 1d
      """)
  void aLengthIsFoundHoweverItIsSpelled(String condition, String lengths) {
    String query = "SELECT a.t + INTERVAL '8' HOUR AS shifted FROM e a, e b WHERE " + condition;
    List<String> set = List.of("contract.outputs.rows.query=" + query);

    assertThat(
            Intervals.in(SpecFile.parse(SPEC, Path.of("."), set).contract()).stream()
                .map(each -> each.kind() + " " + Quantities.spellDuration(each.millis()))
                .collect(Collectors.joining(", ")))
        .isEqualTo(lengths);
  }
}
