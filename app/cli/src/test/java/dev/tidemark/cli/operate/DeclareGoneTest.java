package dev.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.setup.ClusterSetup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Which member's key the command presents. */
class DeclareGoneTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  @TempDir Path folder;

  @Test
  void theFileThatWasWrittenLastIsTakenWhereverItIsListed() throws IOException {
    for (String renewed : MEMBERS) {
      for (String member : MEMBERS) {
        write(member, 1_000);
      }
      Path newest = write(renewed, 2_000);

      assertThat(chosen()).isEqualTo(newest);
    }
  }

  @Test
  void aNamedFileIsTakenThoughAnotherIsNewer() throws IOException {
    Path older = write("a", 1_000);
    write("b", 2_000);

    assertThat(chosen("--config=" + older)).isEqualTo(older);
  }

  @Test
  void aFolderWithNoMembersFileIsRefusedWithTheCure() {
    assertThatThrownBy(this::chosen).hasMessageContaining("--config");
  }

  private Path write(String member, long atMillis) throws IOException {
    Path file = ClusterSetup.coordinatorFile(folder, member);
    Files.createDirectories(file.getParent());
    return Files.setLastModifiedTime(Files.writeString(file, ""), FileTime.fromMillis(atMillis));
  }

  private Path chosen(String... options) throws IOException {
    Stream<String> always = Stream.of("--cluster=" + folder.resolve(ClusterSetup.ADMIN), "d");
    String[] arguments = Stream.concat(Stream.of(options), always).toArray(String[]::new);
    return CommandLine.populateCommand(new MembershipCommands.DeclareGone(), arguments)
        .membersFile();
  }
}
