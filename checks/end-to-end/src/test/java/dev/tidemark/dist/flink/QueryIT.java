package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A query in the contract, on the true events, against what Flink makes of one on the records. */
class QueryIT {
  private static final String TUMBLE =
      "TABLE(TUMBLE(TABLE payments, DESCRIPTOR(@), INTERVAL '1' MINUTE))";
  private static final String TOTALS =
      "SELECT card, window_start, COUNT(*) AS payments, SUM(cents) AS cents FROM %s GROUP BY card, window_start, window_end";

  private static final String RESENT = "workload.inputs={payments: {resent: 5%}}";

  private static Harness open(String... sets) {
    List<String> all = new ArrayList<>(List.of("workload.events=2000", "workload.keys=20"));
    all.addAll(List.of(sets));
    LoadedSpec loaded = SpecFile.load(Examples.file("flink-sql", "query.yaml"), all);
    return Harness.open(loaded.spec(), loaded.jars());
  }

  /** An {@code @} stands for the column of the event time. */
  private static Harness spending(String job, String query, String... more) {
    return open(
        Stream.concat(
                Stream.of(
                    "pipeline.options.sql=INSERT INTO spend " + job.replace("@", "paid_at"),
                    "contract.outputs={spend: {query: \"" + query.replace("@", "ts") + "\"}}",
                    "assume.no-too-late-after-restore=true"),
                Stream.of(more))
            .toArray(String[]::new));
  }

  private static List<Verdict> verdicts(Harness opened, int trials) {
    try (Harness harness = opened) {
      return Examples.verdicts(harness, trials).toList();
    }
  }

  private static Stream<String> findings(List<Verdict> verdicts) {
    return verdicts.stream()
        .flatMap(verdict -> verdict.findings().stream())
        .map(found -> found.kind().toString());
  }

  @Test
  void aQueryCompilesAfterATrialWhoseJobUsedJdbc() {
    open().close();
    verdicts(Examples.open("flink-jdbc", "workload.events=500 workload.keys=20"), 1);

    assertThat(verdicts(open(), 0)).allMatch(verdict -> verdict.outcome() == Outcome.PASS);
  }

  @Test
  void retractionsEndInTheRowsOfTheQueryAndReplay() {
    try (Harness harness = open()) {
      List<Verdict> verdicts = Examples.verdicts(harness, 3).toList();

      assertThat(verdicts).extracting(Verdict::outcome).containsOnly(Outcome.PASS);
      assertThat(verdicts.get(0).checks().totalsRight()).isEqualTo(Outcome.PASS);
      assertThat(harness.run(1, new Progress())).isEqualTo(verdicts.get(1));
    }
  }

  static Stream<String> queries() {
    return Stream.of(
        TOTALS.formatted(TUMBLE),
        // Casts, quotients and substrings, in which Calcite by itself differs.
        "SELECT SUBSTRING(card, 0, 3) || SUBSTRING(card, -2) || CAST(CAST(@ AS TIMESTAMP(3)) AS VARCHAR) || CAST(cents / 7.0 AS VARCHAR)"
            + " || CAST(CAST(cents * 0.019 AS DECIMAL(10, 2)) AS VARCHAR) AS card, CAST(@ AS TIMESTAMP(3)) AS window_start,"
            + " CAST(cents * 0.019 AS BIGINT) AS payments, cents FROM payments",
        TOTALS.formatted(
            "TABLE(HOP(TABLE payments, DESCRIPTOR(@), INTERVAL '1' MINUTE, INTERVAL '3' MINUTE))"),
        ("SELECT card, window_start, payments, cents FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY cents DESC, card) AS place"
                + " FROM (SELECT card, window_start, window_end, COUNT(*) AS payments, SUM(cents) AS cents FROM %s GROUP BY card, window_start, window_end)) WHERE place <= 2")
            .formatted(TUMBLE),
        "SELECT card, CAST(@ AS TIMESTAMP(3)) AS window_start, COUNT(*) OVER w AS payments, SUM(cents) OVER w AS cents FROM payments"
            + " WINDOW w AS (PARTITION BY card ORDER BY @ RANGE BETWEEN INTERVAL '5' MINUTE PRECEDING AND CURRENT ROW)",
        "SELECT a.card, CAST(a.@ AS TIMESTAMP(3)) AS window_start, b.cents AS payments, a.cents FROM payments a JOIN payments b"
            + " ON a.card = b.card AND b.@ BETWEEN a.@ - INTERVAL '20' SECOND AND a.@");
  }

  @ParameterizedTest
  @MethodSource("queries")
  void flinkAndTheQueryAgree(String query) {
    assertThat(verdicts(spending(query, query), 3))
        .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
  }

  @Test
  void aJobThatIsWrongEvenWithoutFaultsFails() {
    String right = TOTALS.formatted(TUMBLE);
    String wrong = right.replace("SUM(cents)", "SUM(DISTINCT cents)");

    assertThat(verdicts(spending(wrong, right, "faults.search=none"), 3))
        .extracting(Verdict::outcome)
        .contains(Outcome.FAIL);
  }

  /** A resend keeps its event time, so most are late. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          nothing              | nothing           | PASS
          SUM(cents)           | MAX(cents)        | FAIL
          BY card, cents, ts   | BY card           | FAIL
          TABLE once           | TABLE payments    | FAIL
          """)
  void lateResendsExcuseNoJobWhoseQueryDropsThem(String text, String mistake, Outcome outcome) {
    String totals = TOTALS.formatted(TUMBLE.replace("payments", "once"));
    String job =
        "WITH once AS (SELECT card, cents, paid_at FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY card, cents, ts ORDER BY paid_at) AS n FROM payments) WHERE n = 1) ";
    String query = "WITH once AS (SELECT DISTINCT card, cents, ts FROM payments) ";

    assertThat(verdicts(spending((job + totals).replace(text, mistake), query + totals, RESENT), 2))
        .extracting(Verdict::outcome)
        .containsOnly(outcome);
  }

  @Test
  void lateResendsExcuseAJobWhoseQueryCountsThem() {
    String query = TOTALS.formatted(TUMBLE);

    assertThat(verdicts(spending(query, query, RESENT), 2))
        .allSatisfy(
            each -> assertThat(each.reason()).contains("a resend, behind its own watermark"));
  }

  /** The query takes any one of a card's payments in a minute, as they all tie. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FIRST_VALUE(cents)    | PASS
          LAST_VALUE(cents)     | PASS
          MAX(cents)            | INCONCLUSIVE
          LAST_VALUE(cents) + 1 | FAIL
          """)
  void aTieThatTheQueryLeavesOpenExcusesOnlyItsOwnRows(String taken, Outcome outcome) {
    String job =
        "SELECT card, TUMBLE_START(@, INTERVAL '1' MINUTE), 1, %s FROM payments GROUP BY card, TUMBLE(@, INTERVAL '1' MINUTE)";
    String query =
        "SELECT card, window_start, 1 AS payments, cents FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY card, window_start ORDER BY window_end) AS n FROM %s) WHERE n = 1";

    assertThat(
            verdicts(
                spending(job.formatted(taken), query.formatted(TUMBLE), "faults.search=none"), 1))
        .extracting(Verdict::outcome)
        .containsOnly(outcome);
  }

  /** Many cards have as many payments in a minute, and the query does not say which come first. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          payments DESC, cents | INCONCLUSIVE
          payments, cents      | FAIL
          """)
  void soDoesATieBetweenGroups(String order, Outcome outcome) {
    String top =
        "SELECT card, window_start, payments, cents FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY %s) AS place"
            + " FROM (SELECT card, window_start, window_end, COUNT(*) AS payments, SUM(cents) AS cents FROM %s GROUP BY card, window_start, window_end)) WHERE place <= 4";
    String query = top.formatted("payments DESC", TUMBLE);

    assertThat(verdicts(spending(top.formatted(order, TUMBLE), query, "faults.search=none"), 1))
        .extracting(Verdict::outcome)
        .containsOnly(outcome);
  }

  /**
   * A deduplication holds its last rows until a watermark comes, which an idle source never sends.
   */
  @Test
  void anInputThatWaitsForAnothersBacklogAtTheEndLosesNoRow() {
    Harness harness =
        pairing(
            "2m",
            "workload={events: 1500, keys: 1, span: 20m, inputs: {payments: {partitions: 1}, refunds: {partitions: 1, share: 4%}}}",
            "faults={search: none, checkpoints: 5, pinned: [{kind: backpressure, point: any-time, role: window, at: 1152s, salt: 2}]}");

    assertThat(verdicts(harness, 3))
        .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
  }

  /** The job's idleness is two minutes. The rows that an idle input still holds are late. */
  @ParameterizedTest
  @CsvSource({"2m, PASS", "1h, INCONCLUSIVE"})
  void aSparseInputIsJudgedWithoutIdlenessIfItIdlesAsTheContractSays(
      String idleness, Outcome outcome) {
    Harness harness =
        pairing(
            idleness,
            "workload={events: 1500, keys: 1, span: 1h, inputs: {payments: {partitions: 1}, refunds: {partitions: 1, share: 1%}}}",
            "faults.search=none");

    assertThat(verdicts(harness, 2))
        .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(outcome));
  }

  /** Each input is deduplicated, and then they are joined by time. */
  private static Harness pairing(String idleness, String workload, String faults) {
    String once =
        "(SELECT card, cents, paid_at FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY card, cents, ts ORDER BY paid_at) AS n FROM %s) WHERE n = 1)";
    String pairs =
        "SELECT p.card, CAST(p.@ AS TIMESTAMP(3)) AS window_start, r.cents AS payments, p.cents FROM %s p JOIN %s r"
            + " ON p.card = r.card AND r.@ BETWEEN p.@ AND p.@ + INTERVAL '5' SECOND";
    String distinct = "(SELECT DISTINCT card, cents, ts FROM %s)";
    String job =
        "CREATE TABLE refunds WITH ('topic' = 'refunds') LIKE payments; INSERT INTO spend "
            + pairs.formatted(once.formatted("payments"), once.formatted("refunds"));
    return spending(
        "",
        pairs.formatted(distinct.formatted("payments"), distinct.formatted("refunds")),
        "pipeline.options.sql=" + job.replace("@", "paid_at"),
        "pipeline.parallelism=1",
        "contract.inputs.refunds={key: card, time: ts, fields: {cents: long 1..9}, watermarks: {disorder: 4999ms, idleness: %s}}"
            .formatted(idleness),
        workload,
        faults);
  }

  @Test
  void aRowThatIsWrittenTwiceFails() {
    String query = TOTALS.formatted(TUMBLE);

    assertThat(
            findings(
                verdicts(spending(query, query, "pipeline.options.bug=default-guarantee"), 12)))
        .contains("duplicate");
  }

  @Test
  void aQueryThatBreaksOnTheEventsBlamesNoJob() {
    String query = "contract.outputs.tiers.query=SELECT 1 / (cents - cents) AS tier FROM payments";
    Verdict verdict = verdicts(open(query), 1).get(0);

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("the query of 'tiers' failed", "by zero");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT price FROM payments | Column 'price' not found",
        "SELECT FROM payments | line 1",
        "INSERT INTO payments SELECT * FROM payments | no INSERT",
        "SELECT CURRENT_TIMESTAMP AS tier FROM payments | does not follow from the events",
        "SELECT card FROM payments WHERE cents > (SELECT RAND() FROM payments) | RAND",
        "SELECT p.card FROM payments p JOIN payments FOR SYSTEM_TIME AS OF p.ts q ON p.card = q.card | needs a changelog"
      })
  void aQueryThatCannotBeTheTruthIsRefused(String query, String advice) {
    assertThatThrownBy(() -> open("contract.outputs.tiers.query=" + query).close())
        .hasMessageContainingAll("contract.outputs.tiers.query", advice);
  }
}
