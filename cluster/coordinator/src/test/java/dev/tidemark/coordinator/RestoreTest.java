package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.LandmarkFiles;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class RestoreTest {
  @TempDir static Path source;
  private static Path backup;
  private static StoredRun stored;

  @TempDir Path folder;

  @BeforeAll
  static void backUp() throws Exception {
    try (TestCluster cluster = new TestCluster(source, 1).startAll()) {
      stored = StoredRun.in(cluster, 1);
      backup = source.resolve("backup");
      cluster.client(ClusterSetup.ADMIN).administration().backup(backup);
    }
  }

  private static void restore(Path file, TestCluster cluster) throws IOException {
    String id = cluster.members.get(0).id();
    Coordinator.restore(file, cluster.config(id), cluster.data(id));
  }

  private static Map<Path, String> content(Path data) throws IOException {
    Map<Path, String> digests = new TreeMap<>();
    try (Stream<Path> tree = Files.walk(data)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        digests.put(file, Digests.of(Files.readAllBytes(file)));
      }
    }
    return digests;
  }

  @Test
  void aRestoreNeedsNoAddressButAStartDoes() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      Member self = cluster.members.get(0);
      Member nowhere = new Member(self.id(), ":::", self.apiPort(), self.raftPort());
      var config = cluster.config(self.id()).withNetwork(nowhere, List.of());

      Coordinator.restore(backup, config, cluster.data(self.id()));

      assertThatThrownBy(() -> cluster.start(config)).hasMessageContaining("Cannot listen on :::");
      cluster.startAll().awaitReady(self.id());
    }
  }

  @Test
  void aBackupWithAFlippedBitIsRefusedOrRestoredWhole() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      Path data = cluster.data(cluster.members.get(0).id());
      restore(backup, cluster);
      Map<Path, String> right = content(data);
      String text = Files.readString(backup, ISO_8859_1);
      SplittableRandom random = new SplittableRandom(1);
      List<Long> bits =
          new ArrayList<>(
              random
                  .longs(Integer.getInteger("damage.flips", 20), 0, 8L * text.length())
                  .boxed()
                  .toList());
      for (String name : List.of("chunks/", "state/manifest", "state/state/CURRENT", "complete")) {
        for (int bit : new int[] {0, 7, 8 * 6 + 1}) {
          bits.add(8L * text.indexOf(name) + bit);
        }
      }

      for (long bit : bits) {
        Folders.delete(data);
        Path damaged =
            Files.copy(backup, folder.resolve("damaged"), StandardCopyOption.REPLACE_EXISTING);
        StoredRun.flip(damaged, bit);
        try {
          restore(damaged, cluster);
          assertThat(content(data)).as("bit %d", bit).isEqualTo(right);
        } catch (BadInputException refusal) {
          assertThat(refusal).as("bit %d", bit).hasMessageContaining(damaged.toString());
        }
      }
    }
  }

  @Test
  void aFolderWhoseRestoreDidNotFinishDoesNotStartAndCanBeRestoredAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      String id = cluster.members.get(0).id();
      Path cut =
          Files.write(folder.resolve("cut"), Arrays.copyOf(Files.readAllBytes(backup), 2_000));
      assertThatThrownBy(() -> restore(cut, cluster)).hasMessageContaining("cut short");
      assertThatThrownBy(() -> cluster.start(id)).hasMessageContaining("did not finish");
      // As after a signal, which leaves no time to clean up.
      Files.writeString(
          Files.createDirectories(cluster.data(id).resolve("log")).resolve("owner"), "half");

      restore(backup, cluster);

      assertThatThrownBy(() -> restore(backup, cluster)).hasMessageContaining("is not empty");
      stored.assertWhole(cluster.startAll().client());
    }
  }

  @Test
  void aFreshVolumeCountsAsEmpty() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      Files.createDirectories(cluster.data(cluster.members.get(0).id()).resolve("lost+found"));

      restore(backup, cluster);

      stored.assertWhole(cluster.startAll().client());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFreshVolumeForTheLogIsFilledWhereItIs(boolean linked) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      Path log = Files.createDirectories(cluster.data(cluster.members.get(0).id())).resolve("log");
      Path volume = linked ? folder.resolve("volume") : log;
      Files.createDirectories(volume.resolve("lost+found"));
      if (linked) {
        Files.createSymbolicLink(log, volume);
      }
      Path cut = Files.write(folder.resolve("cut"), Arrays.copyOf(Files.readAllBytes(backup), 500));
      assertThatThrownBy(() -> restore(cut, cluster)).hasMessageContaining("cut short");

      restore(backup, cluster);

      assertThat(volume.resolve("lost+found")).isDirectory();
      assertThat(volume.resolve("snapshots")).isNotEmptyDirectory();
      assertThatThrownBy(() -> restore(backup, cluster)).hasMessageContaining("is not empty");
      stored.assertWhole(cluster.startAll().client());
    }
  }

  /** The volume is reached through another process's mounts, and so is a mount of its own. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aLogOnASecondMountOfTheSameFileSystemIsRestoredAndBackedUp() throws Exception {
    Process mounts = new ProcessBuilder("sh", "-c", "exec unshare -rm sh -c 'echo; cat'").start();
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      assumeTrue(mounts.getInputStream().read() >= 0, "a process may have mounts of its own");
      Path volume = Files.createDirectories(folder.resolve("volume")).toRealPath();
      Files.createSymbolicLink(
          Files.createDirectories(cluster.data(cluster.members.get(0).id())).resolve("log"),
          Path.of("/proc/" + mounts.pid() + "/root" + volume));

      restore(backup, cluster);

      stored.assertWhole(cluster.startAll().client());
      cluster.client(ClusterSetup.ADMIN).administration().backup(folder.resolve("again"));
      assertThat(folder.resolve("again")).isNotEmptyFile();
    } finally {
      mounts.getOutputStream().close();
    }
  }

  @Test
  void aVolumeThatHoldsALogIsNotEmpty() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      Path log = cluster.data(cluster.members.get(0).id()).resolve("log");
      Files.createDirectories(log.resolve("raft"));

      assertThatThrownBy(() -> restore(backup, cluster)).hasMessageContaining("is not empty");
    }
  }

  @Test
  void aClusterThatWasMadeForARestoreDoesNotServeWithoutIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      String id = cluster.members.get(0).id();
      LandmarkFiles.raise(folder, cluster.members, LandmarkFiles.ANY_BACKUP);

      assertThatThrownBy(() -> cluster.start(id)).hasMessageContaining("restore a backup");

      Folders.delete(cluster.data(id));
      restore(backup, cluster);
      stored.assertWhole(cluster.startAll().client());
    }
  }

  @Test
  void whatAnOperatorKeepsInTheDataFolderStays() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      List<Path> kept = new ArrayList<>();
      for (String name : List.of("backup", "harness", "state.old", "state.incoming")) {
        Path own = Files.createDirectories(cluster.data(cluster.members.get(0).id()).resolve(name));
        kept.add(Files.writeString(own.resolve("monday"), "kept"));
      }

      cluster
          .startAll()
          .client(ClusterSetup.ADMIN)
          .administration()
          .backup(kept.get(0).resolveSibling("tuesday"));

      assertThat(kept).allSatisfy(file -> assertThat(file).hasContent("kept"));
    }
  }

  @Test
  void aClusterThatWasRestoredOnOneDiskServesOnlyOnceAMajorityHasTheJars() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<String> ids = cluster.members.stream().map(Member::id).toList();
      restore(backup, cluster);
      ids.subList(1, 3).forEach(id -> cluster.freeBytes.put(id, 1L));
      cluster.startAll().client(ClusterSetup.ADMIN).administration().members();

      Failover direct = cluster.own(new Failover(cluster.file(ClusterSetup.CLIENT), Duration.ZERO));
      for (Member member : cluster.members) {
        assertThatThrownBy(() -> direct.once(member.url(), Call.get("/v1/runs")))
            .isInstanceOf(ApiException.class);
        assertThat(direct.node(member.url()).ready()).isFalse();
      }

      cluster.freeBytes.remove(ids.get(1));
      cluster.client().status(stored.run().run());
      cluster.stop(ids.get(0));
      Folders.delete(cluster.data(ids.get(0)));
      cluster.freeBytes.clear();
      cluster.start(ids.get(0));
      stored.assertWhole(cluster.client());
    }
  }

  @Test
  void theIdOfARunThatWasLostWithItsClusterNamesNoLaterRun() throws Exception {
    List<String> ids = new ArrayList<>();
    for (String label : List.of("second", "third", "second")) {
      try (TestCluster cluster = new TestCluster(folder.resolve("life-" + ids.size()), 1)) {
        restore(backup, cluster);
        ClusterClient client = cluster.startAll().client();
        RunOptions size = RunOptions.of(ids.size() + 1, 0L, 0);
        ids.add(
            client
                .submit("risk", label, TestCluster.HARNESS, "{}", List.of(stored.jar()), size)
                .run());
      }
    }
    assertThat(ids).doesNotHaveDuplicates();
  }

  @Test
  void nothingThatIsStoredInAnOpenVolumeCanBeReadByOthers() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      String id = cluster.members.get(0).id();
      List<Path> stores =
          Stream.of("log", "chunks", "state", ".scratch").map(cluster.data(id)::resolve).toList();
      restore(backup, cluster);
      for (int start = 0; start < 2; start++) {
        cluster.startAll().awaitReady(id);
        cluster.stop(id);
        for (Path store : stores) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(store)))
              .as("%s", store)
              .isEqualTo("rwx------");
          // As earlier releases left it.
          Files.setPosixFilePermissions(store, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
      }
    }
  }
}
