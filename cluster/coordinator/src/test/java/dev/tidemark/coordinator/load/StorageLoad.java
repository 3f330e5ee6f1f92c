package dev.tidemark.coordinator.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Fills three coordinators with synthetic passes, in runs of 20,000, and then times a restart and a
 * blank node's catching up while more are saved. Arguments: FOLDER VERDICTS.
 */
public final class StorageLoad {
  static final int RUN_TRIALS = 20_000;
  private static final int REPORT_TRIALS = 1_000;

  private StorageLoad() {}

  public static void main(String[] arguments) throws Exception {
    int runs = Integer.parseInt(arguments[1]) / RUN_TRIALS;
    try (CoordinatorProcesses nodes = new CoordinatorProcesses(Path.of(arguments[0]), 3)) {
      TestCluster cluster = nodes.cluster;
      ClusterClient client = cluster.client();
      ClusterClient worker = cluster.client(ClusterSetup.WORKER);
      long startNanos = System.nanoTime();
      Threads.map(
          "fill", 4, IntStream.range(0, runs).boxed().toList(), run -> fill(client, worker, run));
      System.out.printf(
          "%,d synthetic verdicts saved in %.0f s%n", runs * RUN_TRIALS, secondsSince(startNanos));

      String id = cluster.leader();
      System.out.printf(
          "%.1f bytes a verdict in the state; %.1f in the whole data folder%n",
          bytes(cluster.data(id).resolve("state")) / (runs * RUN_TRIALS),
          bytes(cluster.data(id)) / (runs * RUN_TRIALS));
      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () ->
                  IntStream.iterate(runs, run -> !done.get(), run -> run + 1)
                      .forEach(run -> fill(client, worker, run)));
      for (boolean wipe : new boolean[] {false, true}) {
        nodes.kill(id);
        if (wipe) {
          Folders.delete(cluster.data(id));
        }
        startNanos = System.nanoTime();
        nodes.start(id);
        cluster.awaitReady(id);
        System.out.printf(
            "%s node ready in %.1f s, under load%n",
            wipe ? "blank" : "killed", secondsSince(startNanos));
      }
      done.set(true);
      load.join();
    }
  }

  static RunStatus fill(ClusterClient client, ClusterClient worker, int number) {
    RunStatus run =
        client.submit(
            "synthetic",
            "c" + number,
            TestCluster.HARNESS,
            "[" + number + "]",
            List.of(),
            RunOptions.of(RUN_TRIALS, null, 0));
    WorkerInfo info = new WorkerInfo("synthetic", TestCluster.HARNESS, 1);
    for (int from = 0; from < RUN_TRIALS; from += REPORT_TRIALS) {
      // Neighbouring seeds of a real run come from different processes.
      List<Report.Result> results =
          IntStream.range(from, from + REPORT_TRIALS)
              .mapToObj(
                  i ->
                      Synthetic.result(
                          new TrialId(run.commitId(), run.firstSeed() + i),
                          ThreadLocalRandom.current().nextInt(),
                          1))
              .toList();
      worker.report(new Report(info, results, List.of(), List.of()));
    }
    assertThat(client.status(run.run()).outcome()).isEqualTo(RunStatus.Result.PASS);
    return run;
  }

  /** A file with several links counts once. */
  static double bytes(Path folder) throws Exception {
    Process du = new ProcessBuilder("du", "-sk", folder.toString()).start();
    return 1_024.0
        * Long.parseLong(new String(du.getInputStream().readAllBytes(), UTF_8).split("\\s", 2)[0]);
  }

  static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
