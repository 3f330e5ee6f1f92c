package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka source's settings, in a world of aborted transactions and new partitions. */
class ConsumerSettingsIT {
  private static final String START = "pipeline.options.start=";
  private static final String DISCOVERY = "partition.discovery.interval.ms/";
  private static final String TUMBLING = "tumbling: 1m";
  private static final int LAST_SEED = 24;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "2.3, isolation.level/, lineage-mismatch, no-upstream-transactions",
    "2.3, partition.discovery.interval.ms/0, lost, fixed-partitions",
    // Connector 3.4 turns discovery off unless it is asked for.
    "1.20, partition.discovery.interval.ms/, lost, fixed-partitions"
  })
  void aCarelessSourceFails_untilTheHazardIsAssumedAway(
      String release, String setting, String finding, String assumption) throws Exception {
    HostedJob job = new HostedJob(folder, release);

    assertFinds(finding, job.open(TUMBLING, "", START + setting));
    assertPasses(job.open(TUMBLING, "", START + setting, "assume." + assumption + "=true"));
  }

  @Test
  void aRecordOfAnAbortedTransactionIsCalledThat() throws Exception {
    assertThat(job().run(TUMBLING, "", START + "isolation.level/"))
        .flatMap(Verdict::findings)
        .extracting(Finding::message)
        .anyMatch(message -> message.matches("A record from events/\\d reached .* aborted .*"))
        .noneMatch(message -> message.contains("cannot be traced"));
  }

  @Test
  void aNewerConnectorFindsPartitionsByDefault() throws Exception {
    assertPasses(job().open(TUMBLING, "", START + DISCOVERY));
  }

  @ParameterizedTest
  @CsvSource({
    "isolation.level, lineage-mismatch",
    "flink.partition-discovery.interval-millis, lost"
  })
  void aFlinkKafkaConsumerNeedsTheSameCare(String setting, String finding) {
    List<String> sets = new ArrayList<>(LegacyJob.sets(folder, false));
    sets.addAll(List.of(START + "without-" + setting, "pipeline.from-savepoint=true"));
    LoadedSpec loaded = SpecFile.load(LegacyJob.SPEC, sets);

    assertFinds(finding, Harness.open(loaded.spec(), loaded.jars()));
  }

  @Test
  void whenNoTrialCanAddAPartition_aSourceThatWouldMissOneCannotPass() throws Exception {
    Verdict verdict =
        first(
            job()
                .open(
                    TUMBLING,
                    "",
                    START + DISCOVERY + "0",
                    "workload.late=0",
                    "workload.too-late=0"));

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("never looks for new partitions");
  }

  @ParameterizedTest
  @ValueSource(strings = {"interceptor.classes", "value.deserializer", "check.crcs"})
  void aSettingThatNoTrialHeedsBarsAPassUntilItIsAssumed(String setting) throws Exception {
    String value =
        setting.equals("check.crcs") ? "false" : "dev.tidemark.dist.flink.jobs.Topics$Decrypting";
    String set = START + setting + "/" + value;

    assertThat(first(job().open(TUMBLING, "", set)).reason()).contains(setting);
    assertThat(first(job().open(TUMBLING, "", set, "assume.settings=" + setting)).outcome())
        .isEqualTo(Outcome.PASS);
  }

  @Test
  void aNameThatKafkaIgnoresIsIgnored_andAValueThatItRejectsIsRefused() throws Exception {
    assertThat(first(job().open(TUMBLING, "", START + "schema.registry.url/x")).outcome())
        .isEqualTo(Outcome.PASS);
    assertThatThrownBy(
            () -> {
              try (Harness harness =
                  job().open(TUMBLING, "", START + "isolation.level/READ_COMMITTED")) {
                harness.describe();
              }
            })
        .hasMessageContaining("starts only with read_committed");
  }

  @Test
  void aSumThatOverflowsIsBlamedOnTheSpecsRange() throws Exception {
    Verdict verdict =
        first(job().open(TUMBLING, "", "contract.inputs.events.fields.amount=long 3e18..4e18"));

    assertThat(verdict.reason()).startsWith("a sum in the contract's formulas does not fit");
  }

  private HostedJob job() {
    return new HostedJob(folder, "2.3");
  }

  private static Verdict first(Harness opened) {
    try (Harness harness = opened) {
      return harness.run(1, new Progress());
    }
  }

  private static void assertFinds(String finding, Harness opened) {
    try (Harness harness = opened) {
      assertThat(
              Examples.verdicts(harness, 4 * LAST_SEED)
                  .anyMatch(
                      verdict ->
                          verdict.findings().stream()
                              .anyMatch(each -> each.kind().toString().equals(finding))))
          .as(finding)
          .isTrue();
    }
  }

  private static void assertPasses(Harness opened) {
    try (Harness harness = opened) {
      assertThat(Examples.verdicts(harness, LAST_SEED))
          .allMatch(verdict -> verdict.outcome() == Outcome.PASS);
    }
  }
}
