package dev.tidemark.consensus.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.consensus.LogStatus.Phase;
import dev.tidemark.consensus.snapshot.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokenDiskTest {
  @TempDir Path root;

  private static Path segment(Group group, String node, String named) throws IOException {
    return Durable.list(group.segments(node)).stream()
        .filter(file -> file.toString().contains(named))
        .findAny()
        .orElseThrow();
  }

  @Test
  void aLeaderWhoseStateCannotBeWrittenStopsAndLosesNothing() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      group.write("X");
      String broken = group.leader();
      group.state(broken).diskFull = true;

      assertThat(group.tryWrite(broken, "Y")).isFalse();
      group.await("the node to stop", () -> group.failures.containsKey(broken));
      assertThat(group.failures.get(broken)).hasMessageContaining("No space left on device");
      assertThat(group.log(broken).status().phase()).isEqualTo(Phase.STOPPED);
      group.write("Z");
      group.stop(broken);
      group.start(broken);

      assertThat(group.agreedKeys()).containsSubsequence("X", "Y", "Z");
    }
  }

  @Test
  void aFollowerWhoseLogCannotBeWrittenStops() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      group.agreedKeys();
      String broken = group.followers().get(0);
      Durable.deleteTree(group.segments(broken));

      group.write("X");

      group.await("the node to stop", () -> group.failures.containsKey(broken));
      assertThat(group.failures.get(broken)).hasMessageContaining("disk is full or failing");
    }
  }

  @Test
  void aTornLastWriteIsDroppedAndFetchedAgain() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      group.write("X " + "x".repeat(10_000));
      group.agreedKeys();
      group.stop("c");
      Durable.deleteTree(group.disk("c").resolve("state"));
      Path segment = segment(group, "c", "inprogress");
      byte[] bytes = Files.readAllBytes(segment);
      Arrays.fill(bytes, 4_096, 8_192, (byte) 0);
      Files.write(segment, bytes);
      group.start("c");

      assertThat(group.agreedKeys()).contains("X");
      group.stop("c");
      group.start("c");
      assertThat(group.agreedKeys()).contains("X");
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void aNodeWhoseOldestSegmentIsDamagedDoesNotStart() throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      group.write("X");
      group.stop("a");
      group.start("a");
      group.write("Y");
      group.stop("a");
      Path oldest =
          Durable.list(group.segments("a")).stream()
              .filter(file -> file.toString().contains("log_0-"))
              .findAny()
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(oldest);
      bytes[12] ^= 1;
      Files.write(oldest, bytes);

      assertThatThrownBy(() -> group.start("a")).hasMessageContaining(oldest + " is damaged");
    }
  }

  @Test
  void aNodeWhoseOldestSegmentIsGoneDoesNotStart() throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      group.write("X");
      group.stop("a");
      group.start("a");
      group.write("Y");
      group.stop("a");
      Files.delete(segment(group, "a", "log_0-"));

      assertThatThrownBy(() -> group.start("a")).hasMessageContaining("has lost its first entries");
    }
  }

  @ParameterizedTest
  @CsvSource({"0,true", "0,false", "1,true", "1,false"})
  void aLoneNodeWhoseOpenSegmentIsGoneOrEmptyDoesNotStart(int restarts, boolean gone)
      throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      for (int i = 0; i < restarts; i++) {
        group.write("earlier");
        group.stop("a");
        group.start("a");
      }
      group.write("acknowledged");
      group.stop("a");
      Durable.deleteTree(group.disk("a").resolve("state"));
      Path open = segment(group, "a", "inprogress");
      Files.delete(open);
      if (!gone) {
        Files.createFile(open);
      }

      assertThatThrownBy(() -> group.start("a")).hasMessageContaining("a segment is gone or cut");
    }
  }

  @Test
  void aLoneNodeWithAFlippedBitInItsOpenSegmentDoesNotStart() throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      group.write("first");
      group.write("second");
      group.stop("a");
      Durable.deleteTree(group.disk("a").resolve("state"));
      Path segment = group.segments("a").resolve("log_inprogress_0");
      byte[] bytes = Files.readAllBytes(segment);
      bytes[new String(bytes, ISO_8859_1).indexOf("first")] ^= 1;
      Files.write(segment, bytes);

      assertThatThrownBy(() -> group.start("a")).hasMessageContaining(segment + " is damaged");
      assertThat(segment).hasBinaryContent(bytes);
    }
  }

  @Test
  void aLoneNodeWhoseLogIsShorterThanItsStateStops() throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      group.write("X");
      group.write("Y");
      group.stop("a");
      Durable.deleteTree(group.disk("a").resolve("log"));
      group.start("a");

      group.await("the node to stop", () -> group.failures.containsKey("a"));
      assertThat(group.failures.get("a")).hasMessageContaining("the log was lost");
    }
  }

  @Test
  void aFolderThatIsInUseOrAnothersIsRefused() throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      assertThatThrownBy(() -> group.start("a")).hasMessageContaining("still running");
      group.stop("a");
      group.name = "other";
      assertThatThrownBy(() -> group.start("a"))
          .hasMessageContaining("belongs to member a of group test");
    }
  }

  @Test
  void aLoneNodeStartsOnNoLogThatLacksAnAcknowledgedCommand() throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      for (int i = 0; i < 10; i++) {
        group.write("command" + i + " " + "x".repeat(600));
      }
      group.stop("a");
      Durable.deleteTree(group.disk("a").resolve("state"));
      Path open = segment(group, "a", "inprogress");
      byte[] whole = Files.readAllBytes(open);
      int end = new String(whole, ISO_8859_1).lastIndexOf("xxxx");

      for (int kept = end; kept > 0; kept -= 97) {
        for (int size : new int[] {kept, whole.length}) {
          byte[] cut = Arrays.copyOf(Arrays.copyOf(whole, kept), size);
          Files.write(open, cut);
          assertThatThrownBy(() -> group.start("a")).hasMessageContaining("is damaged");
          assertThat(open).hasBinaryContent(cut);
        }
      }
    }
  }

  @Test
  void aLoneNodeStartsAfterAPowerCutThatLeftAHoleInWhatItHadNotAcknowledged() throws Exception {
    try (Group group = new Group(root, 1).startFounders()) {
      group.write("acknowledged");
      Path reached = group.disk("a").resolve("log/reached");
      String atTheCut = Files.readString(reached);
      group.write("unsynced " + "x".repeat(3_000));
      group.write("behind");
      group.stop("a");
      Durable.deleteTree(group.disk("a").resolve("state"));
      Path open = segment(group, "a", "inprogress");
      byte[] bytes = Files.readAllBytes(open);
      Arrays.fill(bytes, 1_024, 1_536, (byte) 0);
      Files.write(open, bytes);

      Files.writeString(reached, Long.toString(Long.parseLong(atTheCut)));
      assertThatThrownBy(() -> group.start("a"))
          .as("with an earlier release's note, which vouches for no end")
          .hasMessageContaining("is damaged");
      Files.writeString(reached, atTheCut);
      group.start("a");

      assertThat(group.agreedKeys()).containsExactly("acknowledged", "marker");
    }
  }
}
