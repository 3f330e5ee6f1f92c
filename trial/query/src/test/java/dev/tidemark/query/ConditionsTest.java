package dev.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Target;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.Scenarios;
import dev.tidemark.workload.code.Reach;
import dev.tidemark.workload.durations.Durations;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.Workload;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The events meet a query's joins, tests and limits, and only its evaluation says that they did.
 */
class ConditionsTest {
  private static final String SPEC =
      """
      pipeline: {name: any, jars: none.jar, entry-point: none.None}
      workload: {events: 1000, keys: 20, span: 3h, inputs: {f: {share: 50%}}}
      contract:
        compare: fault-free
        inputs:
          o:
            key: k
            time: ts
            fields: {id: id, name: string id, ccy: string, isin: string, sym: string S-# 20000, desk: string D-# 5}
            watermarks: 5s
          f:
            key: k
            time: ts
            fields: {fill: id, currency: string, parent: string, sym: string S-# 20000, book: string B-# 5}
            watermarks: 5s
        outputs: {out: {query: "QUERY"}}
      """;

  private record Trial(Spec spec, Query query, Scenarios scenarios) {
    static Trial of(String sql, String... sets) {
      Spec spec = SpecFile.parse(SPEC.replace("QUERY", sql), Path.of("."), List.of(sets));
      Query query = new Query(spec.contract(), "out");
      return new Trial(spec, query, Scenarios.of(spec, Map.of(), Map.of("out", query.sketch())));
    }

    Scenario scenario() {
      return scenarios.create(1, ConditionsTest.class.getClassLoader());
    }

    TrueEvents events() {
      return new TrueEvents(spec.contract(), scenario().workload(), () -> {});
    }

    List<String> rowsOf(Query any) throws SQLException {
      List<String> rows = new ArrayList<>();
      any.run(events(), false, row -> rows.add(row.toString()));
      return rows.stream().sorted().toList();
    }

    MetConditions observed() {
      MetConditions met = new MetConditions(spec);
      query.observe(new Together(events()), met).run();
      return met;
    }

    List<Reach> bounds() {
      return new Durations(spec, Intervals.in(spec.contract()), scenarios.pairings())
          .reachedBy(spec, scenario(), () -> {});
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id, MAX(fill) AS n FROM o LEFT JOIN f ON o.k = f.k AND ccy = currency GROUP BY id ; MAX ; MIN
          SELECT id, MAX(fill) AS n FROM o LEFT JOIN f ON o.k = f.parent GROUP BY id                  ; MAX ; MIN
          SELECT id, fill + 1 AS n FROM o LEFT JOIN f ON name = f.parent                              ; + 1 ; + 2
          SELECT id FROM o WHERE NOT EXISTS (SELECT 1 FROM f WHERE currency = ccy AND fill >= 0)   ; >= 0 ; < 0
          SELECT id, COUNT(*) AS n FROM o LEFT JOIN f ON o.k = f.k GROUP BY id                     ; LEFT ; INNER
          SELECT id FROM o WHERE ccy <> isin                                                       ; ccy <> isin ; TRUE
          SELECT id, CASE WHEN SUBSTRING(isin, 1, 2) = 'US' THEN 30 ELSE 0 END AS tax FROM o       ; 30 ; 3
          SELECT id, CASE WHEN SUBSTRING(k, 3, 2) IN ('US', 'CA') THEN 30 ELSE 0 END AS tax FROM o ; 'CA' ; 'DE'
          SELECT id FROM (SELECT id, UPPER(RIGHT(isin, 3)) AS tail FROM o) WHERE tail <> 'ABC'     ; ABC ; ABD
          SELECT id FROM o WHERE NOT REGEXP(isin, '^(US|CA)[0-9]{9}[A-Z]$')                        ; {9} ; {8}
          SELECT id, SPLIT_INDEX(isin, '@', 1) = 'acme.com' AS own FROM o                          ; .com ; .org
          SELECT id FROM o WHERE CHAR_LENGTH(isin) <= 40                                           ; <= ; <
          SELECT id FROM o WHERE CHAR_LENGTH(k) > 0                                                ; > 0 ; >= 0
          SELECT id FROM o WHERE k NOT IN ('', 'none')                                             ; '', ; 'x-y',
          SELECT id FROM o WHERE TRIM(isin) <> ''                                                  ; TRIM(isin) ; isin
          SELECT DISTINCT LOWER(TRIM(k)) AS k FROM o                                               ; LOWER ; TRIM
          SELECT DISTINCT LOWER(TRIM(k)) AS k FROM o                                               ; TRIM ; RTRIM
          SELECT id FROM o WHERE POSITION('bot' IN isin) = 0                                       ; bot ; bat
          SELECT id FROM o WHERE k NOT LIKE 'TEST%'                                                ; TEST ; BEST
          SELECT id, n FROM o LEFT JOIN (VALUES ('Oslo', 3), ('Lima', 5)) AS s(city, n) ON k = city ; 5 ; 6
          SELECT k FROM (SELECT k, ROW_NUMBER() OVER (ORDER BY k) AS n FROM (SELECT DISTINCT k FROM o)) WHERE n <= 10 ; 10 ; 11
          SELECT id, fill FROM o JOIN f ON o.sym = f.sym AND f.ts BETWEEN o.ts AND o.ts + INTERVAL '50' SECOND ; 50 ; 49
          SELECT id, fill FROM o JOIN f ON o.sym = f.sym AND f.ts BETWEEN o.ts AND o.ts + INTERVAL '50' SECOND ; 50 ; 51
          SELECT id, fill FROM o, f WHERE fill = id AND o.ts - INTERVAL '10' MINUTE < f.ts AND f.ts <= o.ts    ; 10 ; 9
          SELECT id, fill FROM o JOIN f ON f.k = o.k AND o.ts BETWEEN f.ts - INTERVAL '2' SECOND AND f.ts      ; '2' ; '3'
          """)
  void aQueryThatIsWrongOnlyWhereAConditionHoldsGivesOtherRows(
      String sql, String part, String mistake) throws SQLException {
    Trial right = Trial.of(sql, "workload.edges.unmatched-keys=always");
    Query wrong = Trial.of(sql.replace(part, mistake)).query;
    assertThat(right.rowsOf(wrong).equals(right.rowsOf(right.query))).isFalse();

    MetConditions met = right.observed();
    assertThat(met.targets).allMatch(Target::met);
    assertThat(met.gaps).isEmpty();
    assertThat(right.bounds()).allMatch(Reach::met);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          long                 ; ABS(v)                                 ; ABS(v) ; v
          double               ; ABS(v * 2)                             ; ABS    ; +
          long                 ; ABS(v) > 50000                         ; ABS(v) ; v
          int                  ; v >= 0                                 ; v >= 0 ; TRUE
          long                 ; v >= 0 AND id < 500                    ; v >= 0 ; TRUE
          time                 ; CAST(v AS DATE) >= DATE '2011-03-01'   ; >=     ; >
          time                 ; CAST(v AS DATE) <= '2041-03-01'        ; <=     ; <
          time                 ; CAST(v AS DATE) < DATE '2041-03-01'    ; 03-01  ; 02-28
          time                 ; v >= TIMESTAMP '2031-03-01 10:00:00'   ; >=     ; >
          time                 ; CAST(v AS TIME) >= TIME '17:30:00'     ; >=     ; >
          """)
  void aFieldGetsTheSignsAndTheTimesThatItIsTestedFor(
      String field, String value, String part, String mistake) throws SQLException {
    String sql = "SELECT id, %s AS n FROM o";
    String described = "contract.inputs.o.fields.v=" + field;
    Trial right = Trial.of(sql.formatted(value), described);
    Query wrong = Trial.of(sql.formatted(value.replace(part, mistake)), described).query;

    assertThat(right.rowsOf(wrong).equals(right.rowsOf(right.query))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"v BETWEEN 0 AND 3", "v >= 0 AND v < 4", "4 > v AND id > 1 AND v >= 0"})
  void aBucketFromZeroMakesNoCountNegative(String bucket) throws SQLException {
    String sql = "SELECT v AS n, CASE WHEN %s THEN 'few' ELSE 'many' END AS s FROM o";
    Trial right = Trial.of(sql.formatted(bucket), "contract.inputs.o.fields.v=int");

    assertThat(right.rowsOf(right.query)).isNotEmpty().noneMatch(row -> row.contains("-"));
  }

  @Test
  void aDateLimitDoesNotOverflowASumOfDifferences() throws SQLException {
    Trial right =
        Trial.of(
            "SELECT k, SUM(timestampdiff(SECOND, v, ts)) AS n FROM o"
                + " WHERE v > TIMESTAMP '1990-01-01 00:00:00' GROUP BY k",
            "contract.inputs.o.fields.v=time");

    assertThat(right.rowsOf(right.query)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ASC", "DESC"})
  void theRowThatADeduplicationKeepsIsOnALaterBoundary(String order) throws SQLException {
    String sql =
        "SELECT k FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts %s) AS n FROM o) WHERE n = 1 AND qty > 77777"
            .formatted(order);
    String qty = "contract.inputs.o.fields.qty=long 1..1000000";
    Trial right = Trial.of(sql, qty);

    assertThat(right.rowsOf(Trial.of(sql.replace("qty >", "qty >="), qty).query))
        .isNotEqualTo(right.rowsOf(right.query));
  }

  @ParameterizedTest
  @ValueSource(strings = {"score DESC", "score", "qty DESC"})
  void aRowThatATopNKeepsIsOnALaterBoundary(String order) throws SQLException {
    String sql =
        "SELECT id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY %s, id) AS n FROM o) WHERE n <= 2 AND qty > 77777"
            .formatted(order);
    String[] sets = {
      "contract.inputs.o.fields.qty=long 1..1000000",
      "contract.inputs.o.fields.score=long 1..1000000",
      "workload.events=8000"
    };
    Trial right = Trial.of(sql, sets);

    assertThat(right.rowsOf(Trial.of(sql.replace("qty >", "qty >="), sets).query))
        .isNotEqualTo(right.rowsOf(right.query));
    assertThat(right.scenario().formulas().targets()).isNotEmpty().allMatch(Target::met);
  }

  @Test
  void aTotalMeetsARoundingWhoseStepsAreWiderThanItsTerms() {
    Trial trial =
        Trial.of(
            "SELECT k, SUM(qty) / 100000 AS tier FROM o GROUP BY k",
            "contract.inputs.o.fields.qty=long 1..5000",
            "workload.events=20000",
            "workload.keys=500");
    for (int seed = 0; seed < 3; seed++) {
      assertThat(trial.scenarios.create(seed, getClass().getClassLoader()).formulas().targets())
          .isNotEmpty()
          .allMatch(Target::met);
    }
  }

  @Test
  void aKeyGetsTheNumbersThatAreLookedUp() throws SQLException {
    Trial trial =
        Trial.of(
            "SELECT DISTINCT n FROM o JOIN (VALUES (1001, 3), (1002, 5), (2040, 7)) AS s(shop, n) ON k = shop",
            "contract.inputs.o.fields.k=long");
    assertThat(trial.rowsOf(trial.query)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT id, fill FROM o LEFT JOIN f ON desk = book                                        ; JOIN ON desk = book
          SELECT id, fill FROM o LEFT ASOF JOIN f MATCH_CONDITION f.ts <= o.ts ON desk = book      ; JOIN ON desk = book
          SELECT id FROM o WHERE NOT EXISTS (SELECT 1 FROM f WHERE book = desk)                    ; JOIN ON desk = book
          SELECT k FROM (SELECT k, ROW_NUMBER() OVER (ORDER BY k) AS n FROM (SELECT DISTINCT k FROM o)) WHERE n <= 20 ; n <= 20
          SELECT k FROM (SELECT k, RANK() OVER (ORDER BY k) AS n FROM (SELECT DISTINCT k FROM o)) WHERE n < 21        ; n < 21
          SELECT id FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts) AS n FROM o) WHERE n = 1         ; n = 1
          SELECT DISTINCT k FROM o ORDER BY k LIMIT 20                                             ; LIMIT 20
          SELECT id FROM o WHERE REVERSE(isin) <> 'abc'                                            ; REVERSE(isin) <> 'abc'
          """)
  void whatNoEventMeetsIsOwedUntilItIsAssumed(String sql, String condition) {
    assertThat(Trial.of(sql).observed().targets)
        .filteredOn(target -> !target.met())
        .extracting(Target::what)
        .containsExactly(condition + " in the query of out");
    String assumed = "assume.unreached-boundaries=[\"%s\"]".formatted(condition);
    assertThat(Trial.of(sql, assumed).observed().targets).isEmpty();
  }

  @Test
  void aTestThatAStatedPatternRulesOutIsOnlyListed() {
    MetConditions met = Trial.of("SELECT id FROM o WHERE desk NOT LIKE 'TEST%'").observed();
    assertThat(met.targets).isEmpty();
    assertThat(met.gaps)
        .extracting(Scope.Gap::what)
        .containsExactly("LIKE(desk, 'TEST%') in the query of out");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20, 500})
  void anEventInTimeJoinsTwoSessionsOfItsKey(int keys) {
    String sql =
        "SELECT k, COUNT(*) AS n FROM TABLE(SESSION(TABLE o PARTITION BY k, DESCRIPTOR(ts), INTERVAL '30' MINUTE)) GROUP BY k, window_start, window_end";
    Trial trial = Trial.of(sql, "workload.keys=" + keys, "workload.inputs.o.partitions=1");
    Map<Long, TreeSet<Long>> timesByKey = new HashMap<>();
    List<Long> bridges = new ArrayList<>();
    long newest = Long.MIN_VALUE / 2;

    Workload workload = trial.scenario().workload();
    Event event = workload.newEvent();
    for (int offset = 0; offset < workload.length(0, 0); offset++) {
      workload.load(EventIds.of(0, 0, offset), event);
      TreeSet<Long> times = timesByKey.computeIfAbsent(event.key, first -> new TreeSet<>());
      Long before = times.floor(event.time);
      Long after = times.ceiling(event.time);
      if (before != null
          && after != null
          && after - before > 1_800_000
          && event.time - before < 1_800_000
          && after - event.time < 1_800_000) {
        bridges.add(event.time);
      }
      times.add(event.time);
      assertThat(event.time).isGreaterThanOrEqualTo(newest - 5_000);
      newest = Math.max(newest, event.time);
    }

    assertThat(bridges).isNotEmpty();
  }

  @Test
  void pairsOfTheInputsOwnKeyDoNotReachTheBoundOfAJoinOnAnotherField() {
    String sql =
        "SELECT id, fill FROM o JOIN f ON o.sym = f.sym AND f.ts BETWEEN o.ts AND o.ts + INTERVAL '2' MINUTE";
    assertThat(Trial.of(sql, "workload.edges.met-conditions=never").bounds())
        .isNotEmpty()
        .noneMatch(Reach::met);
  }
}
