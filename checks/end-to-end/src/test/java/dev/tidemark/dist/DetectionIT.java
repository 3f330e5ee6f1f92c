package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Quick, seeded versions of the measurements in docs/detection.md. */
class DetectionIT {
  /** Each runner has to compile the harness, which costs more than its share of so few trials. */
  private static final String RUNNERS =
      "--runners=" + Math.min(6, Runtime.getRuntime().availableProcessors());

  private Tidemark tidemark;

  @BeforeEach
  void install(@TempDir Path folder) throws IOException {
    tidemark = new Tidemark(folder);
  }

  /** At 100 trials, the floors of 2% and 25% are 2 and 25 catches. */
  @Test
  void everyPlantedBugIsCaughtWithItsFindingAndTheControlPasses() throws Exception {
    JsonNode table =
        tidemark
            .run(
                "bugs",
                "--trials=100",
                "--random-trials=0",
                "--seed=1",
                "--json",
                RUNNERS,
                Tidemark.SMALL)
            .expect(0)
            .json();
    assertThat(table.get("bugs")).hasSize(30);
    SoftAssertions.assertSoftly(
        softly -> {
          for (JsonNode bug : table.get("bugs")) {
            String name = bug.get("name").asText();
            softly
                .assertThat(bug.at("/targeted/caught").asInt())
                .as(bug.toString())
                .isGreaterThanOrEqualTo(name.startsWith("gap-") ? 25 : 2);
          }
        });
  }

  /** The two that are left out cannot show in small trials. */
  @Test
  void theBugsFromPublicReportsAreCaught() throws Exception {
    Path spec = Tidemark.HOME.resolve("examples/field-reports/tidemark.yaml");
    JsonNode table =
        tidemark
            .run(
                "bugs",
                spec,
                "--trials=200",
                "--random-trials=0",
                "--seed=1",
                "--json",
                RUNNERS,
                Tidemark.SMALL)
            .expect(2)
            .json();
    assertThat(table.get("bugs"))
        .hasSize(11)
        .filteredOn(bug -> bug.at("/targeted/caught").asInt() == 0)
        .extracting(bug -> bug.get("name").asText())
        .containsExactly("hash-as-key", "partial-end-commit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reference", "sliding", "sessions"})
  void aCorrectPipelinePassesOverVariedShapes(String example) throws Exception {
    Path spec = Tidemark.HOME.resolve("examples").resolve(example).resolve("tidemark.yaml");
    assertThat(
            tidemark
                .run("soak", spec, "--shapes=16", "--trials=25", "--seed=1", RUNNERS)
                .expect(0)
                .out())
        .contains("400 trials over 16 shapes", "0 failed, 0 inconclusive");
  }

  /** With 100 events in six hours, a source finishes while the others are idle. */
  @Test
  void theGuardKeepsWindowsShutThatTheEndOfTimePurged() throws Exception {
    Path spec = Tidemark.HOME.resolve("examples/flink-risk/tidemark.yaml");
    assertThat(
            tidemark
                .run("soak", spec, "--shapes=1", "--trials=50", "--seed=951", RUNNERS)
                .expect(0)
                .out())
        .contains("0 failed, 0 inconclusive");
  }

  @Test
  void aSoakThatFailsGivesACommandThatReplaysTheFailure() throws Exception {
    String bug = "--set=pipeline.options.bug=late-both-routes";
    String err =
        tidemark
            .run(
                "soak",
                bug,
                "--shapes=4",
                "--trials=2",
                "--seed=1",
                "--runners=1",
                "--runner-option=-Xlog:gc:file=" + tidemark.folder.resolve("jvm-%p.log"))
            .expect(1)
            .err();
    String replay = err.lines().filter(line -> line.contains(" replay ")).findFirst().orElseThrow();
    assertThat(tidemark.paste(replay).expect(1).out()).contains("late-misrouted");
    assertThat(tidemark.folder.toFile().list((folder, name) -> name.startsWith("jvm-")))
        .as("a JVM for each shape")
        .hasSize(4);
  }

  @Test
  void aPipelineWithoutACatalogueOrAnUnknownBugIsBadInput() throws Exception {
    Path sliding = Tidemark.HOME.resolve("examples/sliding/tidemark.yaml");
    assertThat(tidemark.run("bugs", sliding).expect(3).err()).contains("no planted bugs");
    assertThat(tidemark.run("bugs", "--bug=gap-los").expect(3).err()).contains("gap-loss");
  }
}
