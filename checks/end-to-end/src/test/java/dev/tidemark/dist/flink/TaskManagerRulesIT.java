package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.KeysTrials.HEAP;
import static dev.tidemark.verdict.Outcome.INCONCLUSIVE;
import static dev.tidemark.verdict.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.explain.evidence.LogLines;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a task manager refuses or breaks on is not let through by any seed. */
class TaskManagerRulesIT {
  private static final String STEP = "pipeline.options.step=";

  @TempDir Path folder;

  @Test
  void aKeyOfAnotherTaskThrowsWithShortcutsToo() throws Exception {
    assertThat(new KeysTrials(folder, "2.3").verdicts(STEP + "stray-key"))
        .map(Verdict::reason)
        .allSatisfy(reason -> assertThat(reason).contains("is not in KeyGroupRange"));
  }

  @Test
  void aSerializerThatGoesWrongLateIsNamed() throws Exception {
    KeysTrials trials = new KeysTrials(folder, "2.3");
    String calm = "faults.search=none";

    assertThat(trials.outcomes(STEP + "deep-copy", HEAP, calm)).containsOnly(PASS);
    assertThat(trials.verdicts(STEP + "shallow-when-large", HEAP, calm))
        .map(Verdict::reason)
        .allSatisfy(reason -> assertThat(reason).contains("changes with its original"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.20", "2.3"})
  void aReplayHasTheJobsLogAndTheSameVerdict(String release) throws Exception {
    try (Harness harness = new KeysTrials(folder, release).open(STEP + "logs")) {
      List<String> lines = new ArrayList<>();
      LogLines log = new LogLines(harness.spec(), line -> lines.add(line.text()));

      Verdict replayed = harness.record(1, folder.resolve("out"), new Progress(), log);

      assertThat(replayed.outcome()).isEqualTo(PASS);
      assertThat(replayed).isEqualTo(harness.run(1, new Progress()));
      assertThat(lines)
          .anyMatch(
              line ->
                  line.matches(
                      "0:1\\d:\\S+ WARN  .+\\[\\d] attempt \\d+ \\S+KeysJob - \\S+ has Spoiled\\{calls=0}"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.20", "2.3"})
  void aJobGetsFlinksOwnSlf4j(String release) throws Exception {
    KeysTrials trials = new KeysTrials(folder, release);

    assertThat(trials.outcomes(STEP + "slf4j-1")).containsOnly(PASS);
    assertThat(trials.verdicts(STEP + "slf4j-2"))
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(INCONCLUSIVE);
              assertThat(verdict.reason()).contains("Logger.atInfo");
            });
  }
}
