package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.verdict.BadInputException;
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

  /** With the value {@code optional}, a worker also starts on a machine that cannot isolate. */
  private static final String VARIABLE = "TIDEMARK_ISOLATION";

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
    List<Path> shown = new ArrayList<>(List.of(Installation.home(), launcher.cache()));

    launcher.jvmOptions().stream().flatMap(RunnerBounds::filesNamedIn).forEach(shown::add);
    List<Path> hidden = new ArrayList<>(secretsAround(credentials));
    hidden.addAll(Folders.list(jars.toAbsolutePath().resolveSibling("")));
    hidden.add(launcher.scratch());
    Isolation isolation = new Isolation(shown, hidden, jars);
    Optional<String> obstacle =
        options.noIsolation
            ? Optional.of("--no-isolation")
            : isolation.obstacle(launcher.scratch());
    if (obstacle.isEmpty()) {
      LOG.info("Runners are isolated, and each may write {} MiB", scratch);
      return new Confinement(scratch, isolation);
    }
    if (!options.noIsolation && !"optional".equals(System.getenv(VARIABLE))) {
      throw new BadInputException(
          "This machine cannot isolate runners (%s), so a job could reach the network, the worker's key and other teams' jars. Allow Linux's user namespaces, or pass --no-isolation if you trust every job."
              .formatted(obstacle.get()));
    }
    LOG.warn(
        "Runners are not isolated, so a job can reach the network and this user's files: {}",
        obstacle.get());
    return new Confinement(scratch, null);
  }

  /** As in {@code -javaagent:/opt/agent.jar=on}. */
  private static Stream<Path> filesNamedIn(String option) {
    return Stream.of(option.split("[=:,]", -1))
        .filter(word -> word.startsWith("/"))
        .map(Path::of)
        .filter(Files::isRegularFile);
  }

  /**
   * {@code cluster up} keeps every node's credentials and data beside the worker's, or one folder
   * down.
   */
  private static List<Path> secretsAround(Path credentials) throws IOException {
    Path folder = credentials.toAbsolutePath().resolveSibling("");
    if (!Files.exists(folder.resolve(ClusterSetup.ADMIN))
        || !folder.toRealPath().startsWith(Installation.home().toRealPath())) {
      return List.of(credentials);
    }
    if (!Files.isSameFile(folder, Installation.home())) {
      return List.of(folder);
    }
    try (Stream<Path> files =
        Files.find(
            folder,
            2,
            (path, kind) -> path.endsWith("data") || path.toString().endsWith(".yaml"))) {
      return Stream.concat(Stream.of(credentials), files).toList();
    }
  }
}
