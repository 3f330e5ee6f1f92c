package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Target;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.Scenarios;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Behind a top-N of all keys, only N rows of a trial can tell {@code >=} from {@code >}. */
class TopOfAllKeysTest {
  private static final String SPEC =
      """
      pipeline: {name: test, engine: flink, entry-point: Job}
      workload: {events: 1000, keys: 20}
      contract:
        compare: fault-free
        inputs:
          o:
            key: k
            time: ts
            fields: {id: id, qty: long 1..1000000, fee: long 1..1000000, score: long 1..1000000000, tier: int 1..5}
            watermarks: 5s
        outputs:
          out: {query: "%s"}
      """;
  private static final String TOP =
      "SELECT id, %s FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY %s) AS n FROM (SELECT *, score * 2 AS twice FROM o)) WHERE n <= %d";

  @ParameterizedTest
  @CsvSource({"id, 3", "id DESC, 2", "score DESC, 3", "score, 10"})
  void aRowThatItKeepsIsOnALaterLimit(String order, int most) throws SQLException {
    String sql = TOP.formatted("qty > 77777 AS big, fee > 4321 AS dear", order, most);
    Spec spec = specOf(sql);
    Query right = new Query(spec.contract(), "out");
    Scenario scenario =
        Scenarios.of(spec, Map.of(), Map.of("out", right.sketch()))
            .create(1, getClass().getClassLoader());

    assertThat(scenario.formulas().targets()).isNotEmpty().allMatch(Target::met);
    for (String field : List.of("qty", "fee")) {
      Query wrong = new Query(specOf(sql.replace(field + " >", field + " >=")).contract(), "out");
      assertThat(rowsOf(wrong, spec, scenario))
          .as(field)
          .isNotEqualTo(rowsOf(right, spec, scenario));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "qty / 7 AS x",
        "ROUND(qty / 100.0) AS x",
        "id > 500 AS x",
        "qty > fee AS x",
        "qty * fee > 1000000 AS x",
        "tier = 3 AS x",
        "score > 999 AS x",
        "score / 1000 AS x",
        "twice > 1000 AS x",
        "n > 2 AS x",
        "MOD(id, 2) = 0 AS x"
      })
  void aRightQueryOwesNothing(String column) {
    for (String order : List.of("id", "score DESC")) {
      Spec spec = specOf(TOP.formatted(column, order, 3));
      Query right = new Query(spec.contract(), "out");
      assertThat(
              Scenarios.of(spec, Map.of(), Map.of("out", right.sketch()))
                  .create(1, getClass().getClassLoader())
                  .formulas()
                  .targets())
          .as(order + " " + column)
          .allMatch(Target::met);
    }
  }

  @Test
  void oneRowServesEachLimitInSomeSeed() {
    Spec spec =
        specOf(
            TOP.formatted("qty > 77777 AS big, fee > 4321 AS dear, qty / 7 AS part", "score", 1));
    Scenarios scenarios =
        Scenarios.of(spec, Map.of(), Map.of("out", new Query(spec.contract(), "out").sketch()));
    List<Target> all = new ArrayList<>();
    for (int seed = 0; seed < 8; seed++) {
      all.addAll(scenarios.create(seed, getClass().getClassLoader()).formulas().targets());
    }

    assertThat(Target.together(all)).isNotEmpty().allMatch(Target::met);
  }

  private static Spec specOf(String sql) {
    return SpecFile.parse(SPEC.formatted(sql), Path.of("."), List.of());
  }

  private static List<String> rowsOf(Query query, Spec spec, Scenario scenario)
      throws SQLException {
    List<String> rows = new ArrayList<>();
    query.run(
        new TrueEvents(spec.contract(), scenario.workload(), () -> {}),
        false,
        row -> rows.add(row.toString()));
    return rows.stream().sorted().toList();
  }
}
