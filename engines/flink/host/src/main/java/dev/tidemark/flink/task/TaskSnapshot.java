package dev.tidemark.flink.task;

import dev.tidemark.flink.coordinator.Coordinators;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.network.InFlight;
import dev.tidemark.flink.plan.Finishing;
import dev.tidemark.flink.plan.OwnSettings.Backend;
import dev.tidemark.flink.storage.DeferredSnapshot;
import dev.tidemark.flink.storage.SlotSnapshot;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RunnableFuture;
import org.apache.flink.runtime.checkpoint.OperatorSubtaskState;
import org.apache.flink.runtime.checkpoint.StateObjectCollection;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.OperatorStateHandle;
import org.apache.flink.runtime.state.OperatorStreamStateHandle;
import org.apache.flink.runtime.state.SnapshotResult;
import org.apache.flink.runtime.state.StateObject;
import org.apache.flink.runtime.state.memory.ByteStreamStateHandle;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.util.concurrent.FutureUtils;

/**
 * What one task uploads: the state of each of its operators, the watermarks that Flink would lose,
 * the records that its barriers overtook, and a copy of its coordinator's state.
 */
record TaskSnapshot(
    Backend backend,
    Finishing finishing,
    Map<OperatorID, OperatorSubtaskState> operators,
    Map<OperatorID, Long> watermarks,
    List<InFlight> inFlight,
    Coordinators.Saved source,
    RestoredOperators.Author author) {

  /** Does the asynchronous part of a snapshot. */
  static TaskSnapshot finish(
      Internals.BegunSnapshot begun,
      String task,
      Backend backend,
      Finishing finishing,
      Map<OperatorID, Long> watermarks,
      List<InFlight> inFlight,
      Coordinators.Saved source,
      RestoredOperators.Author author)
      throws Exception {
    Map<OperatorID, OperatorSubtaskState> operators = new TreeMap<>();
    for (Map.Entry<OperatorID, OperatorSnapshotFutures> part :
        new TreeMap<>(begun.parts()).entrySet()) {
      try {
        operators.put(part.getKey(), finish(part.getValue(), task + "/" + part.getKey()));
      } catch (ExecutionException e) {
        throw Failures.unwrapped(e);
      }
    }
    return new TaskSnapshot(backend, finishing, operators, watermarks, inFlight, source, author);
  }

  /**
   * As Flink's {@code OperatorSnapshotFinalizer}, less the copy for local recovery and the state of
   * channels, which a hosted task never writes.
   */
  private static OperatorSubtaskState finish(OperatorSnapshotFutures operator, String name)
      throws ExecutionException, InterruptedException {
    return OperatorSubtaskState.builder()
        .setManagedKeyedState(upload(operator.getKeyedStateManagedFuture()))
        .setRawKeyedState(upload(operator.getKeyedStateRawFuture()))
        .setManagedOperatorState(renamed(upload(operator.getOperatorStateManagedFuture()), name))
        .setRawOperatorState(renamed(upload(operator.getOperatorStateRawFuture()), name))
        .build();
  }

  private static <T extends StateObject> StateObjectCollection<T> upload(
      RunnableFuture<SnapshotResult<T>> part) throws ExecutionException, InterruptedException {
    return StateObjectCollection.singletonOrEmpty(
        FutureUtils.runIfNotDoneAndGet(part).getJobManagerOwnedSnapshot());
  }

  /** Leaves no object of the job's in the snapshot. */
  void serialize() {
    for (OperatorSubtaskState state : operators.values()) {
      for (KeyedStateHandle handle : state.getManagedKeyedState()) {
        if (handle instanceof SlotSnapshot lazy) {
          lazy.serialize();
        } else if (handle instanceof DeferredSnapshot deferred) {
          deferred.serialize();
        }
      }
    }
  }

  /** Flink names handles at random, and their names decide their order after a rescale. */
  private static StateObjectCollection<OperatorStateHandle> renamed(
      Collection<OperatorStateHandle> handles, String name) {
    StateObjectCollection<OperatorStateHandle> renamed = new StateObjectCollection<>();
    for (OperatorStateHandle handle : handles) {
      renamed.add(
          new OperatorStreamStateHandle(
              handle.getStateNameToPartitionOffsets(),
              new ByteStreamStateHandle(name, handle.asBytesIfInMemory().orElseThrow())));
    }
    return renamed;
  }
}
