package dev.tidemark.cli.starter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.support.Builds;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.spec.Assume;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfirmCommandTest {
  private static final List<String> LINES =
      List.of(
          "pipeline: {name: p, entry-point: P}",
          "contract:",
          "  compare: fault-free",
          "  inputs: {events: {format: json, key: k, time: t, watermarks: 1s}}",
          "  outputs: {results: {format: json}}");

  @TempDir Path folder;

  private static Submission.Build buildOf(Path spec) {
    LoadedSpec loaded = new LoadedSpec(SpecFile.loadWithoutJars(spec, List.of()), List.of());
    return Builds.of(loaded, loaded.spec());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n"})
  void aDraftStaysOneWhileAnyLineThatChecksLessIsMarked(String lineEnd) throws IOException {
    for (int weak = 0; weak < 1 << LINES.size(); weak++) {
      Yaml yaml = new Yaml();
      for (int line = 0; line < LINES.size(); line++) {
        if (((weak >> line) & 1) == 1) {
          yaml.weaken(0, LINES.get(line), "checks less");
        } else {
          yaml.confirm(0, LINES.get(line), "as the job has it");
        }
      }
      ConfirmCommand command = new ConfirmCommand();
      command.spec =
          Files.writeString(
              folder.resolve("tidemark.yaml"), yaml.toString().strip().replace("\n", lineEnd));

      var build = buildOf(command.spec);
      command.call();
      assertThat(buildOf(command.spec)).as("whose failures count").isEqualTo(build);
      String once = Files.readString(command.spec);
      command.call();

      assertThat(Files.readString(command.spec))
          .isEqualTo(once)
          .doesNotContain("as the job has it");
      assertThat(once.lines().filter(line -> line.contains("checks less")))
          .hasSize(Integer.bitCount(weak));
      Assume assume = SpecFile.loadWithoutJars(command.spec, List.of()).assume();
      assertThat(assume.isDraft()).isEqualTo(weak != 0);
      assertThat(assume.isCopied()).isEqualTo(Integer.bitCount(weak) < LINES.size());
    }
  }
}
