package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.cli.support.Installation;
import dev.tidemark.cli.support.Logging;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.report.text.Figures;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.worker.ClusterSubjects;
import dev.tidemark.worker.Worker;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Lifespan;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One worker, in the foreground, until it is stopped. It waits out any outage of the cluster. */
@Command(
    description = "Runs one worker in the foreground. It logs to standard error.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footerHeading = "%nExample:%n",
    footer = "  tidemark worker --cluster worker.yaml --data /var/lib/tidemark")
@SuppressWarnings("NullAway.Init")
public final class WorkerCommand implements Callable<Integer> {
  /** Only sets how often an outage is logged: the worker calls again for ever. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      required = true,
      description = "The cluster's worker.yaml, which is the same for all its workers.")
  Path cluster;

  @Mixin NodeOptions node;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "A name that no other worker has. Default: the host's, with a random ending.")
  @Nullable String name;

  @Option(
      names = "--machine",
      paramLabel = "ID",
      description =
          "Equal for workers that share a machine, so that they do not confirm each other's"
              + " failures. Default: the first --name on this data folder, or else a digest of"
              + " /etc/machine-id.")
  @Nullable String machine;

  @Option(
      names = "--peer-port",
      paramLabel = "PORT",
      description = "Where other workers fetch jar chunks from this one. Default: any free port.")
  int peerPort;

  @Option(
      names = "--notice-seconds",
      paramLabel = "N",
      description = "How long it may take over its running trials after SIGTERM. Default: 30.")
  int noticeSeconds = 30;

  @Option(names = "--sharing", hidden = true)
  int workersOnMachine = 1;

  @Mixin WorkerOptions options;

  @Override
  @SuppressWarnings("try") // The lock is only held.
  public Integer call() throws IOException, InterruptedException {
    Logging.forNode();
    node.watchInput();
    ClusterFile file = ClusterFile.read(cluster);
    if (file.identity() == null) {
      throw new BadInputException(cluster + " is a client's file. A worker needs worker.yaml.");
    }
    String id = id();
    SubmissionRules.checkName("The worker's name", id);
    String machineId = machineId();
    SubmissionRules.checkName("The machine's id", machineId);
    Bounds.require("--peer-port", peerPort, 0, 65_535);
    Bounds.require("--notice-seconds", noticeSeconds, 0, 3_600);
    int runners = options.runnersEach(workersOnMachine);
    Launcher launcher =
        options
            .runners
            .launcher(node.data.resolve("scratch"), Math.max(1, workersOnMachine), runners)
            .withLifespan(Lifespan.LASTING);
    ExecutorService meanwhile = Threads.pool("prepare", 1);
    // A runner's start meets the same trouble, and reports it.
    Future<?> unused = meanwhile.submit(launcher::patchFlags);
    meanwhile.shutdown();
    try (FileChannel lock = NodeOptions.lock(node.data, "worker");
        ClusterClient client = ClusterClient.streaming(file, PATIENCE);
        JarCache jars = JarCache.forWorker(node.data, client, id, peerPort)) {
      Folders.delete(launcher.scratch());

      Launcher confined =
          launcher.within(
              RunnerBounds.of(
                  options,
                  launcher,
                  runners * Math.max(1, workersOnMachine),
                  cluster,
                  jars.jarFolder()));
      ClusterSubjects subjects = new ClusterSubjects(client, jars);
      List<Slot> slots =
          Stream.generate(() -> new Slot(confined, subjects)).limit(runners).toList();
      Worker worker = Worker.start(id, machineId, client, slots, subjects, !options.noWarmUp);
      Console.onExit(() -> worker.leave(Duration.ofSeconds(noticeSeconds)));
      LoggerFactory.getLogger(Worker.class)
          .info(
              "{} works with {} on harness {}, as machine {}",
              id,
              Figures.count(runners, "runner"),
              Harness.version(),
              machineId);
      worker.awaitIdle();
      if (!options.noWarmUp) {
        rehearse(jars);
        WarmUpJobs.ofThisRelease().ifPresent(worker::warmUpOn);
      }
      new CountDownLatch(1).await();
      return ExitCode.PASS;
    }
  }

  private static void rehearse(JarCache jars) {
    try {
      jars.rehearse(SpecFile.load(Installation.example("reference"), List.of()).jars().get(0));
    } catch (IOException | RuntimeException failure) {
      LoggerFactory.getLogger(Worker.class)
          .warn("Fetching jars could not be warmed up: {}", failure.toString());
    }
  }

  private String id() throws IOException {
    return name == null ? hostName() + "-" + lasting("name", randomEnding()) : name;
  }

  String machineId() throws IOException {
    if (machine != null) {
      return machine;
    }
    return name == null ? SystemId.of(SystemId.FILE) : lasting("machine", name);
  }

  private static String randomEnding() {
    return UUID.randomUUID().toString().substring(0, 6);
  }

  /** What the data folder keeps in that file, which is {@code first} if it has nothing yet. */
  private String lasting(String fileName, String first) throws IOException {
    Path file = SecretFiles.createFolder(node.data).resolve(fileName);
    if (!Files.exists(file) || Files.size(file) == 0) {
      Files.writeString(file, first);
    }
    return Files.readString(file).strip();
  }

  /** Asking the network for it could hang on a machine with no DNS. */
  private static String hostName() throws IOException {
    try (var output = new ProcessBuilder("uname", "-n").start().inputReader()) {
      return String.valueOf(output.readLine());
    }
  }
}
