package dev.tidemark.worker.supervision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shell stands in for the runner. It tries only files and a listener that the test has made. */
class IsolationTest {
  @TempDir Path folder;
  private Path root;
  private Path jars;
  private Path cached;
  private Isolation isolation;

  @BeforeEach
  void layOut() throws Exception {
    root = Files.createDirectory(folder.resolve("the root"));
    jars = Files.createDirectory(folder.resolve("the jars"));
    Files.writeString(jars.resolve("job.jar"), "classes");
    Files.writeString(jars.resolve("worker.yaml"), "secret");
    Files.writeString(folder.resolve("admin.yaml"), "secret");
    cached = Files.createDirectories(jars.resolve("data/cached"));
    Files.writeString(jars.resolve("data/chunk"), "secret");
    isolation =
        new Isolation(
            List.of(jars), List.of(jars.resolve("worker.yaml"), jars.resolve("data")), cached);
    assumeThat(run(List.of(), "unshare -rmn mount --bind . . && echo allowed")).contains("allowed");
  }

  private String run(List<String> prefix, String script) throws Exception {
    ProcessBuilder shell = new ProcessBuilder(new ArrayList<>(prefix)).redirectErrorStream(true);
    shell.command().addAll(List.of("bash", "-c", script, "bash", folder.toString()));
    Process process = shell.start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return said;
  }

  @Test
  void aJvmStarts() throws Exception {
    assertThat(isolation.obstacle(root)).isEmpty();
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void itReadsItsJarsAndNoCredentials() throws Exception {
    String script = "cat \"$1\"/admin.yaml \"$1\"/*jars/*.*";

    assertThat(run(List.of(), script)).isEqualTo("secretclassessecret");
    assertThat(run(isolation.prefix(root), script)).contains("classes").doesNotContain("secret");
  }

  @Test
  void allThatItWritesLandsInItsOwnFolder() throws Exception {
    run(isolation.prefix(root), "echo line >\"$1\"/job.log; echo spoilt >\"$1/the jars/job.jar\"");

    assertThat(folder.resolve("job.log")).doesNotExist();
    assertThat(Path.of(root.toString(), folder.toString(), "job.log")).hasContent("line");
    assertThat(jars.resolve("job.jar")).hasContent("classes");
  }

  @Test
  void itReachesNoListenerOfItsMachine() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      String script =
          ": >/dev/tcp/127.0.0.1/" + listener.getLocalPort() + " && echo got-in || echo kept-out";

      assertThat(run(List.of(), script)).contains("got-in");
      assertThat(run(isolation.prefix(root), script)).contains("kept-out");
    }
  }

  @Test
  void ofTheWorkersDataItSeesOnlyTheJarsThatItWasGiven_andCannotSpoilThose() throws Exception {
    Path own = Files.writeString(Files.createDirectory(cached.resolve("a")).resolve("a.jar"), "");
    Files.writeString(Files.createDirectory(cached.resolve("b")).resolve("b.jar"), "secret");
    List<String> prefix = isolation.prefix(root);
    isolation.give(root, List.of(own.toString()));
    Files.writeString(own, "filled later");

    assertThat(run(prefix, "grep -r . \"$1\"; echo spoilt >'" + own + "'"))
        .contains("filled later")
        .doesNotContain("secret", "/b.jar");
    assertThat(own).hasContent("filled later");
  }

  /** Of the three processes, 0 is the runner itself and 2 the supervisor's child. */
  @ParameterizedTest
  @CsvSource({"-1, 1", "0, 137", "1, 137", "2, 137"})
  void itsSupervisorFindsItAndTellsAKillFromAnExit(int killed, int exitCode) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(isolation.prefix(root));
    builder.command().addAll(List.of("bash", "-c", "echo ready; read; exit 1"));
    Process child = builder.start();
    RunnerProcess runner = new RunnerProcess(child, true);
    assertThat(child.inputReader(UTF_8).readLine()).isEqualTo("ready");
    runner.jvmHasStarted();
    ProcessHandle inner = runner.jvm();
    assertThat(inner.info().command().orElseThrow()).endsWith("bash");

    if (killed < 0) {
      child.getOutputStream().close();
    } else {
      List.of(inner, inner.parent().orElseThrow(), child.toHandle()).get(killed).destroyForcibly();
    }

    assertThat(runner.awaitEnd()).isTrue();
    assertThat(runner.exitCode()).isEqualTo(exitCode);
  }

  @Test
  void aJvmStartsWherePartsOfProcAreCovered() throws Exception {
    List<String> container =
        new ArrayList<>(
            List.of(
                "unshare",
                "-rm",
                "sh",
                "-c",
                "mount --bind /dev/null /proc/uptime && exec \"$@\"",
                "sh"));
    container.addAll(isolation.prefix(root));

    assertThat(run(container, Launcher.JAVA_HOME + "/bin/java -version && echo started"))
        .contains("started");
  }

  @Test
  void itCannotSignalItsSupervisor() throws Exception {
    String script = "kill -0 " + ProcessHandle.current().pid() + " && echo allowed || echo denied";

    assertThat(run(List.of(), script)).contains("allowed");
    assertThat(run(isolation.prefix(root), script)).contains("denied");
  }
}
