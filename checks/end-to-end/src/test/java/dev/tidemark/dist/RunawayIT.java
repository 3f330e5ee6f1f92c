package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunawayIT {
  private static final List<String> TIGHT =
      List.of("--runners=2", "--stall-seconds=2", "--heap=128", "--seed=1", "--json");

  private Tidemark tidemark;

  @BeforeEach
  void install(@TempDir Path folder) throws Exception {
    tidemark = new Tidemark(folder);
  }

  @AfterEach
  void nothingIsLeft() throws Exception {
    assertThat(tidemark.leftovers()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "heap, OutOfMemoryError, UnrulyPipeline.hoard",
    "wait, wait, UnrulyPipeline.waitForEver",
    "stack, StackOverflowError, UnrulyPipeline.recurse",
    "exit, exit, UnrulyPipeline.indulge"
  })
  void aTrialThatWrecksItsJvmIsInconclusiveWithItsReasonAndPlace(
      String vice, String reason, String place) throws Exception {
    JsonNode run = run(vice, "--trials=1").expect(2).json();

    assertThat(run.at("/inconclusives/0/reason").asText()).contains(reason, place);
  }

  @Test
  void aHeapTooSmallToLoadTheJobIsInconclusive() throws Exception {
    assertThat(run("heap-at-start", "--trials=1").expect(2).err()).contains("128 MiB", "--heap");
  }

  @Test
  void aHugeMessageFromMainIsCutAndNotBlamedOnTheMachine() throws Exception {
    Tidemark.Result result =
        tidemark.run("replay", Unruly.arguments(tidemark.folder, "rant-at-start"), "--seed=1");

    assertThat(result.expect(3).err()).hasSizeLessThan(200_000).contains("No table of rates");
  }

  @Test
  void aCommitWhoseEveryTrialHangsEndsAfterAFew() throws Exception {
    JsonNode run = run("loop", "--trials=20000").expect(2).json();

    assertThat(run.get("state").asText()).isEqualTo("abandoned");
    assertThat(run.at("/inconclusives/0/reason").asText())
        .contains("no progress in 2 s of CPU time", "UnrulyPipeline.spinForEver");
  }

  @Test
  void aPipelineThatFloodsItsLogIsJudgedAsUsual() throws Exception {
    Tidemark.Result result = run("flood", "--trials=2").expect(0);

    assertThat(result.out() + result.err()).doesNotContain("noise");
  }

  @Test
  void aLeakRaisesAnAlarmThatNamesTheFirstDifferingEvent() throws Exception {
    JsonNode run = run("leak", "--trials=1").json();

    assertThat(run.get("outcome").asText()).isNotEqualTo("pass");
    assertThat(run.at("/alarms/0/message").asText()).containsPattern("(?i)event [\\d,]+");
  }

  /**
   * The run rechecks at most its first failure and one sample, so only an inquest meets the third.
   */
  @Test
  void aRerunThatLooksForACauseAndDisagreesRaisesAnAlarmToo() throws Exception {
    JsonNode run =
        tidemark
            .run(
                "run",
                Unruly.arguments(tidemark.folder, "drift"),
                List.of(
                    "--runners=1",
                    "--seed=1",
                    "--trials=3",
                    "--no-extra-seed",
                    "--explain",
                    "--json"))
            .expect(1)
            .json();

    assertThat(run.get("failed").asInt()).isEqualTo(3);
    assertThat(run.get("rechecksDone").asInt()).isLessThan(3);
    assertThat(run.get("alarms").findValuesAsText("seed")).containsOnly("1", "2", "3");
  }

  private Tidemark.Result run(String vice, String trials) throws Exception {
    return tidemark.run("run", Unruly.arguments(tidemark.folder, vice), TIGHT, trials);
  }
}
