package dev.tidemark.faultsuite.load;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.faultsuite.history.Promise;
import dev.tidemark.faultsuite.load.Calls.Content;
import dev.tidemark.faultsuite.rig.Node;
import dev.tidemark.faultsuite.rig.Shell;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.verdict.PlannedSeeds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/** Real workers that run small trials of the reference pipeline, correct and with a planted bug. */
final class RealWork {
  private static final int TRIALS = 12;
  private static final int REPLAYS = 6;

  private final Calls calls;
  private final Reader reader;
  private final Commands commands;
  private final Random random;
  private final Relay relay;
  private final Path file;
  private final List<Node> workers = new ArrayList<>();
  private final List<Content> contents = new ArrayList<>();
  private final List<RunStatus> ended = new CopyOnWriteArrayList<>();
  private int commits;

  RealWork(Calls calls, Reader reader, Path home, int count, long seed) throws IOException {
    this.calls = calls;
    this.reader = reader;
    commands = new Commands(calls, home);
    random = new Random(seed);
    relay =
        new Relay(
            calls,
            CoordinatorConfig.read(ClusterSetup.coordinatorFile(calls.folder, "coordinator-1"))
                .identity());
    file = calls.folder.resolve("relayed-worker.yaml");
    for (int i = 1; i <= count; i++) {
      workers.add(commands.worker("worker-" + i, file, 1));
    }
  }

  void start(ClientLoops loops) throws IOException, InterruptedException {
    if (workers.size() == 1) {
      ClusterFile admin = ClusterFile.read(calls.folder.resolve(ClusterSetup.ADMIN));
      try (ClusterClient client = new ClusterClient(admin, Calls.PATIENCE)) {
        client.administration().access().change(Trust.Change.toWitnesses(1));
      }
    }
    for (Node worker : workers) {
      startWorker(worker);
    }
    contents.add(learn("correct", "workload.keys=500"));
    contents.add(learn("planted", "pipeline.options.bug=gap-duplicate"));
    loops.repeat("real submissions", this::submitOne);
    if (workers.size() > 1) {
      loops.repeat("real worker faults", this::disturb);
    }
  }

  /** Submits through the command line once, and takes the spec that it sent from the cluster. */
  private Content learn(String label, String setting) throws IOException, InterruptedException {
    Path example = commands.example("reference");
    Shell.Result result =
        commands.client(
            "run",
            example.resolve("tidemark.yaml"),
            "--detach",
            "--commit=" + label,
            "--trials=1",
            "--set=workload.events=20000",
            "--set=workload.keys=500",
            "--set=" + setting);
    if (result.code() != 0) {
      throw new IOException("The first submission failed: " + result);
    }
    try (ClusterClient client = calls.fresh()) {
      String run = client.runs("reference", null, 1).runs().get(0).run();
      Commit commit = client.commit(calls.status(client, run, false).commitId());
      return new Content(
          commit.pipeline(),
          commit.harness(),
          commit.spec(),
          List.of(example.resolve("target/reference.jar")));
    }
  }

  private void submitOne() throws InterruptedException {
    int variant = commits++ % contents.size();
    // From 0.9.0 on, such seeds play none of the contract's scenes, so the command adds one that
    // does.
    boolean needsExtra =
        ClusterVersion.of(contents.get(variant).harness()).isAtLeast(ClusterVersion.V0_9);
    Event.Ask ask =
        new Event.Ask(
            "real-" + commits,
            variant,
            random.nextLong(1L << 60),
            TRIALS,
            0.25,
            needsExtra ? PlannedSeeds.EXTRA : null);
    try (ClusterClient client = calls.fresh()) {
      RunStatus accepted = calls.submit(client, ask, contents.get(variant));
      Submitter.follow(calls, reader, client, accepted);
      RunStatus last = calls.status(client, accepted.run(), false);
      boolean right =
          last.alarmCount() == 0
              && last.inconclusive() == 0
              && (variant > 0 || last.outcome() == RunStatus.Result.PASS);
      calls.history.examined(
          Promise.NO_FALSE_PASS,
          "failing machines do not change a real run's outcome",
          right ? null : last.toString());
      ended.add(last);
    }
    Thread.sleep(3_000);
  }

  private void disturb() throws IOException, InterruptedException {
    Thread.sleep(10_000 + random.nextInt(10_000));
    Node worker = workers.get(random.nextInt(workers.size()));
    calls.history.examined(
        Promise.RECOVERS, "a worker stays up", worker.quit() ? worker.lastWords() : null);
    if (random.nextInt(3) == 0) {
      calls.history.disturbance("real worker killed", worker);
      worker.kill();
    } else {
      calls.history.disturbance("real worker paused", worker);
      try {
        worker.pause();
        Thread.sleep(5_000 + random.nextInt(10_000));
      } finally {
        worker.resume();
      }
    }
    startWorker(worker);
  }

  private void startWorker(Node worker) throws IOException {
    calls.workerFile().withCoordinators(calls.urls().stream().map(relay::url).toList()).write(file);
    worker.start();
  }

  void stop() throws InterruptedException {
    for (Node worker : workers) {
      worker.kill();
    }
    relay.close();
  }

  /** Replays a seed of each of the first runs. */
  void replay(Path home) throws IOException, InterruptedException {
    for (RunStatus run : ended.stream().limit(REPLAYS).toList()) {
      new Commands(calls, home).checkReplay(run);
    }
  }
}
