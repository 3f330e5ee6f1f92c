package dev.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerCommandTest {
  private static String machineOf(Path data, @Nullable String name) throws IOException {
    WorkerCommand command = new WorkerCommand();
    command.node = new NodeOptions();
    command.node.data = data;
    command.name = name;
    return command.machineId();
  }

  @Test
  void aMachineOutlastsItsDataFolder(@TempDir Path folder) throws IOException {
    assertThat(machineOf(folder.resolve("wiped"), null))
        .isEqualTo(machineOf(folder.resolve("kept"), null));
  }

  @Test
  void aRenamedWorkerStaysOnItsMachine(@TempDir Path folder) throws IOException {
    assertThat(machineOf(folder, "first")).isEqualTo("first");
    assertThat(machineOf(folder, "second")).isEqualTo("first");
  }

  @Test
  void onlySystemsWithDifferentIdsAreDifferentMachines(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("machine-id");
    assertThat(SystemId.of(file)).isEqualTo(SystemId.NONE);
    assertThat(SystemId.of(Files.writeString(file, ""))).isEqualTo(SystemId.NONE);
    assertThat(SystemId.of(Files.writeString(file, "uninitialized\n"))).isEqualTo(SystemId.NONE);

    String one = SystemId.of(Files.writeString(file, "a".repeat(32) + "\n"));
    assertThat(one).startsWith("id-").doesNotContain("aaaaaa");
    assertThat(SystemId.of(Files.writeString(file, "b".repeat(32) + "\n"))).isNotEqualTo(one);
  }
}
