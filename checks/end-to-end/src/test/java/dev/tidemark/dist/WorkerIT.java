package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.security.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** One real worker, with its runners as isolated as this machine allows. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WorkerIT {
  private static final List<String> CLUSTER = List.of("--cluster", "c/client.yaml");

  private static Tidemark tidemark;

  @BeforeAll
  static void up(@TempDir Path folder) throws Exception {
    tidemark = new Tidemark(folder);
    List<String> size = List.of("--coordinators=1", "--workers=1", "--runners=1", "--scratch=300");
    tidemark.run("cluster", "up", "--dir=c", size, "--no-warm-up").expect(0);
  }

  @AfterAll
  static void down() throws Exception {
    tidemark.run("cluster", "down", "--dir=c").expect(0);
    assertThat(tidemark.leftovers()).isEmpty();
  }

  @Test
  void aJobThatWritesTooMuchIsBlamedAndLeavesNothingBehind() throws Exception {
    List<String> job = Unruly.arguments(tidemark.folder, "litter");

    Tidemark.Result result =
        tidemark.run("run", job, "--set=pipeline.options.log=job.log", CLUSTER, "--trials=1");

    assertThat(result.expect(2).out()).contains("more than 300 MiB");
    try (Stream<Path> files = Files.walk(tidemark.folder.resolve("c/worker-1"))) {
      assertThat(files).noneMatch(file -> file.endsWith("job.log"));
    }
    tidemark.run("run", Tidemark.SPEC, Tidemark.SMALL, CLUSTER, "--trials=1").expect(0);
  }

  @Test
  void twoRunnersTracesAreCompared() throws Exception {
    Tidemark.Result result =
        tidemark.run(
            "run", Unruly.arguments(tidemark.folder, "leak"), CLUSTER, "--trials=1", "--json");

    assertThat(result.expect(1).json().get("alarms").toString())
        .contains("event")
        .doesNotContain("did not recur");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aRunnerStartsItsPostgres() throws Exception {
    Path spec = Tidemark.HOME.resolve("examples/flink-jdbc/tidemark.yaml");

    Tidemark.Result result =
        tidemark.run(
            "run",
            spec,
            Tidemark.SMALL,
            CLUSTER,
            "--trials=1",
            "--seed=1",
            "--no-extra-seed",
            "--set=run.recheck=0",
            "--json");

    assertThat(result.json().get("passed").asInt()).as(result.out()).isOne();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void onSigtermItFinishesItsTrialAndSaysGoodbye() throws Exception {
    String run =
        tidemark
            .run(
                "run",
                Tidemark.SPEC,
                CLUSTER,
                "--set=workload.events=500000",
                "--trials=10000",
                "--detach")
            .expect(0)
            .out()
            .strip();
    Path home = tidemark.folder.resolve("c/worker-1");
    ProcessHandle worker =
        ProcessHandle.of(Long.parseLong(Files.readString(home.resolve("pid")).strip()))
            .orElseThrow();
    try (var client =
        new ClusterClient(
            ClusterFile.read(tidemark.folder.resolve("c/client.yaml")), Duration.ofMinutes(2))) {
      Tidemark.await("a verdict is saved", () -> client.status(run).saved() > 0);

      // As when the whole machine shuts down.
      Stream.concat(Stream.of(worker), worker.children()).forEach(ProcessHandle::destroy);
      Tidemark.await(
          "it has left", () -> Files.readString(home.resolve("log")).contains("Goodbye"));

      assertThat(home.resolve("log"))
          .content()
          .contains("Every result is reported")
          .doesNotContain("must run again");
      assertThat(client.workers().workers()).isEmpty();
      assertThat(tidemark.folder.resolve("c/coordinator-1/log"))
          .content()
          .doesNotContain("set aside");
    }
  }

  /** A user namespace that maps no user can make no further one. */
  @Test
  void aWorkerThatCannotIsolateDoesNotStart() throws Exception {
    String confined = tidemark.paste("unshare --user true").exitCode() == 0 ? "unshare --user" : "";

    Tidemark.Started worker =
        tidemark.startPasted(
            "unset TIDEMARK_ISOLATION; exec "
                + confined
                + " tidemark worker --cluster=c/worker.yaml --data=bare --runners=1 --stop-with-input");
    Tidemark.await(
        "it ends or works",
        () -> !worker.process().isAlive() || Files.readString(worker.err()).contains("works with"));
    worker.process().destroy();

    assertThat(worker.await().expect(3).err()).contains("cannot isolate", "--no-isolation");
  }
}
