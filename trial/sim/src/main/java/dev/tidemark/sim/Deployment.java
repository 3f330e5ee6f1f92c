package dev.tidemark.sim;

import dev.tidemark.sim.random.Draws;
import dev.tidemark.sim.search.Rescale;
import dev.tidemark.sim.spi.Dataflow;
import dev.tidemark.sim.spi.Dataflow.Edge;
import dev.tidemark.sim.spi.Dataflow.Stage;
import dev.tidemark.sim.spi.Engine;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** What an operator can change between restarts: parallelism, consumer versions and the job id. */
final class Deployment {
  private final Engine engine;
  private final Widths widths;

  /** The versions that this trial can move between, oldest first. */
  private final List<Integer> ladder;

  /** The consumer version of each process; a wider job takes them round and round. */
  private final int[] consumers;

  /** By task, how many restarts under this coordinator have left it running. */
  private final Map<Integer, Integer> restartsOutlived = new HashMap<>();

  private boolean rescaled;
  private int jobNumber = 1;
  private int attempt = -1;
  private int coordinatorRestarts;

  Deployment(Engine engine, Spec spec, long seed) {
    this.engine = engine;
    int consumerCount = spec.pipeline().consumers().size();
    widths =
        new Widths(
            () -> IntStream.range(0, consumerCount).mapToObj(engine::dataflow),
            spec.assume().has(Assumption.NO_SPARE_READERS));
    consumers = new int[engine.mixesConsumers() ? widest(engine.dataflow()) : 1];
    int first = Simulation.firstConsumer(spec, seed);
    ladder = ladder(spec.pipeline(), first);
    Arrays.setAll(consumers, process -> (first + process) % consumerCount);
  }

  /** With the widths that the next attempt has. */
  Dataflow dataflow() {
    return widths.applyTo(engine.dataflow(consumers[0]));
  }

  /**
   * Returns the tasks of the next attempt, in the order of stages and subtasks: those of the
   * regions that have run on, and new ones in all other places.
   */
  List<TaskRun> lay(World world, List<TaskRun> running) {
    attempt++;
    Dataflow dataflow = dataflow();
    Map<Integer, TaskRun> kept = new HashMap<>();
    running.forEach(task -> kept.put(task.placement.number(), task));
    kept.keySet().forEach(number -> restartsOutlived.merge(number, 1, Integer::sum));
    List<TaskRun> all = new ArrayList<>();
    List<List<TaskRun>> stages = new ArrayList<>();
    for (Stage stage : dataflow.stages()) {
      int width = stage.parallelism();
      List<TaskRun> tasks = new ArrayList<>();
      for (int subtask = 0; subtask < width; subtask++) {
        int consumer = consumers[subtask % consumers.length];
        String name = stage.name() + "[" + subtask + "]";
        TaskPlacement placement =
            new TaskPlacement(
                all.size() + subtask,
                stages.size(),
                stage.name(),
                stage.roles(),
                subtask,
                width,
                consumer,
                name);
        tasks.add(kept.computeIfAbsent(placement.number(), free -> new TaskRun(world, placement)));
      }
      stages.add(tasks);
      all.addAll(tasks);
    }
    for (int index = 0; index < dataflow.edges().size(); index++) {
      Edge edge = dataflow.edges().get(index);
      List<TaskRun> senders = new ArrayList<>(stages.get(edge.from()));
      senders.removeAll(running);
      link(world, index, senders, stages.get(edge.to()), edge.pointwise());
    }
    return List.copyOf(all);
  }

  private static void link(
      World world, int edge, List<TaskRun> senders, List<TaskRun> receivers, boolean pointwise) {
    for (TaskRun sender : senders) {
      List<Channel> channels = new ArrayList<>();
      for (TaskRun receiver : pointwise ? neighbours(sender.placement, receivers) : receivers) {
        Channel channel =
            new Channel(world, sender, receiver, edge, receiver.inbox.channels.size());
        receiver.inbox.add(channel);
        channels.add(channel);
      }
      sender.outputs.add(channels);
    }
  }

  /** Flink's rule: the wider stage is cut into even ranges, one for each task of the other. */
  private static List<TaskRun> neighbours(TaskPlacement sender, List<TaskRun> receivers) {
    int senders = sender.parallelism();
    int from = sender.subtask() * receivers.size();
    int to = from + receivers.size();
    return senders >= receivers.size()
        ? List.of(receivers.get((to - 1) / senders))
        : receivers.subList((from + senders - 1) / senders, (to + senders - 1) / senders);
  }

  /** Says what has changed. Empty if the job has room for no other parallelism. */
  Optional<String> rescale(Rescale how, int struckSubtask, Draws draws) {
    Optional<String> change =
        widths.rescale(engine.dataflow(consumers[0]), how, struckSubtask, draws);
    if (change.isPresent()) {
      rescaled = true;
      restartCoordinator();
    }
    return change;
  }

  void addTask() {
    widths.addTask();
  }

  boolean rescaled() {
    return rescaled;
  }

  boolean canShift(int direction) {
    return Arrays.stream(consumers).anyMatch(each -> neighbour(each, direction) != each);
  }

  /** The version above or below, or itself if there is none. */
  private int neighbour(int version, int direction) {
    int place = ladder.indexOf(version) + direction;
    return place >= 0 && place < ladder.size() ? ladder.get(place) : version;
  }

  /** A previous release lies just below its successor, and so is no step from older versions. */
  private static List<Integer> ladder(PipelineSpec pipeline, int first) {
    List<PipelineSpec.Consumer> versions = pipeline.consumers();
    int successor = versions.indexOf(pipeline.counterpartOf(versions.get(0)));
    return IntStream.range(0, versions.size())
        .filter(each -> successor <= 1 || each >= successor || (each == 0) == (first == 0))
        .boxed()
        .toList();
  }

  /** Moves one process up or down a version, starting the search for one at the given subtask. */
  boolean shiftConsumer(int subtask, int direction) {
    for (int tried = 0; tried < consumers.length; tried++) {
      int process = (subtask + tried) % consumers.length;
      int shifted = neighbour(consumers[process], direction);
      if (shifted != consumers[process]) {
        consumers[process] = shifted;
        restartCoordinator();
        return true;
      }
    }
    return false;
  }

  /** A job whose tasks all run one version goes back to this one. */
  void revertTo(int consumer) {
    if (!engine.mixesConsumers()) {
      consumers[0] = consumer;
    }
  }

  void becomeNewJob() {
    jobNumber++;
    attempt = -1;
    restartCoordinator();
  }

  /** Every change of the deployment does this too. */
  void restartCoordinator() {
    coordinatorRestarts++;
    restartsOutlived.clear();
  }

  int coordinatorRestarts() {
    return coordinatorRestarts;
  }

  String jobId() {
    return "job" + jobNumber;
  }

  int attempt() {
    return attempt;
  }

  /** Flink counts the attempts of each task apart. */
  int attemptOf(TaskPlacement placement) {
    return attempt - restartsOutlived.getOrDefault(placement.number(), 0);
  }

  private static int widest(Dataflow dataflow) {
    return dataflow.stages().stream().mapToInt(Stage::parallelism).max().orElse(1);
  }
}
