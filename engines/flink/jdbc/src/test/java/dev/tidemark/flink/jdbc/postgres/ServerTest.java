package dev.tidemark.flink.jdbc.postgres;

import static dev.tidemark.flink.jdbc.postgres.TestDatabase.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.determinism.hooks.PostgresDriver;
import dev.tidemark.determinism.runtime.Troubles;
import dev.tidemark.sim.spi.EngineFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The life of the server's process. */
class ServerTest {
  /** Starts a server, says where, and stays. */
  static final class Runner {
    private Runner() {}

    public static void main(String[] arguments) throws IOException {
      TestDatabase.withColumns("id int");
      System.out.println(PostgresDriver.SERVER.get().orElseThrow().socket());
      System.in.read();
    }
  }

  private static Process startRunner() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return new ProcessBuilder(
            java,
            "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
            "-cp",
            System.getProperty("java.class.path"),
            Runner.class.getName())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static Path socketOf(Process runner) throws IOException {
    BufferedReader said = runner.inputReader(UTF_8);
    return Path.of(said.readLine());
  }

  @Test
  void aKilledRunnerLeavesNothing_andIfAllWasKilledTheNextRunnerCleansUp() throws Exception {
    Process first = startRunner();
    Path abandoned = socketOf(first).getParent().getParent();
    ProcessHandle supervisor = first.children().findAny().orElseThrow();
    List<ProcessHandle> orphans = supervisor.descendants().toList();
    supervisor.destroyForcibly();
    first.destroyForcibly().waitFor();

    Process second = startRunner();
    Path home = socketOf(second).getParent();
    List<ProcessHandle> its = second.descendants().toList();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(home)))
        .isEqualTo("rwx------");
    second.destroyForcibly();

    for (ProcessHandle each : its) {
      each.onExit().get(2, MINUTES);
    }
    for (ProcessHandle each : orphans) {
      each.onExit().get(2, MINUTES);
    }
    assertThat(its).hasSizeGreaterThan(2);
    assertThat(abandoned).doesNotExist();
    assertThat(home.getParent()).doesNotExist();
  }

  @Test
  void aServerThatDiesIsTheMachinesTrouble_andTheNextExecutionGetsAnother() throws SQLException {
    TestDatabase database = TestDatabase.withColumns("id int");
    Connection connection = database.connect();
    Throwable earlier = Troubles.latest();
    ProcessHandle.of(database.postgres.sessions.get(0).backend.processId())
        .orElseThrow()
        .destroyForcibly();
    PostgresDriver.SERVER.get().orElseThrow().process().onExit().join();

    assertThatThrownBy(() -> run(connection, "INSERT INTO t VALUES (1)"))
        .isInstanceOf(EngineFailure.class);

    assertThat(Troubles.latest()).isNotSameAs(earlier).hasMessageContaining("PostgreSQL failed");
    assertThat(run(TestDatabase.withColumns("id int").connect(), "INSERT INTO t VALUES (1)"))
        .isOne();
  }

  @Test
  void aRunnerReplacesAServerWhoseSupervisorWasKilled() throws Exception {
    TestDatabase.withColumns("id int");
    PostgresDriver.Server old = PostgresDriver.SERVER.get().orElseThrow();
    List<ProcessHandle> its = old.process().descendants().toList();
    old.process().destroyForcibly();
    for (ProcessHandle each : its) {
      each.onExit().get(2, MINUTES);
    }

    assertThat(run(TestDatabase.withColumns("id int").connect(), "INSERT INTO t VALUES (1)"))
        .isOne();
    assertThat(old.socket().getParent()).doesNotExist();
  }

  @Test
  void aPlatformWithNoServerIsNamed() {
    assertThatThrownBy(() -> ServerFolder.programs("Mac OS X", "aarch64"))
        .hasMessageContaining("this is Mac OS X on aarch64");
  }
}
