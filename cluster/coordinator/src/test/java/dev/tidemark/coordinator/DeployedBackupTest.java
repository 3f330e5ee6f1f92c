package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.RunOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DeployedBackupTest {
  @Test
  void theMarkAndItsJarAreInARestoredClusterAndOnItsDashboard(@TempDir Path folder)
      throws Exception {
    Path backup = folder.resolve("backup");
    Path jar = Stubs.jar(folder.resolve("job.jar"), Map.of("Job.txt", "x"));
    Deployment marked;
    try (TestCluster cluster = new TestCluster(folder.resolve("old"), 1).startAll()) {
      cluster
          .client()
          .submit("risk", "v1", TestCluster.HARNESS, "{}", List.of(jar), RunOptions.of(1, 0L, 0));
      assertThatThrownBy(() -> cluster.client(ClusterSetup.READER).markDeployed("risk", "v1"))
          .isInstanceOfSatisfying(
              ApiException.class, e -> assertThat(e.code()).isEqualTo(ApiError.Code.FORBIDDEN));
      marked = cluster.client().markDeployed("risk", "v1");
      cluster.client(ClusterSetup.ADMIN).administration().backup(backup);
    }
    try (TestCluster cluster = new TestCluster(folder.resolve("new"), 1)) {
      String id = cluster.members.get(0).id();
      Coordinator.restore(backup, cluster.config(id), cluster.data(id));
      ClusterClient client = cluster.startAll().client();
      Failover raw =
          cluster.own(new Failover(cluster.file(ClusterSetup.READER), Duration.ofMinutes(1)));

      assertThat(client.deployed("risk")).contains(marked);
      assertThat(
              cluster
                  .own(JarCache.forClient(folder.resolve("cache"), client))
                  .fetch(client.commit(marked.commitId())))
          .singleElement()
          .matches(Files::exists);
      assertThat(raw.call(Call.get("/pipelines")).body())
          .asString(UTF_8)
          .containsSubsequence(">deployed<", "Deployed", "v1");
    }
  }
}
