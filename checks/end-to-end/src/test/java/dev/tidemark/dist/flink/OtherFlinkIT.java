package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Subject;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job that is deployed on another Flink than the host gets no verdict where the two differ. */
class OtherFlinkIT {
  private static final String TABLES =
      """
      SET 'table.local-time-zone' = 'UTC';
      SET 'execution.checkpointing.interval' = '10s';
      CREATE TABLE accounts (id BIGINT, cents BIGINT, PRIMARY KEY (id) NOT ENFORCED)
      WITH ('topic' = 'accounts', %1$s);
      CREATE TABLE limits (id BIGINT, cap BIGINT, PRIMARY KEY (id) NOT ENFORCED)
      WITH ('topic' = 'limits', %1$s);
      CREATE TABLE changes (id BIGINT, cents BIGINT, PRIMARY KEY (id) NOT ENFORCED)
      WITH ('connector' = 'kafka', 'topic' = 'changes', 'format' = 'debezium-json',
        'properties.bootstrap.servers' = 'kafka:9092', 'scan.startup.mode' = 'earliest-offset',
        'properties.isolation.level' = 'read_committed');
      CREATE TABLE rows_out (id BIGINT, n BIGINT, PRIMARY KEY (id) NOT ENFORCED)
      WITH ('topic' = 'rows_out', %1$s, 'sink.delivery-guarantee' = 'exactly-once',
        'sink.transactional-id-prefix' = 'out', 'properties.transaction.timeout.ms' = '900000');
      """
          .formatted(
              """
              'connector' = 'upsert-kafka', 'properties.bootstrap.servers' = 'kafka:9092',
              'properties.isolation.level' = 'read_committed', 'key.format' = 'json', 'value.format' = 'json'""");
  private static final String LEFT_JOIN =
      "SELECT a.id, cap AS n FROM accounts a LEFT JOIN limits l ON a.id = l.id";

  @TempDir Path folder;

  @Test
  void aBugThatOnlyTheDeployedReleaseHasBarsAPassUntilItIsAssumed() {
    Verdict old = example("pipeline.flink-version=1.20.0");

    assertThat(old.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(old.reason()).contains("Flink 1.20.0", "harmless-flink-bugs: [FLINK-35886]");
    assertThat(
            example("pipeline.flink-version=1.20.0 assume.harmless-flink-bugs=[FLINK-35886]")
                .outcome())
        .isEqualTo(Outcome.PASS);
  }

  @ParameterizedTest
  @CsvSource({"1.20.1, 1", "1.20, 1", "1.20.5, 0"})
  void aPassOnAnotherReleaseListsThatAsAssumed(String release, int lines) {
    Verdict verdict = example("pipeline.flink-version=" + release);

    assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
    assertThat(verdict.assumed())
        .filteredOn(line -> line.key().contains(" acts as "))
        .hasSize(lines)
        .map(Scope.Assumed::key)
        .allMatch(("Flink " + release + " acts as 1.20.5")::equals);
  }

  @Test
  void aBugThatOnlyTheHostHasFailsNoJob() throws IOException {
    String[] sets = {
      "workload={events: 2000, keys: 100, inputs: {limits: {share: 60%}}}",
      "contract.outputs.rows_out={key: id, query: '%s'}".formatted(LEFT_JOIN)
    };
    Verdict mended = script("2.3.1", "INSERT INTO rows_out " + LEFT_JOIN, sets);

    assertThat(mended.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(mended.reason()).contains("lost", "FLINK-40809", "cure");
    assertThat(script("2.3.0", "INSERT INTO rows_out " + LEFT_JOIN, sets).findings())
        .isNotEmpty()
        .allMatch(finding -> finding.message().contains("FLINK-40809"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1.20.1 | SELECT 1, COUNT(*) FILTER (WHERE cents > 5) FROM accounts                       | 30687
          1.20.1 | SELECT cents, COUNT(*) FILTER (WHERE id > 5) FROM accounts GROUP BY cents       |
          1.20.2 | SELECT 1, COUNT(*) FILTER (WHERE cents > 5) FROM accounts                       |
          1.20.3 | SELECT 1, VAR_POP(cents) FILTER (WHERE id > 5) FROM accounts                    | 38400
          1.20.1 | SELECT * FROM changes                                                           |
          1.20.1 | SELECT * FROM changes /*+ OPTIONS('debezium-json.ignore-parse-errors'='true') */ | 36549
          1.20.6 | SELECT cents, COUNT(*) FROM accounts GROUP BY cents                             |
          1.20.6 | BATCHES SELECT cents, COUNT(*) FROM accounts GROUP BY cents                     | 35661
          2.3.1  | SELECT a.id, cap FROM accounts a JOIN limits l ON a.id = l.id                   |
          2.3.1  | SELECT a.id, cap FROM accounts a JOIN limits l ON a.id = l.id AND cents > cap   | 40841
          2.3.1  | SELECT * FROM accounts WHERE id IN (SELECT id FROM limits)                      | 40809
          2.3    | SELECT * FROM accounts WHERE id IN (SELECT id FROM limits)                      |
          2.3.1  | SELECT cents, MAX(id) FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY cents ORDER BY id) AS r FROM accounts) WHERE r = 1 GROUP BY cents | 39966
          """)
  void onlyAJobWithTheFeatureMeetsADifference(String release, String select, String bug)
      throws IOException {
    String batches =
        """
        SET 'table.exec.mini-batch.enabled' = 'true'; SET 'table.exec.mini-batch.size' = '10';
        SET 'table.exec.mini-batch.allow-latency' = '1s';
        SET 'table.optimizer.agg-phase-strategy' = 'ONE_PHASE';
        """;
    Verdict verdict =
        script(
            release,
            (select.startsWith("BATCHES") ? batches : "")
                + "INSERT INTO rows_out "
                + select.replace("BATCHES", ""));

    List<Scope.Gap> apart =
        verdict.notChecked().stream()
            .filter(gap -> gap.subject().kind() != Subject.Kind.FLINKS_BUG)
            .toList();

    assertThat(verdict.size()).as(verdict.reason()).isNotNull();
    assertThat(
            Pattern.compile("(?<=FLINK-)\\d+")
                .matcher(apart.toString())
                .results()
                .map(MatchResult::group)
                .distinct())
        .isEqualTo(bug == null ? List.of() : List.of(bug));
  }

  @Test
  void anUpgradeWithinAMajorVersionIsTested() {
    String sets =
        "pipeline.flink-version=1.20.5 pipeline.previous.jars=target/flink-json.jar pipeline.previous.flink-version=";

    try (Harness harness = Examples.open("flink-json", "workload.events=2000 " + sets + "1.18")) {
      assertThat(Examples.verdicts(harness, 3))
          .allMatch(each -> each.outcome() == Outcome.PASS)
          .allMatch(each -> each.assumed().toString().contains("Flink 1.18 saves"))
          .anyMatch(each -> each.coverage().contains(RestoreCells.UPGRADE_FROM_PREVIOUS));
    }
    assertThatThrownBy(() -> example(sets + "2.0")).hasMessageContaining("two major versions");
  }

  @Test
  void sqlThatThePreviousFlinkPlannedIsInconclusive() throws IOException {
    Verdict verdict =
        script(
            "2.3",
            "INSERT INTO rows_out SELECT * FROM accounts",
            "pipeline.previous.flink-version=2.2");

    assertThat(verdict.reason()).contains("previous release is deployed on Flink 2.2", "same-plan");
  }

  @Test
  void aTeamsOwnFlinkRunsItsTrials() {
    String jars = "workload.events=2000 pipeline.flink-jars=../../flink/2.2/*.jar ";

    try (Harness own = Examples.open("flink-risk", jars + "pipeline.flink-version=2.2.1")) {
      Verdict verdict = own.run(1, new Progress());

      assertThat(own.describe().get(0)).isEqualTo("Host: Flink 2.2.1, from pipeline.flink-jars.");
      assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
      assertThat(verdict.assumed()).noneMatch(line -> line.key().contains(" acts as "));
    }
    assertThatThrownBy(() -> Examples.open("flink-risk", jars + "pipeline.flink-version=2.2.2"))
        .hasMessageContaining("pipeline.flink-jars has Flink 2.2.1");
  }

  private static Verdict example(String sets) {
    try (Harness harness = Examples.open("flink-json", "workload.events=2000 " + sets)) {
      return harness.run(1, new Progress());
    }
  }

  private Verdict script(String release, String statements, String... sets) throws IOException {
    Files.writeString(folder.resolve("job.sql"), TABLES + statements + ";");
    String spec =
        """
        pipeline: {sql: job.sql, flink-version: '%s'}
        workload: {events: 200, keys: 10}
        faults: {search: none}
        """
            .formatted(release);
    LoadedSpec loaded =
        Scripts.loadTrusting(Files.writeString(folder.resolve("tidemark.yaml"), spec), sets);
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      return harness.run(0, new Progress());
    }
  }
}
