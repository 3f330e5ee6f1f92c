package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.Tidemark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A draft takes from the connectors which topics are tables, and asks for a database's. */
class DraftedTablesIT {
  @TempDir Path folder;

  @Test
  void aJobOnChangelogsAndUpsertsPassesItsDraft() throws Exception {
    Path spec = folder.resolve("tidemark.yaml");
    Path jars = Examples.file("flink-changelog", "target");
    new Tidemark(folder)
        .run(
            "init",
            jars.resolve("flink-changelog.jar"),
            jars.resolve("kafka-connector.jar"),
            jars.resolve("kafka-clients.jar"),
            "--entry-point=com.example.bank.BankJob",
            "--out",
            spec)
        .expect(0);

    String draft = Files.readString(spec).replaceAll(" *#.*", "");
    assertThat(draft.replaceAll("\\s+", " "))
        .contains("accounts: changelog: debezium key: account ")
        .contains("owners: changelog: upsert key: owner key-format: json ")
        .contains("balances: format: json guarantee: upsert key: owner ")
        .contains("holdings: format: json guarantee: upsert key: account ");
    // The job's own code reads the third topic, so no connector says what it holds.
    TimeRun.of(
            folder,
            draft,
            LongStream.of(1, 2),
            "workload.events=2000",
            "contract.inputs.cards={changelog: debezium, key: card, fields: {cap: long, tier: [BASIC, GOLD]}}")
        .assertEachTrialPasses();
  }

  @Test
  void aJdbcSinkIsNotReplacedAndNothingRunsBeforeItHasItsTable() throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    Path spec = folder.resolve("tidemark.yaml");
    tidemark
        .run(
            "init",
            Examples.file("flink-jdbc", "target/flink-jdbc.jar"),
            "--out",
            spec,
            "--",
            "--brokers",
            "kafka:9092",
            "--database",
            "jdbc:postgresql://db/cards")
        .expect(0);

    assertThat(spec)
        .content()
        .containsPattern("tables:.*\\s+spending: FILL_IN")
        .contains("guarantee: FILL_IN")
        .doesNotContain("sink-guarantee");
    String guarantee = "--set=contract.outputs.spending.guarantee=at-least-once";
    assertThat(tidemark.run("check", spec, guarantee).expect(3).err())
        .contains("still a draft", "spending: FILL_IN");
  }
}
