package dev.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.cli.local.FolderCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class UpCommandTest {
  @TempDir Path folder;

  private void up(String... more) throws Exception {
    UpCommand command = new UpCommand();
    new CommandLine(command)
        .parseArgs(
            Stream.concat(Stream.of("--dir=" + folder.resolve("cluster")), Stream.of(more))
                .toArray(String[]::new));
    command.call();
  }

  @Test
  void aRestoreThatDidNotFinishBeginsAgainAndNothingStartsWithoutIt() throws Exception {
    String restore = "--restore=" + Files.writeString(folder.resolve("backup"), "none");

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> up(restore)).hasMessageContaining("is not a backup");
      assertThatThrownBy(this::up).hasMessageContaining("did not finish. Repeat it");
    }
  }

  @Test
  void anEarlierReleasesPlanGivesWorkersOnlyOptionsThatTheyTake() throws Exception {
    Files.writeString(
        folder.resolve("cluster.yaml"),
        "{version: 1, workers: 1, workerArguments: [--runners=2, --warm-up=/job.yaml]}");

    assertThat(new FolderCluster(folder, false).plan().workerArguments())
        .containsExactly("--runners=2");
  }
}
