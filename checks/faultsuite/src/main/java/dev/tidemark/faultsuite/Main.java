package dev.tidemark.faultsuite;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.faultsuite.check.Checker;
import dev.tidemark.faultsuite.check.Summary;
import dev.tidemark.faultsuite.check.Violations;
import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.faultsuite.history.History;
import dev.tidemark.faultsuite.history.PhaseFile;
import dev.tidemark.faultsuite.load.Load;
import dev.tidemark.protocol.security.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The fault suite's command line. It exits with 0 only if every promise held. */
@Command(
    name = "faultsuite",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Fails a cluster's nodes under load, and checks what its users saw.")
@SuppressWarnings("NullAway.Init")
public final class Main implements Callable<Integer> {
  private static final String HISTORY = "history.gz";

  @Option(
      names = "--dir",
      required = true,
      description = "A new folder for the cluster and the history.")
  Path folder;

  @Option(names = "--coordinators", description = "3 or 5.")
  int coordinators = 3;

  @Option(names = "--faults", description = "Goes on until coordinators have had this many.")
  int faults = 500;

  @Option(names = "--verdicts", description = "Goes on until this many are acknowledged.")
  int verdicts = 1_000_000;

  @Option(names = "--minutes", description = "Stops after this long, whatever the counts.")
  double minutes = 120;

  @Option(names = "--rate", description = "Stub verdicts a second.")
  int rate = 2_400;

  @Option(names = "--real-workers", description = "Worker processes that run real, small trials.")
  int realWorkers = 2;

  @Option(
      names = "--full-disks",
      description = "Mounts a tmpfs for every second coordinator, to fill it.")
  boolean fullDisks;

  @Option(
      names = "--only",
      split = ",",
      description = "Plays only these: ${COMPLETION-CANDIDATES}.")
  @Nullable List<Scenario> only;

  @Option(names = "--seed", description = "Draws the scenarios and the load.")
  long seed = 1;

  @Option(
      names = "--operations",
      description =
          "Plays an operator instead: upgrade, rights, limits, add, remove, backup, declare-gone,"
              + " restore and retention.")
  boolean operations;

  @Option(names = "--from", description = "With --operations, an unpacked release to upgrade from.")
  @Nullable Path earlierRelease;

  @Option(
      names = "--attach",
      description =
          "Only loads the new cluster whose credentials are in --dir, for --minutes. You fail it.")
  boolean attach;

  @Option(
      names = "--watch",
      description =
          "Only reads the cluster whose credentials are in --dir, until standard input closes."
              + " Stop its workers first.")
  boolean watch;

  @Option(names = "--check", description = "Only checks the history that is in --dir.")
  boolean check;

  @Option(
      names = "--phases",
      description =
          "With --check, judges the times of an attached run. Each line of the file is"
              + " 'START END CONDITION NAME', in Unix seconds.")
  @Nullable Path phases;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    folder = Files.createDirectories(folder).toAbsolutePath();
    List<Event> events;
    if (check) {
      events = History.read(folder.resolve(HISTORY));
      if (phases != null) {
        events.addAll(PhaseFile.read(phases, events));
      }
    } else {
      events = watch ? readOnly() : attach ? loadOnly() : runSuite();
      History.write(events, folder.resolve(HISTORY));
    }
    List<Violations.Broken> broken = Checker.check(events);
    System.out.print(Summary.of(events, broken));
    return broken.isEmpty() ? 0 : 1;
  }

  private List<Event> runSuite() throws IOException, InterruptedException {
    Suite suite =
        new Suite(home(), folder, coordinators, realWorkers, rate, fullDisks, only == null, seed);
    if (operations) {
      return suite.operate(earlierRelease);
    }
    return suite.run(
        suite.decks().stream().filter(scenario -> only == null || only.contains(scenario)).toList(),
        history ->
            (history.faults() >= faults && history.acknowledged() >= verdicts)
                || history.nowMicros() > lengthMicros());
  }

  private static Path home() {
    return Path.of(System.getProperty("tidemark.home"));
  }

  private long lengthMicros() {
    return (long) (minutes * TimeUnit.MINUTES.toMicros(1));
  }

  private Load attached(History history) {
    ClusterFile client = ClusterFile.read(folder.resolve(ClusterSetup.CLIENT));
    return new Load(history, folder, client::coordinators, seed);
  }

  private List<Event> readOnly() throws IOException, InterruptedException {
    History history = new History();
    history.add(new Event.OnlyReads(history.since(history.nowMicros())));
    Load load = attached(history);
    load.startReaders();
    System.in.readAllBytes();
    load.stop();
    load.readEverything();
    return history.events();
  }

  private List<Event> loadOnly() throws IOException, InterruptedException {
    History history = new History();
    history.add(new Event.Dated(history.since(history.nowMicros()), System.currentTimeMillis()));
    Load load = attached(history);
    try {
      if (realWorkers > 0) {
        load.startReal(home(), realWorkers);
      }
      load.startStubs(rate);
      TimeUnit.MICROSECONDS.sleep(lengthMicros());
    } finally {
      load.stop();
    }
    load.readEverything();
    load.replay(home());
    return history.events();
  }
}
