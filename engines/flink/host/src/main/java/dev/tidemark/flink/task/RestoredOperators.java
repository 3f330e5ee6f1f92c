package dev.tidemark.flink.task;

import dev.tidemark.flink.coordinator.Coordinators;
import dev.tidemark.flink.internals.FinishedTasks;
import dev.tidemark.flink.network.InFlight;
import dev.tidemark.flink.plan.BackendChanges;
import dev.tidemark.flink.plan.Finishing;
import dev.tidemark.flink.plan.JobPlan;
import dev.tidemark.flink.plan.KeyGroups;
import dev.tidemark.flink.plan.OwnSettings.Backend;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.flink.runtime.OperatorIDPair;
import org.apache.flink.runtime.checkpoint.OperatorSubtaskState;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.util.StateMigrationException;

/**
 * The checkpoint from which all tasks of one attempt start. As in Flink, state belongs to an
 * operator and not to its chain, so another version may find it in another task.
 */
public final class RestoredOperators {
  /** The job and the version that took a snapshot. */
  public record Author(String jobId, int consumer) {
    public static Author of(TaskHost host) {
      return new Author(host.jobId(), host.consumer());
    }

    /** Empty if there is no snapshot. */
    public static Optional<Author> of(List<List<Object>> stored) {
      return stored.stream()
          .flatMap(List::stream)
          .findFirst()
          .map(task -> ((TaskSnapshot) task).author());
    }
  }

  private record Saved(
      String name, Backend backend, List<OperatorSubtaskState> bySubtask, List<Long> watermarks) {}

  private final Map<OperatorID, Saved> operators = new TreeMap<>();
  private final Map<OperatorID, Finishing> finished = new TreeMap<>();
  private final Map<OperatorID, Coordinators.Saved> sources = new TreeMap<>();
  private final List<List<List<InFlight>>> inFlightByStage = new ArrayList<>();
  private final Optional<Author> author;

  /** With no state at all. */
  RestoredOperators() {
    author = Optional.empty();
  }

  /**
   * @param stored the snapshots, by the stages and subtasks that took them
   */
  public RestoredOperators(List<List<Object>> stored, Function<OperatorID, String> names) {
    serialize(stored);
    author = Author.of(stored);
    for (List<Object> stage : stored) {
      List<TaskSnapshot> tasks = stage.stream().map(TaskSnapshot.class::cast).toList();
      inFlightByStage.add(tasks.stream().map(TaskSnapshot::inFlight).toList());
      add(names, tasks);
      TaskSnapshot first = tasks.get(0);
      Coordinators.Saved source =
          new Coordinators.Saved(
              first.source().state(), tasks.stream().allMatch(task -> task.source().finished()));
      first.operators().keySet().forEach(id -> sources.put(id, source));
      if (first.finishing() != Finishing.WITH_THE_JOB) {
        first.operators().keySet().forEach(id -> finished.put(id, first.finishing()));
      }
    }
  }

  /** A restart may reset the job's static fields, and no object of the job's outlives that. */
  public static void serialize(List<List<Object>> stored) {
    stored.forEach(stage -> stage.forEach(task -> ((TaskSnapshot) task).serialize()));
  }

  /** A chain that has no state at all leaves no mark in a checkpoint. */
  private void add(Function<OperatorID, String> names, List<TaskSnapshot> tasks) {
    if (tasks.stream()
        .flatMap(task -> task.operators().values().stream())
        .noneMatch(OperatorSubtaskState::hasState)) {
      return;
    }
    for (OperatorID id : tasks.get(0).operators().keySet()) {
      operators.put(
          id,
          new Saved(
              names.apply(id),
              tasks.get(0).backend(),
              tasks.stream().map(task -> task.operators().get(id)).toList(),
              tasks.stream()
                  .map(task -> task.watermarks().getOrDefault(id, Long.MIN_VALUE))
                  .toList()));
    }
  }

  /**
   * By the old subtask that they were bound for. Only a version with the same tasks restores them.
   */
  List<List<InFlight>> inFlightTo(int stage) {
    return stage < inFlightByStage.size() ? inFlightByStage.get(stage) : List.of();
  }

  /** An operator's state by its old subtask. */
  Optional<List<OperatorSubtaskState>> of(OperatorIDPair operator) {
    return saved(operator).map(Saved::bySubtask);
  }

  /** What the chain that had this operator has saved of its source. */
  Coordinators.Saved sourceOf(OperatorIDPair operator) {
    return KeyGroups.idsOf(operator)
        .filter(sources::containsKey)
        .findFirst()
        .map(sources::get)
        .orElse(Coordinators.Saved.NOTHING);
  }

  List<Long> watermarksOf(OperatorIDPair operator) {
    return saved(operator).map(Saved::watermarks).orElse(List.of());
  }

  /** An id from {@code setUidHash} is tried first. */
  private Optional<Saved> saved(OperatorIDPair operator) {
    return KeyGroups.idsOf(operator).filter(operators::containsKey).findFirst().map(operators::get);
  }

  /**
   * Like Flink, refuses to drop the state of an operator that this version does not have, unless
   * told to.
   */
  void requireAllClaimedBy(JobPlan job, int consumer) {
    List<String> unclaimed = job.own().dropsUnclaimedState() ? List.of() : unclaimedBy(job);
    if (!unclaimed.isEmpty()) {
      throw new UnclaimedStateException(unclaimed, author.orElseThrow().consumer() > consumer);
    }
  }

  /** Flink refuses a task that mixes finished and other operators, or gives those a new input. */
  void requireFinishedTasksFit(JobPlan job) {
    if (!finished.isEmpty()) {
      FinishedTasks.requireFit(job.graph(), finished.keySet());
    }
  }

  /** Whether a checkpoint of the real job may say that this operator has finished. */
  boolean mayHaveFinished(OperatorIDPair operator) {
    return KeyGroups.idsOf(operator).anyMatch(finished::containsKey);
  }

  /** Operator state is written alike under every backend. */
  void requireFit(OperatorIDPair operator, Backend restoring, BackendChanges backends)
      throws StateMigrationException {
    Saved saved = saved(operator).orElse(null);
    if (saved != null
        && saved.bySubtask.stream().anyMatch(state -> state.getManagedKeyedState().hasState())) {
      backends.requireFit(saved.name, saved.backend, restoring);
    }
  }

  /** The names of the operators that have state, and that this version does not have. */
  public List<String> unclaimedBy(JobPlan job) {
    Map<OperatorID, Saved> left = new TreeMap<>(operators);
    job.stages().stream()
        .flatMap(stage -> KeyGroups.operatorsOf(stage.vertex()))
        .forEach(left::remove);
    left.keySet().removeIf(id -> finished.get(id) == Finishing.AT_ONCE);
    return left.values().stream()
        .filter(saved -> saved.bySubtask.stream().anyMatch(OperatorSubtaskState::hasState))
        .map(Saved::name)
        .toList();
  }
}
