package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.Scene;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.mutants.Programme;
import dev.tidemark.workload.mutants.SceneSearch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scenes of a query show the mistakes that the events of ordinary trials miss. */
class QueryMutantsTest {
  private static final ClassLoader LOADER = QueryMutantsTest.class.getClassLoader();
  private static final String SPEC =
      """
      pipeline: {name: any, jars: none.jar, entry-point: none.None}
      workload: {events: 1000, keys: 20, span: 3h, inputs: {f: {share: 50%}}}
      contract:
        compare: fault-free
        inputs:
          o: {key: k, time: ts, fields: {id: id, qty: long 1..1000000, v: long, due: time, isin: string}, watermarks: 5s}
          f: {key: k, time: ts, fields: {fill: id}, watermarks: 5s}
        outputs: {out: {query: "QUERY"}}
      """;

  private record Searched(Spec spec, List<String> sets, Query query, Programme programme) {
    static Searched of(String sql, String... sets) {
      return of(specOf(sql, sets), sets);
    }

    static Searched of(Spec spec, String... sets) {
      Query query = new Query(spec.contract(), "out");
      return new Searched(
          spec,
          List.of(sets),
          query,
          new SceneSearch(
                  spec,
                  other -> scenariosOf(other, query),
                  new QueryMutants(spec, Map.of("out", query), () -> {}),
                  SceneSearch.UserCode.in(LOADER),
                  () -> {})
              .run());
    }

    List<Scene> scenes() {
      return programme.scenes().stream().map(Programme.Entry::scene).toList();
    }

    /** On the events that a trial of each scene gives the job, under any seed. */
    List<List<String>> rowsOf(String sql) throws SQLException {
      Spec own = specOf(sql, sets.toArray(String[]::new));
      List<List<String>> all = new ArrayList<>();
      for (Scene scene : scenes()) {
        var workload = scenariosOf(scene.appliedTo(spec), query).create(77, LOADER).workload();
        List<String> rows = new ArrayList<>();
        Contract played = own.contract().withInputs(scene.appliedTo(spec.contract()).inputs());
        new Query(played, "out")
            .run(
                new TrueEvents(spec.contract(), workload, () -> {}),
                false,
                row -> rows.add(row.toString()));
        all.add(rows.stream().sorted().toList());
      }
      return all;
    }

    List<String> survivors() {
      return programme.survivorsOf(programme.scenes());
    }
  }

  private static Spec specOf(String sql, String... sets) {
    return SpecFile.parse(SPEC.replace("QUERY", sql), Path.of("."), List.of(sets));
  }

  private static Scenarios scenariosOf(Spec spec, Query query) {
    return Scenarios.of(spec, Map.of(), Map.of("out", query.sketch()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT k, ABS(SUM(v)) AS n FROM o GROUP BY k                                                  ; ABS   ; ""
          SELECT id FROM o WHERE v BETWEEN 0 AND 500                                                    ; 0 AND ; -9999 AND
          SELECT id, CAST(ts AS DATE) >= DATE '2011-03-01' AS n FROM o                                  ; >=    ; >
          SELECT TIMESTAMPDIFF(DAY, due, ts) AS n FROM o WHERE due >= TIMESTAMP '2001-03-01 10:00:00'   ; >=    ; >
          SELECT id, COUNT(*) AS n FROM o JOIN f ON LOWER(o.k) = LOWER(f.k) GROUP BY id                 ; LOWER ; ""
          SELECT id, COUNT(*) AS n FROM o JOIN f ON TRIM(o.k) = TRIM(f.k) GROUP BY id                   ; TRIM  ; ""
          SELECT id FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY id * 2) AS n FROM o) WHERE n <= 3 AND qty > 77777   ; qty > ; qty >=
          SELECT id FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY qty DESC) AS n FROM o) WHERE n <= 3 AND qty > 77777 ; qty > ; qty >=
          SELECT qty / 100 AS tier, COUNT(*) AS n FROM o GROUP BY qty / 100                             ; 100   ; 101
          """)
  void aSceneShowsTheMistake(String sql, String part, String mistake) throws SQLException {
    Searched right = Searched.of(sql);

    assertThat(right.rowsOf(sql.replace(part, mistake))).isNotEqualTo(right.rowsOf(sql));
  }

  @Test
  void aSceneIsOnALimitPastALookupsFirstRows() throws SQLException {
    String limits =
        IntStream.rangeClosed(1, 60)
            .mapToObj(row -> "(%d, %d)".formatted(row, 7777 * row))
            .collect(Collectors.joining(", "));
    String sql =
        "SELECT id FROM o JOIN (VALUES %s) AS s(shop, most) ON k = shop WHERE qty > most AND shop = 50"
            .formatted(limits);
    Searched right = Searched.of(sql, "contract.inputs.o.fields.k=long 1..60", "workload.keys=60");

    assertThat(right.rowsOf(sql.replace("qty >", "qty >="))).isNotEqualTo(right.rowsOf(sql));
  }

  @Test
  void aMutantThatGivesTheSameRowsSurvives_andAnyOtherDoesNot() {
    assertThat(Searched.of("SELECT ABS(qty) + 1 AS n FROM o").survivors())
        .containsExactly("ABS(qty) -> qty in the query of out");
  }

  @ParameterizedTest
  @CsvSource({"0.01, true", "1e-9, false"})
  void aMutantSurvivesWithinTheTolerance_thoughItsRoundingGivesWholeNumbers(
      String tolerance, boolean survives) {
    Searched right =
        Searched.of(
            "SELECT id, ROUND(CAST(qty AS DOUBLE) * 1.001, 0) AS n FROM o",
            "contract.inputs.o.fields.qty=long 1001..1999",
            "contract.outputs.out.tolerance=" + tolerance);

    assertThat(right.survivors().stream().anyMatch(name -> name.startsWith("ROUND(")))
        .as("%s", right.survivors())
        .isEqualTo(survives);
  }

  @Test
  void aMutantThatOnlyBreaksATieOtherwiseSurvives() {
    String sql =
        "SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v) AS n FROM o) WHERE n = 1";

    assertThat(Searched.of(sql, "contract.inputs.o.fields.v=long 7..7").survivors())
        .containsExactly("v -> v DESC in the query of out");
  }

  @Test
  void aSceneKeepsToAStatedRange_andFreesAFieldOnlyIfAMutantNeedsThat() throws SQLException {
    String sql = "SELECT v FROM o WHERE v BETWEEN 0 AND 500";
    Searched stated = Searched.of(sql, "contract.inputs.o.fields.v=long 0..1000");

    assertThat(stated.rowsOf("SELECT v FROM o WHERE v < 0 OR v > 1000"))
        .isNotEmpty()
        .allMatch(List::isEmpty);
    assertThat(stated.survivors()).contains("0 -> -1 in the query of out");
    assertThat(Searched.of("SELECT v FROM o WHERE v <= 500").scenes())
        .isNotEmpty()
        .allMatch(scene -> scene.freed() == null);
  }

  private static Spec ofAScript(Path folder, String sql, String... sets) throws IOException {
    Files.writeString(
        folder.resolve("job.sql"),
        """
        CREATE TABLE o (k STRING, country STRING, city STRING, qty INT, lots INT, price DECIMAL(10, 2),
          small SMALLINT, tiny TINYINT, code INT, never INT NOT NULL, due DATE, paid BOOLEAN)
          WITH ('connector' = 'kafka', 'topic' = 'o', 'format' = 'json');
        CREATE TABLE `out` (k STRING, n STRING) WITH ('connector' = 'kafka', 'topic' = 'out', 'format' = 'json');
        INSERT INTO `out` SELECT k, k FROM o;
        """);
    String yaml =
        """
        pipeline: {sql: job.sql}
        workload: {events: 1000, keys: 20}
        contract: {inputs: {o: {key: k}}, outputs: {out: {query: "%s"}}}
        """;
    return SpecFile.parse(yaml.formatted(sql), folder, List.of(sets));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          price BETWEEN 0 AND 500                            ; price <= 500
          small BETWEEN 0 AND 500                            ; small <= 500
          tiny BETWEEN 0 AND 50                              ; tiny <= 50
          price BETWEEN 1 AND 50000                          ; price >= 1
          code = 3 OR code BETWEEN 0 AND 1                   ; code = 3 OR code <= 1
          UPPER(country) IS DISTINCT FROM 'US'               ; UPPER(country) <> 'US'
          (qty > 500) IS NOT TRUE                            ; qty <= 500
          NOT ((qty > 500) IS FALSE)                         ; qty > 500
          (due < DATE '2026-01-01' OR paid) IS NOT FALSE     ; due < DATE '2026-01-01' OR paid
          qty + 1 IS NULL OR qty > 500                       ; qty > 500
          (qty + lots > 500) IS NOT TRUE                     ; qty + lots <= 500 OR qty * 1 IS NULL
          (qty + lots > 500) IS NOT TRUE                     ; qty + lots <= 500 OR lots * 1 IS NULL
          qty * 2 IS NOT DISTINCT FROM lots * 2              ; qty = lots
          COALESCE(qty * 2, lots * 2, 7) > 5                 ; COALESCE(qty * 2, lots * 2) > 5
          IFNULL(price * 2, 7) > 5                           ; price * 2 > 5
          CONCAT_WS('-', country, city) <> ''                ; country || '-' || city <> ''
          CASE WHEN qty > 5 THEN 1 WHEN qty <= 5 THEN 2 ELSE 1 END = 1 ; qty > 5
          """)
  void aSceneHasWhatAScriptsColumnAllows_ifAMutantNeedsThat(
      String condition, String mistake, @TempDir Path folder) throws IOException, SQLException {
    String sql = "SELECT k, k AS n FROM o WHERE ";
    Searched right = Searched.of(ofAScript(folder, sql + condition));

    assertThat(right.rowsOf(sql + mistake)).isNotEqualTo(right.rowsOf(sql + condition));
  }

  @Test
  void aColumnHasNullsThoughNoMutantNeedsThem(@TempDir Path folder) throws IOException {
    String sql = "SELECT k, city AS n FROM o WHERE (qty > 500) IS NOT TRUE AND lots < 900";
    Searched right = Searched.of(ofAScript(folder, sql));

    assertThat(right.scenes()).flatMap(Scene::nulled).contains("o.qty", "o.city", "o.lots");
    assertThat(right.programme.notMeasured()).isEmpty();
  }

  @Test
  void noSceneHasANullThatTheSpecTheTableOrTheSinksKeyRulesOut(@TempDir Path folder)
      throws IOException {
    String sql =
        "SELECT k, city AS n FROM o WHERE (qty > never OR city > 'city-5') IS NOT TRUE GROUP BY k, city";
    Searched right =
        Searched.of(
            ofAScript(
                folder,
                sql,
                "contract.inputs.o.fields.qty=int 0..1000",
                "contract.outputs.out.guarantee=upsert",
                "contract.outputs.out.key=[k, n]"));

    assertThat(right.scenes())
        .isNotEmpty()
        .flatMap(Scene::nulled)
        .doesNotContain("o.k", "o.qty", "o.never", "o.city");
    assertThat(right.programme.notMeasured())
        .singleElement()
        .asString()
        .contains("nulls in o.city");
    assertThat(right.survivors()).anyMatch(name -> name.contains("IS NOT TRUE -> NOT"));
  }

  @Test
  void aRegularExpressionIsListedAsNotMeasured() {
    assertThat(Searched.of("SELECT REGEXP(isin, '[0-4]$') AS n FROM o").programme.notMeasured())
        .containsExactly("the regular expression '[0-4]$' in the query of out");
  }

  @Test
  void noSceneMakesTheQueryItselfFail() throws SQLException {
    String sql = "SELECT CASE WHEN v BETWEEN 0 AND 3 THEN 1 ELSE 2 END + qty / (v + 1) AS n FROM o";

    assertThat(Searched.of(sql).rowsOf(sql)).isNotEmpty().noneMatch(List::isEmpty);
  }

  @Test
  void theSearchGivesTheSameScenesAgain() {
    String sql = "SELECT k, ABS(SUM(v)) AS n FROM o WHERE UPPER(isin) <> 'X' GROUP BY k";

    assertThat(Searched.of(sql).programme).isEqualTo(Searched.of(sql).programme);
  }
}
