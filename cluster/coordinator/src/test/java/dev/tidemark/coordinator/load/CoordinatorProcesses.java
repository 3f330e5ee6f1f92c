package dev.tidemark.coordinator.load;

import dev.tidemark.coordinator.Coordinator;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Founding;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.Member;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Coordinators of the packaged product, as processes, for {@code bench/stub-load}. */
public final class CoordinatorProcesses implements AutoCloseable {
  final TestCluster cluster;
  final Map<String, Process> processes = new ConcurrentHashMap<>();

  CoordinatorProcesses(Path folder, int count) throws IOException, InterruptedException {
    this(folder, count, null);
  }

  CoordinatorProcesses(Path folder, int count, @Nullable Path backup)
      throws IOException, InterruptedException {
    cluster = new TestCluster(folder, count);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroyForcibly)));
    for (Member member : cluster.members) {
      if (backup != null) {
        Coordinator.restore(backup, cluster.config(member.id()), cluster.data(member.id()));
      }
      start(member.id());
    }
    Founding.complete(folder, Duration.ofMinutes(2));
    cluster.members.forEach(member -> cluster.awaitReady(member.id()));
  }

  void start(String id) throws IOException {
    Path home = cluster.folder.resolve(id);
    processes.put(
        id,
        new ProcessBuilder(
                System.getProperty("tidemark.launcher"),
                "coordinator",
                "--config=" + home.resolve(ClusterSetup.COORDINATOR),
                "--data=" + home.resolve("data"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(home.resolve("output.log").toFile()))
            .start());
  }

  void kill(String id) {
    processes.remove(id).destroyForcibly().onExit().join();
  }

  /** As when its machine is lost: its connections stay open, and nothing answers. */
  void pause(String id) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -STOP " + processes.get(id).pid()).start().waitFor();
  }

  double cpuSeconds(String id) {
    return processes.get(id).info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  @Override
  public void close() throws Exception {
    cluster.close();
    List.copyOf(processes.keySet()).forEach(this::kill);
    Folders.delete(cluster.folder);
  }
}
