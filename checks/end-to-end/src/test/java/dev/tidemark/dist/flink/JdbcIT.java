package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flink's own JDBC sink and the job's own statements, on a trial's database. */
class JdbcIT {
  private static final String STATEMENT = "pipeline.options.statement=";
  private static final String TABLE =
      "pipeline.tables.spending=CREATE TABLE spending (card text, window_start timestamptz, payments int, cents int";
  private static final String INSERT =
      "INSERT INTO spending (card, window_start, payments, cents) VALUES (?, ?, ?, ?)";

  private static final String AS_STAGES =
      "contract={inputs: {payments: {key: card, time: time, fields: {cents: long 1..50_000}, watermarks: {disorder: 5s, idleness: 1m}}},"
          + " stages: {sum: {key: card, window: {tumbling: 1m, lateness: 10m, late: dropped}, fields: {start: window.start, payments: count(), cents: sum(cents)}}},"
          + " outputs: {spending: {guarantee: upsert, key: [card, windowStart], fields: {card: card, windowStart: start, payments: payments, cents: cents, writer: ignored}}}}";

  private static Harness open(String... sets) {
    List<String> all = new ArrayList<>(List.of("workload.events=2000", "workload.keys=50"));
    all.addAll(List.of(sets));
    LoadedSpec loaded = SpecFile.load(Examples.file("flink-jdbc", "tidemark.yaml"), all);
    return Harness.open(loaded.spec(), loaded.jars());
  }

  private static Stream<String> kinds(Stream<Verdict> verdicts) {
    return verdicts
        .flatMap(verdict -> verdict.findings().stream())
        .map(finding -> finding.kind().toString());
  }

  @Test
  void aConditionalUpsertPassesAndReplays() {
    try (Harness harness = open()) {
      List<Verdict> verdicts = Examples.verdicts(harness, 24).toList();

      assertThat(verdicts)
          .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
      assertThat(harness.run(0, new Progress())).isEqualTo(verdicts.get(0));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "additive-upsert, wrong-total",
    "first-row-wins, lost",
    "plain-insert, crash-loop",
    "swapped-columns, wrong-total"
  })
  void aMistakeInTheStatementFails(String bug, String finding) {
    try (Harness harness = open("pipeline.options.bug=" + bug)) {
      assertThat(kinds(Examples.verdicts(harness, 150)).anyMatch(finding::equals)).isTrue();
    }
  }

  /** One seed in 50 is the least rate allowed. It takes several hits to tell a rate from luck. */
  @Test
  void theDefaultSearchFindsAnUnconditionalUpsert() {
    int hits = 6;
    try (Harness harness = open("pipeline.options.bug=unconditional-upsert")) {
      Stream<Verdict> wrong =
          Examples.verdicts(harness, 50 * hits)
              .filter(each -> kinds(Stream.of(each)).anyMatch("wrong-total"::equals));

      assertThat(wrong.limit(hits).count()).isEqualTo(hits);
    }
  }

  @Test
  void aZombieOverwritesAnUpsertOnlyIfItHasNoCondition() {
    String zombies =
        IntStream.range(0, 6)
            .mapToObj(
                i ->
                    "{kind: zombie, point: between-barriers, role: window, subtask: %d, checkpoint: %d}"
                        .formatted(i % 4, 2 + 3 * i))
            .collect(Collectors.joining(", ", "faults.pinned=[", "]"));
    Verdict failed;
    try (Harness wrong =
        open(zombies, "faults.search=none", "pipeline.options.bug=unconditional-upsert")) {
      failed =
          Examples.verdicts(wrong, 150)
              .filter(each -> each.outcome() == Outcome.FAIL)
              .findFirst()
              .orElseThrow();
    }
    assertThat(kinds(Stream.of(failed))).contains("wrong-total");
    try (Harness right = open(zombies, "faults.search=none")) {
      assertThat(right.run(failed.seed(), new Progress()).outcome()).isEqualTo(Outcome.PASS);
    }
  }

  /** The zombie counts an event that its successor found too late, so no row replaces its own. */
  @ParameterizedTest
  @ValueSource(strings = {"contract.window.tumbling=1m", AS_STAGES})
  void aZombiesLastRowMayHoldAnEventThatWasTooLate(String contract) {
    String zombies =
        IntStream.rangeClosed(1, 6)
            .mapToObj(
                i -> "{kind: zombie, point: commit-gap, role: sink, checkpoint: " + 3 * i + "}")
            .collect(Collectors.joining(", ", "faults.pinned=[", "]"));
    try (Harness harness =
        open(
            contract,
            zombies,
            "faults.search=none",
            "workload.events=4000",
            "workload.keys=100",
            "workload.too-late=10%",
            "pipeline.parallelism=1")) {
      assertThat(Examples.verdicts(harness, 7))
          .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
    }
  }

  /** In these seeds, two histories of one window count different payments. */
  @Test
  void theLastWriterWinsThoughItCountsNoMorePayments() {
    try (Harness harness = open("workload.events=20000", "workload.keys=500")) {
      assertThat(LongStream.of(6972, 13031).mapToObj(seed -> harness.run(seed, new Progress())))
          .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
    }
  }

  @ParameterizedTest
  @CsvSource({"upsert", "at-least-once", "exactly-once"})
  void aKeyThatIsTooShortOverwritesWindows(String guarantee) {
    try (Harness harness =
        open(
            "faults.search=none",
            "contract.outputs.spending.guarantee=" + guarantee,
            TABLE + ", PRIMARY KEY (card))",
            STATEMENT
                + INSERT
                + " ON CONFLICT (card) DO UPDATE SET window_start = EXCLUDED.window_start, payments = EXCLUDED.payments, cents = EXCLUDED.cents")) {
      Verdict verdict = harness.run(1, new Progress());

      assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(Outcome.FAIL);
      assertThat(kinds(Stream.of(verdict))).containsOnly("lost");
      assertThat(verdict.toString()).contains("written over");
    }
  }

  @Test
  void aTableWithNoKeyKeepsEveryVersionOfAnUpsert() {
    try (Harness harness = open("faults.search=none", TABLE + ")", STATEMENT + INSERT)) {
      assertThat(kinds(Examples.verdicts(harness, 0))).containsOnly("duplicate");
    }
  }

  @Test
  void theFenceLetsRowsFromBeforeItBeUpdated() {
    try (Harness harness =
        open(
            "pipeline.previous.jars=target/flink-jdbc.jar",
            "pipeline.previous.options.statement="
                + INSERT
                + " ON CONFLICT (card, window_start) DO UPDATE SET payments = EXCLUDED.payments, cents = EXCLUDED.cents",
            "faults.search=none",
            "faults.pinned=[{kind: upgrade, point: any-time, at: 30m}]")) {
      assertThat(Examples.verdicts(harness, 5))
          .anyMatch(each -> each.coverage().contains("hosting/with-upgrade-from-previous"))
          .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
    }
  }

  @Test
  void aTimestampWithNoZoneIsWrongOnAMachineThatIsNotOnUtc() {
    String table =
        "pipeline.tables.spending=CREATE TABLE spending (card text, window_start timestamp, payments int, cents int, writer bigint, UNIQUE (card, window_start))";
    try (Harness anywhere = open(table)) {
      assertThat(kinds(Examples.verdicts(anywhere, 8)).findAny()).isPresent();
    }
    try (Harness onUtc = open(table, "assume.utc-time-zone=true")) {
      assertThat(Examples.verdicts(onUtc, 8)).allMatch(each -> each.outcome() == Outcome.PASS);
    }
  }

  @Test
  void mysqlsUpsertPassesIfTheStoreFencesZombies() {
    try (Harness harness =
        open(
            "pipeline.options.database=jdbc:mysql://db/cards",
            STATEMENT
                + INSERT
                + " ON DUPLICATE KEY UPDATE payments = VALUES(payments), cents = VALUES(cents)",
            "pipeline.tables.spending=CREATE TABLE spending (card varchar(40), window_start datetime(3), payments int, cents int, PRIMARY KEY (card, window_start)) ENGINE=InnoDB",
            "assume.utc-time-zone=true",
            "assume.fenced-store=true")) {
      assertThat(Examples.verdicts(harness, 12))
          .allSatisfy(each -> assertThat(each.outcome()).as("%s", each).isEqualTo(Outcome.PASS));
    }
  }

  /** Each has other ways to look at the machine, and its data source spells out its defaults. */
  @ParameterizedTest
  @CsvSource({"42.2.27", "42.6.0"})
  void anOlderDriverRunsToo(String version) {
    Path driver = Path.of("../../engines/flink/jdbc/target/older-drivers", version + ".jar");
    try (Harness harness =
        open(
            "pipeline.jars=[" + driver.toAbsolutePath() + ", target/flink-jdbc.jar]",
            "pipeline.options.database=jdbc:postgresql://db/cards?loginTimeout=10",
            "pipeline.options.sink=xa",
            TABLE + ")",
            "contract.outputs.spending.guarantee=exactly-once",
            "faults.search=none")) {
      Verdict verdict = harness.run(1, new Progress());

      assertThat(verdict.outcome()).as("%s", verdict).isEqualTo(Outcome.PASS);
    }
  }

  @Test
  void aDriversSettingThatIsNotSimulatedBarsAPass() {
    String url = "pipeline.options.database=jdbc:postgresql://db/cards?ssl=true&autosave=always";
    try (Harness harness = open(url)) {
      Verdict verdict = harness.run(1, new Progress());

      assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
      assertThat(verdict.reason()).contains("autosave").doesNotContain("ssl");
    }
  }

  @Test
  void aStatementThatCannotBeReplayedIsNoFailureOfTheJob() {
    try (Harness harness =
        open(
            STATEMENT
                + INSERT
                + " ON CONFLICT ON CONSTRAINT spending_pkey DO UPDATE SET cents = pg_backend_pid()")) {
      Verdict verdict = harness.run(1, new Progress());

      assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
      assertThat(verdict.reason()).contains("the function pg_backend_pid");
    }
  }

  @Test
  void theConnectorsExactlyOnceSinkDuplicatesRows() {
    String[] sets = {
      "pipeline.options.sink=xa",
      "pipeline.tables.spending=CREATE TABLE spending (card text, window_start timestamptz, payments int, cents int)",
      "contract.outputs.spending.guarantee=exactly-once"
    };
    try (Harness faulty = open(sets)) {
      assertThat(kinds(Examples.verdicts(faulty, 40)).anyMatch("duplicate"::equals)).isTrue();
    }
    try (Harness calm =
        open(
            Stream.concat(Stream.of(sets), Stream.of("faults.search=none"))
                .toArray(String[]::new))) {
      assertThat(Examples.verdicts(calm, 4))
          .allSatisfy(each -> assertThat(each.findings()).isEmpty());
    }
  }
}
