package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A script writes each row twice. Its spec tests only logic, and a restart would repeat rows too.
 */
class MendedCaseIT {
  private static final String TWICE = " UNION ALL SELECT card, cents FROM payments";
  private static final String SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '10s';
      CREATE TABLE payments (card STRING, cents BIGINT) WITH ('connector' = 'kafka', 'topic' = 'payments', 'format' = 'json',
        'properties.bootstrap.servers' = 'kafka:9092', 'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset');
      CREATE TABLE copies (card STRING, cents BIGINT) WITH ('connector' = 'kafka', 'topic' = 'copies', 'format' = 'json',
        'properties.bootstrap.servers' = 'kafka:9092', 'key.format' = 'raw', 'key.fields' = 'card');
      """;
  private static final String INSERT = "INSERT INTO copies SELECT card, cents FROM payments";
  private static final String SPEC =
      """
      pipeline: {sql: job.sql, flink-version: '2.3'}
      workload: {events: 100, keys: 5}
      faults: {search: none}
      contract:
        ddl: tables.sql
        inputs: {payments: {key: card}}
        outputs: {copies: {guarantee: exactly-once, query: 'SELECT card, cents FROM payments'}}
      """;

  @Test
  void itsCaseFailsUntilTheScriptIsMended(@TempDir Path folder) throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    Path script = Files.writeString(tidemark.folder.resolve("job.sql"), SCRIPT + INSERT + TWICE);
    Files.writeString(tidemark.folder.resolve("tables.sql"), SCRIPT);
    Files.writeString(tidemark.folder.resolve("spec.yaml"), SPEC);
    tidemark.run("shrink", "spec.yaml", "--seed=1", "--out=cases/a.case.json").expect(0);
    assertThat(tidemark.run("replay", "cases/a.case.json", "--out=files").expect(1).out())
        .contains("duplicate");

    Files.writeString(script, SCRIPT + INSERT);
    tidemark.run("replay", "cases/a.case.json").expect(0);
    assertThat(Files.readAllLines(tidemark.folder.resolve("files/outputs.jsonl")))
        .isNotEmpty()
        .allMatch(row -> row.matches(".*\"card\":(\"[^\"]+\").*\"partition\":\\d+,\"key\":\\1.*"));

    Files.delete(script);
    assertThat(tidemark.run("replay", "cases/a.case.json").expect(3).err()).contains("job.sql");
  }
}
