package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.worker.Worker;
import dev.tidemark.worker.supervision.Confinement;
import dev.tidemark.worker.supervision.Isolation;
import dev.tidemark.worker.supervision.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out how a worker confines its runners, and logs it. */
final class RunnerBounds {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private RunnerBounds() {}

  /**
   * @param runners of all the workers on this machine
   */
  static Confinement of(
      WorkerOptions options, Launcher launcher, int runners, Path credentials, Path jars)
      throws IOException, InterruptedException {
    long scratch =
        options.scratchMebibytes == null
            ? Confinement.shareOfDisk(jars, runners)
            : Bounds.require("--scratch", options.scratchMebibytes, 1, Integer.MAX_VALUE);
    List<Path> shown = new ArrayList<>(List.of(Installation.home(), launcher.cache(), jars));

    launcher.jvmOptions().stream().flatMap(RunnerBounds::filesNamedIn).forEach(shown::add);
    Isolation isolation = new Isolation(shown, secretsAround(credentials));
    Optional<String> obstacle =
        options.noIsolation
            ? Optional.of("--no-isolation")
            : isolation.obstacle(launcher.scratch());
    obstacle.ifPresentOrElse(
        why ->
            LOG.warn(
                "Runners are not isolated, so a job can reach the network and this user's files: {}",
                why),
        () -> LOG.info("Runners are isolated, and each may write {} MiB", scratch));
    return new Confinement(scratch, obstacle.isEmpty() ? isolation : null);
  }

  /** As in {@code -javaagent:/opt/agent.jar=on}. */
  private static Stream<Path> filesNamedIn(String option) {
    return Stream.of(option.split("[=:,]", -1))
        .filter(word -> word.startsWith("/"))
        .map(Path::of)
        .filter(Files::isRegularFile);
  }

  /** {@code cluster up} keeps every node's credentials beside the worker's, or one folder down. */
  private static List<Path> secretsAround(Path credentials) throws IOException {
    Path folder = credentials.toAbsolutePath().resolveSibling("");
    if (!Files.exists(folder.resolve(ClusterSetup.ADMIN))
        || !folder.toRealPath().startsWith(Installation.home().toRealPath())) {
      return List.of(credentials);
    }
    try (Stream<Path> files =
        Files.find(
            folder, 2, (path, kind) -> kind.isRegularFile() && path.toString().endsWith(".yaml"))) {
      return Stream.concat(Stream.of(credentials), files).toList();
    }
  }
}
