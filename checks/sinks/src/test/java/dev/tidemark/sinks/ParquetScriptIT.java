package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetScriptIT {
  private static final String TABLES =
      """
      SET 'execution.checkpointing.interval' = '30 s';
      CREATE TABLE payments (card STRING, fee DECIMAL(9, 2), due DATE, paid BOOLEAN, ts TIMESTAMP(3), sent TIMESTAMP_LTZ(3))
      WITH ('connector' = 'datagen');
      CREATE TABLE results PARTITIONED BY (paid) WITH ('connector' = 'filesystem', 'path' = 's3://lake/r', 'format' = 'parquet')
      LIKE payments (EXCLUDING OPTIONS);
      """;
  private static final String INSERT =
      "INSERT INTO results SELECT card, %s, due, paid, ts, sent FROM payments";

  @ParameterizedTest
  @CsvSource({"fee, PASS", "FLOOR(fee), FAIL"})
  void aScriptsParquetIsHeldToItsQuery(String fee, Outcome outcome, @TempDir Path folder)
      throws Exception {
    Files.writeString(folder.resolve("job.sql"), TABLES + INSERT.formatted(fee));
    String yaml =
        """
        pipeline: {sql: job.sql, flink-version: '1.20', jars: ['%s/*.jar']}
        assume: {script-tables: true, source-rewinds: [payments]}
        workload: {events: 500, keys: 20}
        contract: {outputs: {results: {query: "%s"}}}
        """
            .formatted(Path.of("target/lib").toAbsolutePath(), INSERT.formatted("fee"));
    LoadedSpec spec =
        SpecFile.load(Files.writeString(folder.resolve("tidemark.yaml"), yaml), List.of());
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      assertThat(harness.run(1, new Progress()).outcome()).isEqualTo(outcome);
    }
  }
}
