package dev.tidemark.faultsuite;

import dev.tidemark.coordinator.setup.Founding;
import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.faultsuite.history.History;
import dev.tidemark.faultsuite.history.Promise;
import dev.tidemark.faultsuite.load.Load;
import dev.tidemark.faultsuite.rig.Node;
import dev.tidemark.faultsuite.rig.Rig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of the suite: a cluster under load, scenario after scenario, and the last reads.
 *
 * @param home the packaged product
 * @param folder gets the credentials and each node's log and data
 * @param flinkGate whether the cluster gates the Flink example at the end, which takes minutes
 */
record Suite(
    Path home,
    Path folder,
    int coordinators,
    int realWorkers,
    int verdictsPerSecond,
    boolean smallDisks,
    boolean flinkGate,
    long seed) {
  private static final int DECKS = 1_000;

  /** What is done to the cluster while it is under load. */
  interface Script {
    /** Before the first start. */
    default void prepare(Stage stage) {}

    /** What the coordinators start on, if not this release. Real workers and clients stay on it. */
    default Optional<Path> firstRelease() {
      return Optional.empty();
    }

    void play(Stage stage) throws IOException, InterruptedException;
  }

  static Path launcher(Path home) {
    return home.resolve("bin/tidemark");
  }

  /** Every scenario by its weight, shuffled, again and again. */
  List<Scenario> decks() {
    Random random = new Random(seed);
    List<Scenario> all = new ArrayList<>();
    for (int i = 0; i < DECKS; i++) {
      List<Scenario> deck = new ArrayList<>();
      Stream.of(Scenario.values())
          .forEach(each -> deck.addAll(Collections.nCopies(each.weight, each)));
      Collections.shuffle(deck, random);
      all.addAll(deck);
    }
    return all;
  }

  /** Plays the scenarios in order, until they are used up or the history is enough. */
  List<Event> run(List<Scenario> scenarios, Predicate<History> enough)
      throws IOException, InterruptedException {
    int spares = Math.min(6, Collections.frequency(scenarios, Scenario.REPLACE));
    return run(spares, stage -> play(stage, scenarios, enough));
  }

  /** Plays {@link Operations}, and then the {@link Afterlife} of its backup. */
  List<Event> operate(@Nullable Path earlierRelease) throws IOException, InterruptedException {
    Operations operations = new Operations(this, earlierRelease);
    List<Event> events = new ArrayList<>(run(Operations.SPARES, operations));
    events.addAll(Afterlife.run(this, operations, events));
    return events;
  }

  private List<Event> run(int spares, Script script) throws IOException, InterruptedException {
    History history = new History();
    try (Rig rig = new Rig(launcher(home), folder, coordinators, spares, smallDisks)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> tearDown(rig)));
      Stage stage = new Stage(rig, history, seed);
      Load load = new Load(history, folder, rig::urls, seed);
      try {
        script.prepare(stage);
        stage.release();
        Founding.complete(folder, Duration.ofMinutes(2));
        stage.awaitWhole();
        if (realWorkers > 0) {
          load.startReal(script.firstRelease().orElse(home), realWorkers);
        }
        load.startStubs(verdictsPerSecond);
        script.play(stage);
      } catch (IllegalStateException e) {
        history.examined(Promise.RECOVERS, "the cluster recovers", e.getMessage());
      } catch (IOException e) {
        // The run fails, but the history so far is still worth checking.
        history.examined(Promise.RECOVERS, "every fault can be injected", e.toString());
      } finally {
        load.stop();
      }
      try {
        readBack(stage, load);
      } catch (RuntimeException e) {
        history.examined(Promise.RECOVERS, "the last read succeeds", e.toString());
      }
    }
    return history.events();
  }

  private static void play(Stage stage, List<Scenario> scenarios, Predicate<History> enough)
      throws IOException, InterruptedException {
    History history = stage.history;
    for (int i = 0; i < scenarios.size() && !enough.test(history); i++) {
      stage.awaitSave();
      Node leader = stage.awaitWhole();
      stage.announce(scenarios.get(i), leader);
      scenarios.get(i).play(stage, leader);
      stage.release();
    }
  }

  /** Reads all from disks that were just reopened, and then again from another coordinator's. */
  private void readBack(Stage stage, Load load) throws IOException, InterruptedException {
    stage.scenario = "the last read";
    stage.kill(stage.rig.members());
    stage.release();
    Node leader = stage.awaitWhole();
    load.readEverything();
    stage.kill(List.of(leader));
    load.readEverything();
    load.replay(home);
    if (flinkGate) {
      load.gateFlinkExample(home);
    }
  }

  /** After Ctrl-C, no frozen process and no mount may stay behind. */
  private static void tearDown(Rig rig) {
    try {
      rig.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
