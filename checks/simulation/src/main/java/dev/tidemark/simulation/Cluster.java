package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Trust;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The machines, commits and users of one history, all drawn from its seed. */
final class Cluster {
  static final String HARNESS = "model";

  final Events events;
  final Network network;
  final LogModel log;
  final Promises promises = new Promises(this);
  final Operator operator = new Operator(this);
  final List<CoordinatorNode> coordinators = new ArrayList<>();
  final List<WorkerNode> workers = new ArrayList<>();
  final List<User> users = new ArrayList<>();
  final Map<String, Long> counts = new TreeMap<>();

  /** By when every fault is over. */
  long calmAtMillis = Long.MAX_VALUE;

  /** How many machines must see a failure, until the operator says otherwise. */
  int firstWitnesses = Trust.USUAL_WITNESSES;

  final Map<String, Pipeline> pipelines = new HashMap<>();
  private final Map<String, Commit> commits = new HashMap<>();
  private int soundHeapMebibytes;
  private int runners;

  /**
   * @param statesOneWitness whether a cluster that has only one machine says so from the start
   */
  Cluster(Events events, boolean statesOneWitness) {
    this(events, events.oneOf(List.of(1, 3, 3, 3, 5, 5)), List.of());
    soundHeapMebibytes = drawWorkers();
    if (workers.size() == 1 && statesOneWitness) {
      firstWitnesses = 1;
      begin(new Command.ChangeTrust(Trust.Change.toWitnesses(1), false, 0));
    } else if (workers.size() == 1) {
      count("lone machines under two witnesses");
    }
    workers.forEach(worker -> worker.start(false));
  }

  /** Only coordinators, whose log begins with these commands. */
  Cluster(Events events, int size, List<Command> first) {
    this.events = events;
    network = new Network(events);

    log = new LogModel(events, network, size);
    begin(new Command.Raise(ClusterVersion.CURRENT));
    first.forEach(this::begin);
    for (int i = 1; i <= size; i++) {
      coordinators.add(new CoordinatorNode("coordinator-" + i, this));
    }
    coordinators.forEach(node -> node.start(true));
  }

  private void begin(Command command) {
    log.committed.add(new LogModel.Entry(Documents.write(command), new CompletableFuture<>()));
  }

  /**
   * The first worker is sound. At most one is unreliable: two that crash on one seed, and on no
   * others, cannot be told from a seed that crashes. Returns the largest heap of a sound one.
   */
  private int drawWorkers() {
    List<WorkerNode.Defect> defects = new ArrayList<>(List.of(WorkerNode.Defect.values()));
    int largest = 0;
    for (int i = 1, count = events.between(1, 5); i <= count; i++) {
      WorkerNode.Defect defect =
          i == 1 || events.chance(0.4) ? WorkerNode.Defect.NONE : events.oneOf(defects);
      if (defect == WorkerNode.Defect.UNRELIABLE) {
        defects.remove(defect);
      }
      boolean sound = defect == WorkerNode.Defect.NONE;
      int heap = sound && events.chance(0.25) ? Pipeline.LARGE_HEAP : Pipeline.USUAL_HEAP;
      largest = Math.max(largest, sound ? heap : 0);
      workers.add(new WorkerNode("worker-" + i, this, defect, heap));
      events.note(() -> "a worker has " + heap + " MiB and defect " + defect);
    }
    return largest;
  }

  /** Some users share a commit, and some want one label for different content. */
  void addUsers(int withinMillis) {
    Pipeline pipeline = null;
    String label = "";
    for (int i = 1, count = events.between(1, 4); i <= count; i++) {
      if (pipeline == null || events.chance(0.5)) {
        label = pipeline != null && events.chance(0.15) ? label : "label-" + i;
        pipeline =
            new Pipeline(
                "spec-" + i,
                events.chance(0.3)
                    ? Pipeline.Nature.CORRECT
                    : events.oneOf(List.of(Pipeline.Nature.values())));
        pipelines.put(pipeline.spec(), pipeline);
      }
      User user =
          new User("user-" + i, this, label, pipeline, events.oneOf(List.of(1, 6, 12, 12, 24)));
      users.add(user);
      events.after(events.between(0, withinMillis), user::submit);
    }
  }

  List<String> urls() {
    return coordinators.stream().map(node -> node.url).toList();
  }

  CoordinatorNode coordinator(String url) {
    return coordinators.stream().filter(node -> node.url.equals(url)).findFirst().orElseThrow();
  }

  Pipeline pipeline(String spec) {
    return requireNonNull(pipelines.get(spec));
  }

  /** Only a {@link Rebuilder}'s jar has a bearing on its trials, and its name says what. */
  static String nameOf(Commit commit) {
    return commit.spec()
        + (commit.pipeline().equals(Rebuilder.PIPELINE) ? commit.jars().get(0).name() : "");
  }

  /** A replica has applied the submit. */
  void bound(Commit commit) {
    commits.put(commit.id(), commit);
  }

  boolean knows(String commit) {
    return commits.containsKey(commit);
  }

  Commit commit(String id) {
    return requireNonNull(commits.get(id));
  }

  boolean cannotConclude(Pipeline pipeline, long seed) {
    return pipeline.isInconclusive(seed, soundHeapMebibytes);
  }

  Stream<WorkerNode> soundWorkers() {
    return workers.stream().filter(each -> each.defect == WorkerNode.Defect.NONE);
  }

  boolean isCalm() {
    return events.nowMillis() >= calmAtMillis;
  }

  int newRunner() {
    return ++runners;
  }

  void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  /** For a future's callback, which would swallow what it throws. */
  void guarded(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      promises.broken(Promise.NO_BUG, e + " at " + e.getStackTrace()[0]);
    }
  }
}
