package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.workload.Scenarios;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Queries that run together have the rows that each has alone. */
class TogetherTest {
  private static final String SPEC =
      """
      pipeline: {name: any, jars: none.jar, entry-point: none.None}
      workload: {events: 3000, keys: 40, span: 5m, inputs: {b: {share: 5%}}}
      contract:
        compare: fault-free
        inputs:
          a: {key: k, time: ts, fields: {id: id, n: long 0..9, d: decimal -9.99..9.99}, watermarks: 5s}
          b: {key: k, time: ts, fields: {rate: long 1..9}, watermarks: 5s}
        outputs: {out: {}}
      """;
  private static final String COMMON =
      "WITH v AS (SELECT id, a.k, n, d * rate AS worth, rate / n AS part FROM a JOIN b ON a.k = b.k) ";

  private final Spec spec = SpecFile.parse(SPEC, Path.of("."), List.of());
  private int blocksRead;
  private final TrueEvents events =
      new TrueEvents(
          spec.contract(),
          Scenarios.of(spec).create(1, getClass().getClassLoader()).workload(),
          () -> blocksRead++);

  private static Query queryOf(String select) {
    List<String> set = List.of("contract.outputs.out.query=" + COMMON + select);
    return new Query(SpecFile.parse(SPEC, Path.of("."), set).contract(), "out");
  }

  private static Together.Answer<List<Map<String, Object>>> ask(Together all, Query query) {
    return all.rowsOf(query, false, ArrayList::new, rows -> rows::add);
  }

  private List<Map<String, Object>> alone(Query query) throws SQLException {
    return ask(new Together(events), query).get();
  }

  @Test
  void aCommonWithIsComputedOnce_thoughEachReadsOtherColumnsOfIt() throws SQLException {
    List<Query> queries =
        List.of(
            queryOf("SELECT k, SUM(worth) AS total FROM v GROUP BY k"),
            queryOf("SELECT n, COUNT(*) AS pairs FROM v GROUP BY n"),
            queryOf("SELECT id, worth FROM v"));
    blocksRead = 0;
    alone(queries.get(0));
    int ofOne = blocksRead;
    Together all = new Together(events);
    var answers = queries.stream().map(query -> ask(all, query)).toList();

    answers.get(0).get();

    assertThat(blocksRead).isEqualTo(2 * ofOne);
    for (int each = 0; each < queries.size(); each++) {
      assertThat(answers.get(each).get()).isNotEmpty().isEqualTo(alone(queries.get(each)));
    }
  }

  @Test
  void aWithThatOneQueryReadsTwiceIsComputedOnce() throws SQLException {
    String totals = ", t AS (SELECT k, n, SUM(worth) AS total FROM v GROUP BY k, n) ";
    String twice =
        "SELECT t.k, n FROM t JOIN (SELECT k, MAX(total) AS most FROM %s GROUP BY k) m ON t.k = m.k AND total = most";
    blocksRead = 0;
    alone(queryOf(totals + "SELECT * FROM t"));
    int ofOne = blocksRead;

    var rows = alone(queryOf(totals + twice.formatted("t")));

    assertThat(blocksRead).isEqualTo(2 * ofOne);
    String spelledOtherwise =
        "(SELECT k, SUM(d * rate) AS total FROM b JOIN a USING (k) GROUP BY n, k)";
    assertThat(rows)
        .isNotEmpty()
        .isEqualTo(alone(queryOf(totals + twice.formatted(spelledOtherwise))));
  }

  @Test
  void queriesStopAtTheirLimit_whereAWindowOrAJoinMultipliesTheEvents() throws SQLException {
    events.allowing(16 * 3_000);
    assertThat(alone(queryOf("SELECT k, COUNT(*) AS pairs FROM v GROUP BY k"))).isNotEmpty();

    for (String select :
        List.of(
            "SELECT COUNT(*) AS n FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '1' DAY))",
            "SELECT a.id FROM a, a other WHERE a.id + other.id < 0")) {
      events.allowing(16 * 3_000);
      assertThatThrownBy(() -> alone(queryOf(select))).hasMessageContaining("48000 rows' work");
    }
  }

  @Test
  void aQueryFailsOnlyForItsOwnSake() throws SQLException {
    Query sound = queryOf("SELECT k, SUM(worth) AS total FROM v GROUP BY k");
    for (String failing : List.of("SUM(part)", "SUM(7 / n)")) {
      Together all = new Together(events);
      var first = ask(all, sound);
      var second = ask(all, queryOf("SELECT k, " + failing + " AS total FROM v GROUP BY k"));
      var third = ask(all, sound);

      assertThat(first.get()).isEqualTo(third.get()).isEqualTo(alone(sound));
      assertThatThrownBy(second::get).hasMessageContaining("by zero");
    }
  }
}
