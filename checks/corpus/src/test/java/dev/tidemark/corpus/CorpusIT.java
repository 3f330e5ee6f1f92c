package dev.tidemark.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorpusIT {
  private static final Path ROOT = Path.of("../..");

  @TempDir Path folder;

  @Test
  void whatWasJustFrozenIsTheSameInNewJvms_andAnEditedVerdictIsNoticed() throws IOException {
    Path file = folder.resolve("frozen.txt");
    String frozen = "--frozen=" + file;
    String jobs = "example-reference/(right|unit-ignored)$";
    run(0, frozen, jobs, "--freeze");
    assertThat(run(0, frozen, jobs, "--runners=1"))
        .contains("of 2 jobs: 0 judged otherwise", "0 differ in any byte");

    Files.writeString(
        file, Files.readString(file).replaceFirst(" pass finished - ", " fail finished lost "));

    assertThat(run(1, frozen, jobs))
        .contains(
            "TURNED window/example-reference/right",
            "seed 0: fail finished lost",
            "1 judged otherwise");
  }

  @Test
  void aJobThatIsNotFrozenOrDoesNotExistIsRefused() {
    assertThat(run(2, "--frozen=" + folder.resolve("none"), "example-sliding"))
        .contains("window/example-sliding/right are not frozen");
    assertThat(run(2, "no-such-job")).contains("No job's name has [no-such-job]");
  }

  private String run(int exitCode, String... arguments) {
    StringWriter said = new StringWriter();
    String[] all =
        Stream.concat(Stream.of("--out=" + folder), Stream.of(arguments)).toArray(String[]::new);
    assertThat(CorpusCommand.execute(ROOT, new PrintWriter(said, true), all))
        .as("exit code after%n%s", said)
        .isEqualTo(exitCode);
    return said.toString();
  }
}
