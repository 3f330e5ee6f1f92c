package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.KeysTrials.HEAP;
import static dev.tidemark.dist.flink.KeysTrials.ROCKSDB;
import static dev.tidemark.verdict.Outcome.FAIL;
import static dev.tidemark.verdict.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The heap tells keys apart by their equals, and RocksDB by their bytes. */
class KeysByBytesIT {
  private static final String KEY = "pipeline.options.key=";
  private static final String STEP = "pipeline.options.step=";
  private static final String RESTORE = "faults.pinned=[{kind: rescale, checkpoint: 3}]";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"2.3, no-equals", "1.20, no-equals", "2.3, reused"})
  void aKeyThatIsRightOnlyAsBytesPassesOnRocksDb(String release, String key) throws Exception {
    KeysTrials trials = new KeysTrials(folder, release);

    assertThat(trials.outcomes(KEY + key, ROCKSDB, RESTORE)).containsOnly(PASS);
    assertThat(trials.outcomes(KEY + key, HEAP)).containsOnly(FAIL);
  }

  @Test
  void equalKeysWithOtherBytesFailOnRocksDbHoweverLateTheyCome() throws Exception {
    KeysTrials trials = new KeysTrials(folder, "2.3");
    String late = KEY + "noted-late";
    String many = "workload={events: 20_000, keys: 10, span: 1h}";

    assertThat(trials.outcomes(late, many, ROCKSDB, "faults.search=none")).containsOnly(FAIL);
    assertThat(trials.outcomes(late, many, HEAP, RESTORE)).containsOnly(PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "map-key, noted-map-key",
    "read-and-remove, remove-and-read",
    "overwrite-and-get, overwrite-and-walk",
    "pair-and-get, pair-and-walk",
    "least-key, first-key"
  })
  void aMapIsRocksDbsInASeedThatCopies(String right, String wrong) throws Exception {
    KeysTrials trials = new KeysTrials(folder, "2.3", 4);

    assertThat(trials.outcomes(STEP + right)).containsOnly(PASS);
    assertThat(trials.verdicts(STEP + wrong))
        .anyMatch(verdict -> verdict.outcome() == FAIL)
        .allMatch(
            verdict ->
                verdict.coverage().contains("hosting/with-copied-state")
                    == (verdict.outcome() == FAIL))
        .allMatch(
            verdict ->
                verdict.scope().notChecked().stream()
                        .anyMatch(gap -> gap.what().contains("RocksDB"))
                    == (verdict.outcome() == PASS));
  }

  /** A comparison asks only that a job agree with itself, and a cluster has one order. */
  @Test
  void aComparisonAllowsEitherOrderOfAMapButNotAStaleWalk() throws Exception {
    KeysTrials trials = new KeysTrials(folder, "2.3", 16);
    String compare =
        "contract={compare: fault-free, outputs: {results: {fields: {time: ignored}}}, inputs: {events:"
            + " {key: key, time: time, fields: {amount: long 1..99}, watermarks: {disorder: 5s, idleness: 2m}}}}";

    assertThat(trials.outcomes(compare, STEP + "first-key")).containsOnly(PASS);
    assertThat(trials.outcomes(compare, STEP + "overwrite-and-walk")).contains(FAIL);
  }
}
