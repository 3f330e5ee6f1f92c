package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record counts wherever it is nested, and an exception however a launcher wraps it. */
class HiddenCausesIT {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "unused-record, PASS",
    "record-in-field, INCONCLUSIVE",
    "record-in-state, INCONCLUSIVE"
  })
  void aNestedRecordBarsAPassForAFlinkThatGivesItToKryo(String job, Outcome outcome)
      throws Exception {
    Verdict verdict = run(job);

    assertThat(verdict.outcome()).as(verdict.reason()).isEqualTo(outcome);
    assertThat(String.valueOf(verdict.reason()).contains("serializes a Java record"))
        .isEqualTo(outcome != Outcome.PASS);
  }

  @ParameterizedTest
  @CsvSource({"launched, No desk.", "launched-sql, set pipeline.entry-point"})
  void aLauncherDoesNotHideWhatTheJobThrew(String job, String words) {
    assertThatThrownBy(() -> run(job)).hasMessageContaining(words);
  }

  private Verdict run(String job) throws Exception {
    LoadedSpec loaded =
        SpecFile.load(
            new Releases(folder, "1.20").spec(job, false),
            List.of(
                "pipeline.flink-version=1.18.1",
                "assume.harmless-flink-bugs=[FLINK-32828, FLINK-35886]"));
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      return harness.run(1, new Progress());
    }
  }
}
