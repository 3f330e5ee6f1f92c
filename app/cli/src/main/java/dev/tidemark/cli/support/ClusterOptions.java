package dev.tidemark.cli.support;

import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a command talks to, and how long it waits for one that does not serve. */
public final class ClusterOptions {
  /** Long enough for CI to ride out a restart of every coordinator. */
  public static final int PATIENCE_SECONDS = 300;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster's addresses and a credential, such as DIR/client.yaml.")
  @Nullable Path file;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "How long to keep trying while no coordinator serves. Default: ${DEFAULT-VALUE}.")
  int patienceSeconds = PATIENCE_SECONDS;

  public boolean isGiven() {
    return file != null;
  }

  public ClusterClient connect() {
    return connect(ClusterFile.read(file()));
  }

  public ClusterClient connect(ClusterFile as) {
    int seconds = Bounds.require("--patience", patienceSeconds, 0, 86_400);
    return new ClusterClient(
        as,
        Duration.ofSeconds(seconds),
        () ->
            Console.note(
                "No coordinator serves. Trying for up to " + seconds + " s (--patience)."));
  }

  /** A command line that acts on one run of this cluster. */
  public String commandLine(String command, String run) {
    return Installation.commandLine(List.of(command, "--cluster", file().toString(), "--run", run));
  }

  /** Spells a command that acts on one seed of the run, given its name and the seed. */
  public BinaryOperator<String> seedCommands(String run) {
    return (name, seed) -> commandLine(name, run) + " --seed " + seed;
  }

  public Path file() {
    if (file == null) {
      throw new BadInputException("--cluster FILE is needed, such as DIR/client.yaml.");
    }
    return file;
  }
}
