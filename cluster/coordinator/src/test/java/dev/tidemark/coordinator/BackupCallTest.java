package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.Administration;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.RunOptions;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipFile;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupCallTest {
  @TempDir Path folder;

  @Test
  void aBackupWhoseLeaderFallsSilentIsTakenFromTheNext() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      Map<String, Firewall> firewalls = new HashMap<>();
      cluster.startBehindFirewalls(firewalls, true);
      Administration admin = cluster.client(ClusterSetup.ADMIN).administration();
      admin.keepHarness("kept", Stubs.jar(folder.resolve("release.jar"), 30, 100_000, 1, 0, 0));
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      Firewall leaders = firewalls.get(cluster.leader());
      leaders.dropAfterBytes(1 << 20);

      admin.backup(folder.resolve("backup"));

      assertThat(leaders.dropping).isTrue();
      try (ZipFile zip = new ZipFile(folder.resolve("backup").toFile())) {
        assertThat(zip.getEntry("complete")).isNotNull();
      }
    }
  }

  @Test
  void aBackupWhoseOnlyCoordinatorFallsSilentEndsWithThePatience() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      Map<String, Firewall> firewalls = new HashMap<>();
      cluster.startBehindFirewalls(firewalls, true);
      cluster
          .client(ClusterSetup.ADMIN)
          .administration()
          .keepHarness("kept", Stubs.jar(folder.resolve("release.jar"), 30, 100_000, 1, 0, 0));
      firewalls.get(cluster.leader()).dropAfterBytes(1 << 20);
      ClusterClient client =
          cluster.own(new ClusterClient(cluster.file(ClusterSetup.ADMIN), Duration.ofSeconds(1)));

      assertThatThrownBy(() -> client.administration().backup(folder.resolve("backup")))
          .isInstanceOf(ApiException.class);

      assertThat(folder.resolve("backup")).doesNotExist();
    }
  }

  /** A build cannot cut a disk's power, so this asks the JDK which paths were synced. */
  @Test
  void aBackupsNameIsSyncedAfterItsContent() throws Exception {
    Path backups = Files.createDirectories(folder.resolve("backups"));
    Path events = folder.resolve("events.jfr");
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll();
        Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.client(ClusterSetup.ADMIN).administration().backup(backups.resolve("backup"));
      recording.dump(events);
    }

    assertThat(
            RecordingFile.readAllEvents(events).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(sync -> Path.of(sync.getString("path")))
                .filter(path -> path.startsWith(backups))
                .map(path -> path.equals(backups) ? "name" : "content"))
        .containsExactly("content", "name");
  }

  @Test
  void aFollowerDoesNotRelayABackup() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll()) {
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      String leader = cluster.config(cluster.leader()).self().url();
      String follower =
          cluster.members.stream()
              .map(Member::url)
              .filter(url -> !url.equals(leader))
              .findAny()
              .orElseThrow();
      Failover direct = cluster.own(new Failover(cluster.file(ClusterSetup.ADMIN), Duration.ZERO));
      Call call =
          new Call(
              "GET",
              "/v1/backup",
              new byte[0],
              Call.JSON,
              60_000,
              60_000,
              Map.of(Call.UNREACHABLE, leader));

      assertThatThrownBy(() -> direct.once(follower, call))
          .isInstanceOfSatisfying(
              ApiException.class,
              refusal -> assertThat(refusal.code()).isEqualTo(ApiError.Code.NOT_LEADER));
    }
  }

  @Test
  void aBackupWhoseOwnConnectionDiesInSilenceBeginsAgain() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      Map<String, Firewall> firewalls = new HashMap<>();
      cluster.startBehindFirewalls(firewalls, true);
      cluster
          .client()
          .submit(
              "risk",
              "a",
              TestCluster.HARNESS,
              "{}",
              List.of(Stubs.jar(folder.resolve("job.jar"), 30, 100_000, 1, 0, 0)),
              RunOptions.of(1, 0L, 0));
      firewalls.get(cluster.leader()).dropOneConnectionAfterBytes(1 << 20);

      cluster
          .own(new ClusterClient(cluster.file(ClusterSetup.ADMIN), Duration.ofSeconds(8)))
          .administration()
          .backup(folder.resolve("backup"));

      try (TestCluster heir = new TestCluster(folder.resolve("heir"), 1)) {
        String id = heir.members.get(0).id();
        Coordinator.restore(folder.resolve("backup"), heir.config(id), heir.data(id));
        assertThat(heir.startAll().client().runs(null, null, 10).runs()).hasSize(1);
      }
    }
  }

  @Test
  void aBackupDeletesWhatAKilledOneOfAnotherNameLeftButNotALiveOnes() throws Exception {
    Path killed = Files.writeString(folder.resolve("monday.1.tidemark.partial"), "half");
    Path live = Files.writeString(folder.resolve("other.2.tidemark.partial"), "half");
    try (TestCluster cluster = new TestCluster(folder.resolve("cluster"), 1).startAll();
        FileChannel writer = FileChannel.open(live, StandardOpenOption.WRITE)) {
      writer.lock();
      cluster.client(ClusterSetup.ADMIN).administration().backup(folder.resolve("tuesday"));
    }
    assertThat(killed).doesNotExist();
    assertThat(live).exists();
  }
}
