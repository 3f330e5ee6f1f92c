package dev.tidemark.dist;

import static dev.tidemark.dist.Tidemark.SMALL;
import static dev.tidemark.dist.Tidemark.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.verdict.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalRunIT {
  private static final List<String> FEW = List.of("--trials", "6", "--seed", "1", "--runners", "2");

  private Tidemark tidemark;

  @BeforeEach
  void install(@TempDir Path folder) throws Exception {
    tidemark = new Tidemark(folder);
  }

  @Test
  void aCorrectPipelinePassesAndLeavesNothingBehind() throws Exception {
    JsonNode run = tidemark.run("run", SPEC, SMALL, FEW, "--json").expect(0).json();

    assertThat(run.get("outcome").asText()).isEqualTo("pass");
    assertThat(run.get("passed").asInt()).isEqualTo(7);
    assertThat(run.get("extraSeeds")).as("for a rescale and an outage").hasSize(1);
    assertThat(run.fieldNames())
        .toIterable()
        .contains("run", "trials", "failed", "inconclusive", "findings");
    assertThat(tidemark.leftovers()).isEmpty();
  }

  @Test
  void aFailureIsExplainedAndItsPrintedCommandReplaysItExactly() throws Exception {
    String report =
        tidemark
            .run("run", SPEC, SMALL, FEW, "--set", "pipeline.options.bug=unit-ignored")
            .expect(1)
            .out();
    assertThat(report)
        .contains("wrong-total", "key ", "window ", "expected ", "actual ", "faults ", "Coverage")
        .doesNotContain("\033");
    String command =
        report.lines().filter(line -> line.startsWith("  replay ")).findFirst().orElseThrow();

    String replay =
        tidemark.paste(command.substring("  replay ".length()) + " --out kept").expect(1).out();

    assertThat(replay).contains("both digests equal those of the saved verdict");
    Path kept = tidemark.folder.resolve("kept");
    JsonNode verdict = Json.MAPPER.readTree(kept.resolve("verdict.json").toFile());
    assertThat(Digests.of(Files.readAllBytes(kept.resolve("trace.bin"))))
        .isEqualTo(verdict.get("traceSha256").asText());
    assertThat(Digests.of(Files.readAllBytes(kept.resolve("outputs.bin"))))
        .isEqualTo(verdict.get("outputSha256").asText());
    assertThat(kept.resolve("inputs.jsonl")).isNotEmptyFile();
    assertThat(kept.resolve("outputs.jsonl")).isNotEmptyFile();
  }

  @Test
  void aReplayThatDiffersFromTheSavedDigestsSaysSoLoudly() throws Exception {
    tidemark.run("run", SPEC, SMALL, "--trials=1", "--seed=987654", "--no-extra-seed").expect(0);
    for (Path saved : Folders.list(Tidemark.CACHE.resolve("history-1"))) {
      String text = saved.toString().endsWith(".jsonl") ? Files.readString(saved) : "";
      if (text.contains("\"987654\"")) {
        Files.writeString(saved, text.replaceFirst("[0-9a-f]{64}", "0".repeat(64)));
      }
    }

    assertThat(tidemark.run("replay", SPEC, SMALL, "--seed=987654").expect(2).out())
        .contains("DETERMINISM ALARM", "0".repeat(64));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INT", "TERM", "KILL"})
  void aSignalInMidRunLeavesNoProcessAndNoFile(String signal) throws Exception {
    Tidemark.Started run = tidemark.start("run", SPEC, SMALL, "--trials=500000", "--runners=2");
    try {
      Tidemark.await("it runs", () -> Files.readString(run.err()).contains("500,000 trials"));
      assertThat(tidemark.runners()).hasSize(2);

      Tidemark.signal(signal, run.process().pid());

      assertThat(run.await().err()).doesNotContain("Exception", "error");
    } finally {
      run.process().destroyForcibly();
    }
    if (signal.equals("KILL")) {
      Tidemark.await("all is gone", () -> tidemark.leftovers().isEmpty());
    }
    assertThat(tidemark.leftovers()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--trails=3 | --trials",
        "--trials=0 | --trials must be from 1",
        "--seed=99999999999999999999 | 64-bit",
        "--detach | needs --cluster",
        "--cluster=absent.yaml | absent.yaml does not exist",
        "--set=workload.evnts=5 | events",
        "--set=pipeline.jars=absent.jar | absent.jar",
        "--set=pipeline.entry-point=no.Such | no.Such",
        "--set=pipeline.options.bug=gap-los | gap-loss"
      })
  void badInputGetsOneMessageAndNoTrial(String argument, String cause) throws Exception {
    Tidemark.Result result = tidemark.run("run", SPEC, argument).expect(3);

    assertThat(result.err()).startsWith("error: ").contains(cause).doesNotContain("\tat ", "Run ");
    assertThat(result.out()).isEmpty();
    assertThat(tidemark.leftovers()).isEmpty();
  }

  @Test
  void theDemoGivesEveryAnswerThatItShould() throws Exception {
    assertThat(tidemark.run("demo").expect(0).out())
        .containsSubsequence("PASS", "duplicate", "FAIL", "Replayed exactly");
    assertThat(tidemark.leftovers()).isEmpty();
  }
}
