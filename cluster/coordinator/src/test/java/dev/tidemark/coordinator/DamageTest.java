package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.store.DiskRoom;
import dev.tidemark.protocol.client.Administration;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged bytes never get a fresh digest. */
@Timeout(300)
class DamageTest {
  @TempDir Path folder;

  private static Path largestTable(Path state) throws IOException {
    return Folders.list(state).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderWithADamagedTableStopsAndTheNextGivesTheBackup(boolean afterASnapshot)
      throws Exception {
    Path backup = folder.resolve("backup");
    StoredRun stored;
    try (TestCluster cluster = new TestCluster(folder.resolve("first"), 3).startAll()) {
      // So many that the middle of the table holds only verdicts, which a backup does not read.
      stored = StoredRun.in(cluster, 1, 3_000);
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      Administration admin = cluster.client(ClusterSetup.ADMIN).administration();
      String leader = cluster.leader();
      Coordinator node = cluster.node(leader);
      if (afterASnapshot) {
        admin.backup(backup);
      } else {
        cluster.database(leader).flush();
      }
      Path table = largestTable(cluster.data(leader).resolve("state"));
      StoredRun.flip(table, 4 * Files.size(table));

      admin.backup(backup);

      assertThat(node.failure().get(60, TimeUnit.SECONDS)).contains(table.getFileName().toString());
      cluster.stop(leader);
      assertThatThrownBy(() -> cluster.start(leader))
          .as("a restart, as by systemd")
          .hasMessageContaining(table.getFileName().toString())
          .hasMessageContaining("Empty the data folder");
      Folders.delete(cluster.data(leader));
      cluster.start(leader);
      cluster.awaitReady(leader);
    }
    try (TestCluster cluster = new TestCluster(folder.resolve("second"), 1)) {
      String id = cluster.members.get(0).id();
      Coordinator.restore(backup, cluster.config(id), cluster.data(id));
      stored.assertWhole(cluster.startAll().client());
    }
  }

  @Test
  void aNodeThatMetDamageInAReadStartsAgainOnlyIfItsOperatorInsists() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      StoredRun stored = StoredRun.in(cluster, 1, 3_000);
      String id = cluster.members.get(0).id();
      cluster.database(id).flush();
      cluster.stop(id);
      Path table = largestTable(cluster.data(id).resolve("state"));
      StoredRun.flip(table, 4 * Files.size(table));
      Coordinator node = cluster.start(id);
      cluster.awaitReady(id);

      try (ClusterClient client =
          new ClusterClient(cluster.file(ClusterSetup.ADMIN), Duration.ofSeconds(60))) {
        var unused = node.failure().thenRun(client::close);
        assertThatThrownBy(() -> stored.assertWhole(client)).isInstanceOf(ApiException.class);
      }
      assertThat(node.failure().get(60, TimeUnit.SECONDS)).contains("is damaged");
      cluster.stop(id);

      assertThatThrownBy(() -> cluster.start(id))
          .hasMessageContaining(table.getFileName().toString());
      Files.delete(cluster.data(id).resolve("damaged"));
      cluster.start(id);
      cluster.awaitReady(id);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneNodeThatLostItsWholeLogBeforeItFlushedDoesNotStart(boolean onANewVolume)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      StoredRun.in(cluster, 1);
      String id = cluster.members.get(0).id();
      cluster.stop(id);
      Folders.delete(cluster.data(id).resolve("log"));
      if (onANewVolume) {
        Files.createDirectories(cluster.data(id).resolve("log/lost+found"));
      }
      // A kill before the first flush leaves no more than this.
      Folders.delete(cluster.data(id).resolve("state"));

      assertThatThrownBy(() -> cluster.start(id))
          .hasMessageContainingAll("log is damaged", "restore a backup");
    }
  }

  @Test
  void aTableThatIsFoundDamagedAtTheStartIsNamedWithTheCure() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      StoredRun.in(cluster, 1);
      String id = cluster.members.get(0).id();
      cluster.database(id).flush();
      cluster.stop(id);
      Path table = largestTable(cluster.data(id).resolve("state"));
      // In its magic number.
      StoredRun.flip(table, 8 * Files.size(table) - 1);

      assertThatThrownBy(() -> cluster.start(id))
          .hasMessageContainingAll(table.getFileName().toString(), "Empty the data folder");
    }
  }

  @Test
  void aChunkThatIsDamagedJustAfterItWasCheckedGetsIntoNoIndex() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      StoredRun stored = StoredRun.in(cluster, 1);
      ClusterClient client = cluster.client();
      String sha256 = Jar.digests(client.commit(stored.run().commitId()).jars()).get(0);
      String id = cluster.members.get(0).id();
      Path chunk = cluster.data(id).resolve("chunks").resolve(sha256);
      LocalChunks chunks =
          new LocalChunks(
              chunk.getParent(),
              new DiskRoom(() -> 1L << 40, 1L << 40),
              new Queries(cluster.database(id)),
              cluster.own(TestCluster.peers(cluster.config(id))),
              failure -> {});
      assertThat(chunks.pinIfSound(sha256, 0)).isTrue();

      StoredRun.flip(chunk, 8 * 40);

      assertThatThrownBy(() -> chunks.readPinned(sha256)).hasMessageContaining("has been lost");
      assertThat(chunks.pinIfSound(sha256, 0)).isFalse();
    }
  }

  /** {@code -Ddamage.flips=N} flips more bits of each file. */
  @Test
  void afterAFlippedBitInAnyFileTheAnswersAreRightOrTheNodeNamesTheDamage() throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll()) {
      String id = cluster.members.get(0).id();
      Path data = cluster.data(id);
      List<StoredRun> stored = new ArrayList<>(List.of(StoredRun.in(cluster, 1)));
      cluster.client(ClusterSetup.ADMIN).administration().backup(folder.resolve("backup"));
      cluster.stop(id);
      cluster.start(id);
      stored.add(StoredRun.in(cluster, 2));
      cluster.stop(id);
      Folders.delete(data.resolve("state.native"));
      Path sound = Files.move(data, folder.resolve("sound"));
      List<Path> files;
      try (Stream<Path> tree = Files.walk(sound)) {
        files =
            tree.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                .sorted()
                .toList();
      }
      assertThat(files).hasSizeGreaterThan(12);
      SplittableRandom random = new SplittableRandom(1);
      for (Path file : files) {
        for (int flip = 0; flip < Integer.getInteger("damage.flips", 1); flip++) {
          copy(sound, data);
          Path victim = data.resolve(sound.relativize(file));
          long bit = random.nextLong(8 * Files.size(victim));
          StoredRun.flip(victim, bit);
          String complaint = complaint(cluster, id, stored);

          if (complaint != null) {
            assertThat(complaint)
                .as("bit %d of %s", bit, victim)
                .doesNotContain("lock hold")
                .containsAnyOf(victim.getFileName().toString(), victim.getParent().toString());
          }
        }
      }
    }
  }

  /** Null if the node gives the right answers and a backup. */
  private @Nullable String complaint(TestCluster cluster, String id, List<StoredRun> stored)
      throws Exception {
    Coordinator node;
    try {
      node = cluster.start(id);
    } catch (UncheckedIOException | BadInputException refusal) {
      return refusal.getMessage();
    }
    try (ClusterClient client =
        new ClusterClient(cluster.file(ClusterSetup.ADMIN), Duration.ofSeconds(60))) {
      var unused = node.failure().thenRun(client::close);
      client.administration().backup(folder.resolve("backup"));
      for (StoredRun each : stored) {
        each.assertWhole(client);
      }
      return null;
    } catch (ApiException refusal) {
      return refusal.code() == ApiError.Code.UNAVAILABLE
          ? node.failure().get(60, TimeUnit.SECONDS)
          : refusal.getMessage();
    } finally {
      cluster.stop(id);
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    Folders.delete(to);
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path path : tree.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
