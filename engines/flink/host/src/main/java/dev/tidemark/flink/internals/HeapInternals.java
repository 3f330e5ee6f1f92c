package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;
import static dev.tidemark.flink.internals.Reflection.set;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.core.fs.CloseableRegistry;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.state.AbstractKeyedStateBackend;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.HeapPriorityQueuesManager;
import org.apache.flink.runtime.state.Keyed;
import org.apache.flink.runtime.state.KeyedStateHandle;
import org.apache.flink.runtime.state.PriorityComparable;
import org.apache.flink.runtime.state.SnapshotResources;
import org.apache.flink.runtime.state.SnapshotStrategy;
import org.apache.flink.runtime.state.heap.HeapPriorityQueueElement;
import org.apache.flink.runtime.state.heap.HeapPriorityQueueSet;
import org.apache.flink.runtime.state.heap.HeapPriorityQueueSetFactory;
import org.apache.flink.runtime.state.heap.StateTable;
import org.apache.flink.streaming.api.operators.TimerSerializer;

/** The private parts of Flink's heap backend. */
public final class HeapInternals {
  private HeapInternals() {}

  /** Those of the namespaces and values of all states and timers, even unused. */
  public static List<TypeSerializer<?>> serializersOf(AbstractKeyedStateBackend<?> heap) {
    List<TypeSerializer<?>> all = new ArrayList<>();
    Map<String, StateTable<?, ?, ?>> tables = get(heap, "registeredKVStates");
    for (StateTable<?, ?, ?> table : tables.values()) {
      all.add(table.getNamespaceSerializer());
      all.add(table.getStateSerializer());
    }
    HeapPriorityQueuesManager manager = get(heap, "priorityQueuesManager");
    for (var queue : manager.getRegisteredPQStates().values()) {
      TypeSerializer<?> timers = queue.getMetaInfo().getElementSerializer();
      all.add(timers instanceof TimerSerializer<?, ?> own ? own.getNamespaceSerializer() : timers);
    }
    return all;
  }

  /** Takes a snapshot, and returns what writes it. That works even after the backend is closed. */
  public static Callable<KeyedStateHandle> beginSnapshot(
      AbstractKeyedStateBackend<?> heap,
      long checkpoint,
      long timestamp,
      CheckpointStreamFactory streams,
      CheckpointOptions options)
      throws Exception {
    SnapshotStrategy<KeyedStateHandle, SnapshotResources> strategy =
        get(heap, "checkpointStrategy");
    SnapshotResources taken = strategy.syncPrepareResources(checkpoint);
    var writing = strategy.asyncSnapshot(taken, checkpoint, timestamp, streams, options);
    return () -> writing.get(new CloseableRegistry()).getJobManagerOwnedSnapshot();
  }

  /**
   * Has a new backend keep its timers in other queues. A restored queue is moved over in its own
   * order, which builds the same heap.
   */
  @SuppressWarnings({"unchecked", "rawtypes"})
  public static void replaceQueues(
      AbstractKeyedStateBackend<?> heap, Supplier<HeapPriorityQueueSet<?>> queues) {
    HeapPriorityQueuesManager manager = get(heap, "priorityQueuesManager");
    for (var restored : manager.getRegisteredPQStates().values()) {
      HeapPriorityQueueSet queue = queues.get();
      restored.getPriorityQueue().iterator().forEachRemaining(queue::add);
      set(restored, "priorityQueue", queue);
    }
    set(
        manager,
        "priorityQueueSetFactory",
        new HeapPriorityQueueSetFactory(heap.getKeyGroupRange(), heap.getNumberOfKeyGroups(), 0) {
          @Override
          public <T extends HeapPriorityQueueElement & PriorityComparable<? super T> & Keyed<?>>
              HeapPriorityQueueSet<T> create(String name, TypeSerializer<T> elements) {
            return (HeapPriorityQueueSet<T>) queues.get();
          }
        });
  }
}
