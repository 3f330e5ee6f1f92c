package dev.tidemark.faultsuite;

import static dev.tidemark.faultsuite.history.Event.Condition.FOLLOWERS_LOST;
import static dev.tidemark.faultsuite.history.Event.Condition.LEADER_LOST;
import static dev.tidemark.faultsuite.history.Event.Condition.MAJORITY_BACK;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.faultsuite.history.Promise;
import dev.tidemark.faultsuite.load.Doors;
import dev.tidemark.faultsuite.rig.Node;
import dev.tidemark.faultsuite.rig.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What an operator does to a cluster, by the documented commands, under the usual load and with
 * faults in between: an upgrade, growing, a backup, shrinking, and giving a machine up for lost.
 */
final class Operations implements Suite.Script {
  static final int SPARES = 3;

  private static final List<Scenario> BETWEEN =
      List.of(Scenario.KILL, Scenario.WIPED_DISK, Scenario.PARTITION);

  private final Suite suite;
  private final @Nullable Path earlier;
  private long backupStartMicros;
  private int faults;

  /**
   * @param earlier a packaged release to start on and upgrade from, or null to only restart
   */
  Operations(Suite suite, @Nullable Path earlier) {
    this.suite = suite;
    this.earlier = earlier;
  }

  Path backup() {
    return suite.folder().resolve("under-load.backup");
  }

  long backupStartMicros() {
    return backupStartMicros;
  }

  @Override
  public void prepare(Stage stage) {
    if (earlier != null) {
      stage.rig.members().forEach(node -> node.runFrom(Suite.launcher(earlier)));
    }
  }

  @Override
  public Optional<Path> firstRelease() {
    return Optional.ofNullable(earlier);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    for (Node node : stage.some(stage.rig.members().size(), stage.rig.members())) {
      fail(stage);
      upgrade(stage, node);
    }
    begin(stage, "rights and limits");
    new Doors(stage.history, suite.folder(), stage.rig.urls()).check();
    for (int i = 0; i < 2; i++) {
      begin(stage, "add");
      expectSuccess(stage, "one command adds a member", stage.rig.add());
      fail(stage);
    }
    backUp(stage);
    expectSuccess(
        stage, "one command removes the leader", stage.rig.remove(begin(stage, "remove")));
    List<Node> dead = stage.victims(begin(stage, "remove"), false).subList(0, 1);
    stage.kill(dead);
    expectSuccess(stage, "one command removes a dead member", stage.rig.remove(dead.get(0)));
    loseForGood(stage);
    fail(stage);
    begin(stage, "the end");
  }

  private static Node begin(Stage stage, String name) throws InterruptedException {
    stage.awaitSave();
    Node leader = stage.awaitWhole();
    stage.scenario = name;
    stage.announce(name, leader);
    return leader;
  }

  private void fail(Stage stage) throws IOException, InterruptedException {
    Scenario scenario = BETWEEN.get(faults++ % BETWEEN.size());
    scenario.play(stage, begin(stage, scenario.name()));
    stage.release();
  }

  private void upgrade(Stage stage, Node node) throws IOException, InterruptedException {
    Node leader = begin(stage, "upgrade");
    long startMicros = stage.history.nowMicros();
    stage.history.fault("upgrade", node);
    node.stop();
    node.runFrom(Suite.launcher(suite.home()));
    node.start();
    stage.expectSaves(node.equals(leader) ? LEADER_LOST : FOLLOWERS_LOST, startMicros);
  }

  private void backUp(Stage stage) throws IOException, InterruptedException {
    Node leader = begin(stage, "backup");
    // So that the backup is made by a leader that has just taken over.
    stage.kill(List.of(leader));
    backupStartMicros = stage.history.nowMicros();
    expectSuccess(
        stage,
        "one command makes a backup",
        stage.rig.command("backup", "--cluster", admin(), backup()));
    stage.release();
  }

  /** All lose power, and the leader never comes back. */
  private void loseForGood(Stage stage) throws IOException, InterruptedException {
    Node lost = begin(stage, "declare-gone");
    List<Node> rest = stage.rig.allBut(List.of(lost));
    stage.kill(stage.rig.members());
    stage.start(rest);
    stage.await(
        "the others do not say whom they wait for",
        () ->
            rest.stream()
                .allMatch(
                    node ->
                        stage
                            .rig
                            .status(node)
                            .filter(s -> String.valueOf(s.detail()).contains(lost.id() + " ("))
                            .isPresent()));
    long startMicros = stage.history.nowMicros();
    expectSuccess(
        stage,
        "one command ends the wait for a lost member",
        stage.rig.command("declare-gone", "--cluster", admin(), lost.id()));
    stage.expectSaves(MAJORITY_BACK, startMicros);
    expectSuccess(stage, "one command replaces a member", stage.rig.replace(lost));
  }

  private Path admin() {
    return suite.folder().resolve(ClusterSetup.ADMIN);
  }

  static void expectSuccess(Stage stage, String what, Shell.Result result) {
    stage.history.examined(Promise.RECOVERS, what, result.code() == 0 ? null : result.output());
  }
}
