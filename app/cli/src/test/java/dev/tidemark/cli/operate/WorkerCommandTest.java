package dev.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerCommandTest {
  private static String machineOf(Path data) throws IOException {
    WorkerCommand command = new WorkerCommand();
    command.node = new NodeOptions();
    command.node.data = data;
    return command.machineId();
  }

  @Test
  void aMachineLastsAsLongAsItsDataFolder(@TempDir Path folder) throws IOException {
    String first = machineOf(folder.resolve("kept"));

    assertThat(machineOf(folder.resolve("kept"))).isEqualTo(first);
    assertThat(machineOf(folder.resolve("wiped")))
        .as("expected to fail: wiped-worker-is-its-own-witness")
        .isNotEqualTo(first);
  }
}
