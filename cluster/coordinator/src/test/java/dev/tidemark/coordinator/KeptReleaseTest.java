package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.artifact.Replicator;
import dev.tidemark.coordinator.service.HarnessService;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.ReleaseArchive;
import dev.tidemark.protocol.jar.ReleaseChunks;
import dev.tidemark.protocol.jar.ReleaseContents;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.KeptHarness;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.RunOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which copy of a release a cluster keeps, and when. The releases are stand-ins. */
@Timeout(120)
class KeptReleaseTest {
  @TempDir Path folder;

  private Path release(String name, String... jars) throws IOException {
    Path home = folder.resolve(name);
    Files.writeString(Files.createDirectories(home.resolve("bin")).resolve("tidemark"), "launcher");
    Files.createDirectories(home.resolve("flink"));
    for (String jar : jars) {
      Stubs.jar(Files.createDirectories(home.resolve("lib")).resolve(jar), 10, 100_000, 1, 0, 0);
    }
    ReleaseContents.writeList(home);
    return home;
  }

  @Test
  void aWholeReleaseReplacesAPartOfItAndNothingElseDoes() throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll()) {
      ClusterClient admin = cluster.client(ClusterSetup.ADMIN);
      List<KeptHarness> kept = new ArrayList<>();
      for (Path home :
          List.of(
              release("part", "a.jar"),
              release("whole", "a.jar", "b.jar"),
              folder.resolve("part"),
              release("other", "b.jar", "c.jar", "d.jar"))) {
        admin
            .administration()
            .keepHarness("1", ReleaseArchive.pack(home, folder.resolve("packed")));
        kept.add(admin.harness("1"));
      }
      assertThat(kept.get(1).archive().unpackedBytes()).isGreaterThan(2_000_000);
      assertThat(kept.subList(2, 4)).containsOnly(kept.get(1));
    }
  }

  @Test
  void aLeaderReplacesACopyOfItselfThatAnOlderCommandPacked() throws Exception {
    Path home = release("own", "a.jar");
    Files.delete(home.resolve("lib/checksums"));
    Path listless = ReleaseArchive.pack(home, folder.resolve("packed"));
    ReleaseContents.writeList(home);
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1)) {
      Coordinator node = cluster.start(cluster.members.get(0).id());
      ClusterClient admin = cluster.client(ClusterSetup.ADMIN);
      admin.administration().keepHarness("1", listless);
      KeptHarness first = admin.harness("1");

      node.part(HarnessService.class).keepOwn("1", home, bytes -> true);

      KeptHarness whole =
          TestCluster.await(
              () -> Optional.of(admin.harness("1")).filter(kept -> !kept.equals(first)));
      cluster
          .own(JarCache.forClient(folder.resolve("cache"), admin))
          .unpack(whole, folder.resolve("copy"));
      assertThat(folder.resolve("copy/lib/checksums"))
          .hasSameBinaryContentAs(home.resolve("lib/checksums"));
    }
  }

  /** Stand-ins for the 157 jars of 0.4.0, with and without one of another release. */
  @Test
  void strayJarsReplaceNoReleaseAndAreReplacedByIt() throws Exception {
    Path clean = release("clean", "a.jar");
    for (int i = 1; i < 157; i++) {
      Stubs.jar(clean.resolve("flink/" + i + ".jar"), 1, 10, i, 0, 0);
    }
    Files.delete(clean.resolve("lib/checksums"));
    Path cleanArchive = ReleaseArchive.pack(clean, folder.resolve("packed-clean"));
    Stubs.jar(clean.resolve("flink/stray.jar"), 1, 10, 0, 0, 0);
    Path mixedArchive = ReleaseArchive.pack(clean, folder.resolve("packed-mixed"));
    assertThatThrownBy(() -> ReleaseArchive.requireWhole(clean, "0.4.0+37"))
        .hasMessageContaining("158 jars");

    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll()) {
      ClusterClient admin = cluster.client(ClusterSetup.ADMIN);
      List<KeptHarness> kept = new ArrayList<>();
      for (Path archive : List.of(mixedArchive, cleanArchive, mixedArchive)) {
        admin.administration().keepHarness("0.4.0+37", archive);
        kept.add(admin.harness("0.4.0+37"));
      }
      assertThat(kept.get(1)).isNotEqualTo(kept.get(0)).isEqualTo(kept.get(2));
    }
  }

  @Test
  void damageToAWorkersCacheDoesNotReachTheReleaseThatItUnpacks() throws Exception {
    Path home = release("whole", "a.jar");
    Path cached = folder.resolve("cache");
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll()) {
      ClusterClient admin = cluster.client(ClusterSetup.ADMIN);
      admin.administration().keepHarness("1", ReleaseArchive.pack(home, folder.resolve("packed")));
      JarCache cache = cluster.own(JarCache.forClient(cached, admin));
      cache.unpack(admin.harness("1"), folder.resolve("first"));
      try (Stream<Path> files = Files.walk(cached)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          StoredRun.flip(file, 4 * Files.size(file));
        }
      }

      cache.unpack(admin.harness("1"), folder.resolve("second"));

      assertThat(folder.resolve("second/lib/a.jar"))
          .hasSameBinaryContentAs(home.resolve("lib/a.jar"));
    }
  }

  @Test
  void aCopyThatWasCutShortIsRefused() throws IOException {
    Path home = release("part", "a.jar");
    assertThatThrownBy(() -> ReleaseArchive.requireWhole(home, "0.4.0+37"))
        .hasMessageContaining("1 jars, and not 157");
    Path jar = home.resolve("lib/a.jar");
    Files.write(jar, Arrays.copyOf(Files.readAllBytes(jar), 1_000));
    assertThatThrownBy(() -> ReleaseArchive.requireWhole(home, "1")).hasMessageContaining("a.jar");
  }

  @Test
  void aLeaderWithNoRoomForItsReleaseWritesNoneOfItAndClearsWhatItLeft() throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1)) {
      String id = cluster.members.get(0).id();
      Path left =
          Files.createFile(
              Files.createDirectories(cluster.data(id).resolve("harness")).resolve("harness.zip"));
      Coordinator node = cluster.start(id);
      assertThat(left).doesNotExist();

      CompletableFuture<Long> asked = new CompletableFuture<>();
      HarnessService harnesses = node.part(HarnessService.class);
      harnesses.keepOwn(
          "large",
          release("large", "a.jar"),
          bytes -> {
            asked.complete(bytes);
            return false;
          });
      assertThat(asked.get()).isGreaterThan(1_000_000);
      harnesses.keepOwn("small", release("small", "a.jar"), bytes -> true);
      ClusterClient client = cluster.client();
      assertThat(
              TestCluster.await(
                  () -> Optional.of(client.harnesses().kept()).filter(all -> !all.isEmpty())))
          .containsExactly("small");
    }
  }

  @Test
  void aNodeWhoseReleaseFindsNoRoomIsNotReadyAndBeginsNoRunOfIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll()) {
      String id = cluster.leader();
      AtomicBoolean room = new AtomicBoolean();
      CountDownLatch looks = new CountDownLatch(2);
      cluster
          .node(id)
          .part(HarnessService.class)
          .keepOwn(
              "own",
              release("own", "a.jar"),
              bytes -> {
                looks.countDown();
                return room.get();
              });
      looks.await();
      ClusterClient hasty =
          cluster.own(new ClusterClient(cluster.file(ClusterSetup.CLIENT), Duration.ofSeconds(3)));

      assertThat(hasty.coordinators().values()).noneMatch(NodeStatus::ready);
      assertThatThrownBy(
              () -> hasty.submit("risk", "a", "own", "{}", List.of(), RunOptions.of(1, 0L, 0)))
          .isInstanceOf(ApiException.class);

      room.set(true);
      cluster.awaitReady(id);
      cluster.client().submit("risk", "a", "own", "{}", List.of(), RunOptions.of(1, 0L, 0));
    }
  }

  @Test
  void aReleaseIsCutUpWithoutRoomForASecondCopy() throws IOException {
    Path home = release("own", "b.jar", "a.jar", "a-1.jar");
    for (int i = 0; i < 30; i++) {
      Stubs.jar(home.resolve("flink/" + i + ".jar"), i, 20_000, i, 0, 0);
    }
    Stubs.jar(home.resolve("flink/large.jar"), 50, 100_000, 1, 0, 0);
    Map<String, byte[]> stored = new HashMap<>();
    Jar jar = ReleaseChunks.cut(home, stored::put);

    try (SplitJar packed = SplitJar.open(ReleaseArchive.pack(home, folder.resolve("packed")))) {
      assertThat(jar).isEqualTo(packed.jar());
      assertThat(stored).hasSizeGreaterThan(5).containsOnlyKeys(Jar.digests(List.of(jar)));
      stored.forEach((sha256, bytes) -> assertThat(Digests.of(bytes)).isEqualTo(sha256));
    }
  }

  @Test
  void theChunksOfAnAttemptThatWasCutShortNeedNoRoomAgain() throws Exception {
    Path home = release("own", "a.jar", "b.jar", "c.jar", "d.jar");
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll();
        SplitJar whole = SplitJar.open(ReleaseArchive.pack(home, folder.resolve("packed")))) {
      Coordinator node = cluster.node(cluster.leader());
      List<Jar.Chunk> chunks = whole.jar().chunks();
      for (Jar.Chunk chunk : chunks.subList(1, chunks.size())) {
        node.part(Replicator.class).upload(chunk.sha256(), whole.chunk(chunk.sha256()), 0);
      }
      BlockingQueue<Long> asked = new LinkedBlockingQueue<>();
      long room = chunks.get(0).bytes();
      node.part(HarnessService.class)
          .keepOwn("own", home, bytes -> asked.add(bytes) && bytes <= room);

      assertThat(List.of(asked.take(), asked.take())).contains(room);
      ClusterClient client = cluster.client();
      TestCluster.await(() -> client.harnesses().kept().stream().findAny());
      assertThat(client.harness("own").archive()).isEqualTo(whole.jar());
    }
  }
}
