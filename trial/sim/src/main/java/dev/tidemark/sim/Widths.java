package dev.tidemark.sim;

import dev.tidemark.sim.random.Draws;
import dev.tidemark.sim.search.Rescale;
import dev.tidemark.sim.spi.Dataflow;
import dev.tidemark.sim.spi.Dataflow.Edge;
import dev.tidemark.sim.spi.Dataflow.Readers;
import dev.tidemark.sim.spi.Dataflow.Spare;
import dev.tidemark.sim.spi.Dataflow.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How many tasks each stage has. An operator rescales the whole job, and an autoscaler single
 * stages. An upgrade keeps what either has done.
 *
 * <p>Sources are also scaled past their partitions. If that takes many tasks, only the sources and
 * the stages that they forward to get them, since a shuffle costs the product of its two widths.
 */
final class Widths {
  /** An autoscaler's step changes one stage, and each other one with this chance. */
  private static final double ALONG_SHARE = 0.3;

  private final Supplier<Stream<Dataflow>> versions;
  private final boolean assumesNoSpareReaders;

  /** The autoscaler's choices, by the stage's name. */
  private final Map<String, Integer> overrides = new HashMap<>();

  private int extraTasks;

  /**
   * It stays so for the rest of the trial, since it takes time to see that event time stands still.
   */
  private boolean pastPartitions;

  Widths(Supplier<Stream<Dataflow>> versions, boolean assumesNoSpareReaders) {
    this.assumesNoSpareReaders = assumesNoSpareReaders;
    this.versions = versions;
  }

  /** A version as it is deployed now. Flink deals out the records of a forward edge that widens. */
  Dataflow applyTo(Dataflow planned) {
    int[] widths = widthsOf(planned);
    List<Edge> edges = new ArrayList<>();
    for (Edge edge : planned.edges()) {
      boolean widens = forwards(planned, edge) && widths[edge.to()] > widths[edge.from()];
      edges.add(
          new Edge(edge.from(), edge.to(), edge.input(), edge.pointwise(), edge.dealt() || widens));
    }
    return new Dataflow(
        IntStream.range(0, widths.length)
            .mapToObj(stage -> planned.stages().get(stage).at(widths[stage]))
            .toList(),
        edges);
  }

  private int[] widthsOf(Dataflow planned) {
    List<Stage> stages = planned.stages();
    int[] widths = new int[stages.size()];
    for (List<Integer> group : forwardGroups(planned)) {
      int width = widthOf(group.stream().map(stages::get).toList());
      for (int index : group) {
        Stage stage = stages.get(index);
        int chosen = stage.autoscaled() ? overrides.getOrDefault(stage.name(), width) : width;
        widths[index] = Math.min(chosen, Math.max(width, stage.maxParallelism()));
      }
    }
    return widths;
  }

  private int widthOf(List<Stage> group) {
    int start = group.get(0).parallelism();
    if (!group.get(0).rescalable()) {
      return start;
    }
    int width = Math.max(1, start + extraTasks);
    if (pastPartitions) {
      int partitions = group.stream().mapToInt(each -> each.readers().partitions()).max().orElse(0);
      int most = group.stream().mapToInt(Stage::maxParallelism).min().orElse(0);
      width = Math.max(width, Math.min(partitions + 1, most));
    }
    for (Stage stage : group) {
      Readers readers = stage.readers();
      if (!mayBeSpare(readers) && width > readers.surelyBusy()) {
        width = Math.max(start, readers.surelyBusy());
      }
    }
    return width;
  }

  private boolean mayBeSpare(Readers readers) {
    return !assumesNoSpareReaders && readers.spare() != Spare.RULED_OUT;
  }

  /** The stages that stay alike when the whole job is rescaled. */
  private static List<List<Integer>> forwardGroups(Dataflow planned) {
    int[] groups = IntStream.range(0, planned.stages().size()).toArray();
    for (Edge edge : planned.edges()) {
      if (forwards(planned, edge)
          && planned.stages().get(edge.from()).rescalable()
              == planned.stages().get(edge.to()).rescalable()) {
        int kept = groups[edge.from()];
        int merged = groups[edge.to()];
        IntStream.range(0, groups.length)
            .filter(stage -> groups[stage] == merged)
            .forEach(stage -> groups[stage] = kept);
      }
    }
    return List.copyOf(
        IntStream.range(0, groups.length)
            .boxed()
            .collect(Collectors.groupingBy(stage -> groups[stage]))
            .values());
  }

  private static boolean forwards(Dataflow planned, Edge edge) {
    return edge.pointwise()
        && planned.stages().get(edge.from()).parallelism()
            == planned.stages().get(edge.to()).parallelism();
  }

  /** Changes some stage's width, and says how. Empty if the job leaves room for no change. */
  Optional<String> rescale(Dataflow planned, Rescale how, int struckSubtask, Draws draws) {
    Optional<String> step =
        how == Rescale.AUTOSCALER ? autoscale(planned, draws) : Optional.empty();
    return step.or(() -> rescaleJob(planned, how, struckSubtask, draws));
  }

  /**
   * Picks another width, from one task up to half as many again as at the start. Half of the time
   * the struck process is one that never comes back, as when a cluster loses a machine for good.
   */
  private Optional<String> rescaleJob(
      Dataflow planned, Rescale how, int struckSubtask, Draws draws) {
    int widest = rescalable(planned).mapToInt(Stage::parallelism).max().orElse(0);
    int most = widest + Math.min(room(), Math.max(1, widest / 2));
    if (most < 2) {
      return Optional.empty();
    }
    Dataflow old = applyTo(planned);
    int before = Math.max(1, widest + extraTasks);
    int drawn = 1 + draws.below(most - 1);
    int after = drawn >= before ? drawn + 1 : drawn;
    if (struckSubtask > 0 && struckSubtask < before && draws.chance(0.5)) {
      after = 1 + draws.below(struckSubtask);
    }
    overrides.clear();
    extraTasks = after - widest;
    // If the usual widths reach past a source's partitions, only a suspect needs more than that.
    pastPartitions |=
        how == Rescale.PAST_PARTITIONS
            && rescalable(planned)
                .map(Stage::readers)
                .filter(this::mayBeSpare)
                .anyMatch(
                    each -> each.partitions() >= most || each.spare() == Spare.HOLDS_TIME_BACK);
    // If every stage goes by its source's partitions, the width that was drawn may change nothing.
    for (int other = 1; other <= most && applyTo(planned).equals(old); other++) {
      after = other;
      extraTasks = after - widest;
    }
    String sources = pastPartitions ? ", and its sources past their partitions" : "";
    return applyTo(planned).equals(old)
        ? Optional.empty()
        : Optional.of("from " + before + " tasks to " + after + sources);
  }

  private Optional<String> autoscale(Dataflow planned, Draws draws) {
    List<Stage> stages =
        applyTo(planned).stages().stream()
            .filter(stage -> stage.autoscaled() && mostFor(stage, planned) > 1)
            .toList();
    if (stages.isEmpty()) {
      return Optional.empty();
    }
    Stage first = draws.oneOf(stages);
    List<String> changes = new ArrayList<>();
    for (Stage stage : stages) {
      if (stage.equals(first) || draws.chance(ALONG_SHARE)) {
        int drawn = 1 + draws.below(mostFor(stage, planned) - 1);
        int after = drawn >= stage.parallelism() ? drawn + 1 : drawn;
        overrides.put(stage.name(), after);
        changes.add("%s from %d tasks to %d".formatted(stage.name(), stage.parallelism(), after));
      }
    }
    return Optional.of("by the autoscaler: " + String.join(", ", changes));
  }

  /** Flink's autoscaler gives a source no more readers than it has partitions. */
  private static int mostFor(Stage stage, Dataflow planned) {
    int widest = planned.stages().stream().mapToInt(Stage::parallelism).max().orElse(1);
    return Math.min(
        widest + Math.max(1, widest / 2),
        Math.min(stage.maxParallelism(), stage.readers().surelyBusy()));
  }

  /** Has the job one task more than at its start, if it has the room. */
  void addTask() {
    extraTasks = Math.min(1, room());
  }

  /** How many tasks every version can add to each stage. */
  private int room() {
    return versions
        .get()
        .flatMap(Widths::rescalable)
        .mapToInt(stage -> stage.maxParallelism() - stage.parallelism())
        .min()
        .orElse(0);
  }

  private static Stream<Stage> rescalable(Dataflow dataflow) {
    return dataflow.stages().stream().filter(Stage::rescalable);
  }
}
