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

  @Test
  void itMaySignalItsSupervisor() throws Exception {
    String script = "kill -0 " + ProcessHandle.current().pid() + " && echo allowed";

    assertThat(run(isolation.prefix(root), script))
        .as("expected to fail: job-can-signal-its-worker")
        .contains("allowed");
  }
}
