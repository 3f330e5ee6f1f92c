package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.verdict.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Iceberg's own sinks on the simulated catalog. */
class IcebergIT {
  private static final String TABLE =
      "pipeline.tables.spending=CREATE TABLE spending (card string NOT NULL, window_start timestamp NOT NULL, payments bigint, cents bigint) USING iceberg ";

  @ParameterizedTest
  @CsvSource({
    "catalog=rest, 8",
    "catalog=hive, 1",
    "catalog=glue, 1",
    "catalog=hadoop to=hdfs://lake, 1",
    "catalog=none to=hdfs://lake, 1"
  })
  void anAppendPassesInEachCatalog(String options, int seeds) {
    try (Job job = Job.open("iceberg", options.split(" "))) {
      job.assertPassesAndReplays(seeds);
    }
  }

  @ParameterizedTest
  @CsvSource({"rest", "none"})
  void anUpgradeToAnotherWarehouseDoesNotPass(String catalog) {
    String moves = "pipeline.consumers={old: {to: 'hdfs://lake'}, new: {to: 'hdfs://%s'}}";
    try (Job job =
        Job.open(
            "iceberg", "catalog=" + catalog, "workload.events=1000", moves.formatted("lake-dev"))) {
      job.assertInconclusive("a reader of one table misses some");
    }
    try (Job job =
        Job.open(
            "iceberg", "catalog=" + catalog, "workload.events=1000", moves.formatted("lake/"))) {
      Job.assertPass(job.run(1));
    }
  }

  @Test
  void anUpsertPasses() {
    try (Job job = Job.open("iceberg", Job.UPSERT, Job.KEY)) {
      job.assertPassesAndReplays(6);
    }
  }

  @Test
  void anAppendWhereTheContractUpsertsLeavesDuplicates() {
    try (Job job = Job.open("iceberg", Job.UPSERT)) {
      job.assertFailsWith("duplicate");
    }
  }

  @Test
  void anUpsertByTooFewColumnsLosesRows() {
    try (Job job = Job.open("iceberg", TABLE, Job.UPSERT, "key=card")) {
      job.assertFailsWith("lost");
    }
  }

  @Test
  void anUpsertWhereTheContractKeepsEveryRowFails() {
    try (Job job = Job.open("iceberg", Job.KEY)) {
      job.assertFailsWith("malformed-output");
    }
  }

  @Test
  void aLockThatOtherProcessesHeedLetsAHadoopCatalogOnAnObjectStorePass() {
    try (Job job =
        Job.open(
            "iceberg",
            "catalog=hadoop",
            "lock=org.apache.iceberg.aws.dynamodb.DynamoDbLockManager")) {
      Job.assertPass(job.run(1));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "catalog=hadoop lock=org.apache.iceberg.util.LockManagers$InMemoryLockManager, hadoop-catalog-on-object-store",
    "catalog=hadoop, hadoop-catalog-on-object-store",
    "setting=overwrite-enabled, replaces files",
    "setting=branch value=audit, branch",
    "setting=write-format value=avro, format AVRO"
  })
  void whatIsNotSimulatedBarsAPass(String options, String reason) {
    try (Job job = Job.open("iceberg", options.split(" "))) {
      job.assertInconclusive(reason);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "api=v2, setting=flink-maintenance.rewrite.enabled, maintenance",
    "setting=distribution-mode, value=range, coordinator",
    "api=first, 'pipeline.tables.spending=CREATE TABLE other (id int) USING iceberg', no table cards.spending",
    "api=first, 'pipeline.tables.spending=CREATE TABLE spending (id text) USING iceberg', expected a type"
  })
  void whatCannotRunIsRefused(String one, String other, String reason) {
    assertThatThrownBy(
            () -> {
              try (Job job = Job.open("iceberg", one, other)) {
                job.run(1);
              }
            })
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(reason);
  }
}
