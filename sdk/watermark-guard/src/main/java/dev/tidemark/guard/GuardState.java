package dev.tidemark.guard;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;

/** The guard's part of a snapshot. All of it is union state, so each subtask sees every other's. */
final class GuardState {
  private static final String WATERMARKS = "watermarks-2";

  /**
   * Of releases 0.4.0 and 0.5.0. Their watermark can be one that only a drain had sent, and nothing
   * tells which, so it is never restored.
   */
  private static final String EARLIER_WATERMARKS = "watermarks";

  private final ListState<long[]> watermarks;

  GuardState(OperatorStateStore store) throws Exception {
    watermarks = store.getUnionListState(new ListStateDescriptor<>(WATERMARKS, long[].class));
    // Union state that nobody empties grows by the parallelism at each restore.
    take(store, EARLIER_WATERMARKS, Types.TUPLE(Types.INT, Types.LONG));
    take(store, "aligned", Types.BOOLEAN);
    // Without these, a guard of 0.6.0 to 0.8.0 restores no watermark after a rollback. That is
    // right, since it cannot tell which timeline the watermark belongs to.
    take(store, "inputs", Types.STRING);
  }

  /** Returns a state that only earlier guards write, and leaves it empty. */
  static <T> List<T> take(OperatorStateStore store, String name, TypeInformation<T> type)
      throws Exception {
    List<T> all = new ArrayList<>();
    if (store.getRegisteredStateNames().contains(name)) {
      ListState<T> state = store.getUnionListState(new ListStateDescriptor<>(name, type));
      state.get().forEach(all::add);
      state.clear();
    }
    return all;
  }

  /** Whether a guard of any release wrote this state. Ask before any state is registered. */
  static boolean isAGuards(OperatorStateStore store) {
    Set<String> names = store.getRegisteredStateNames();
    return names.contains(WATERMARKS) || names.contains(EARLIER_WATERMARKS);
  }

  List<SavedWatermark> watermarks() throws Exception {
    List<SavedWatermark> all = new ArrayList<>();
    watermarks.get().forEach(stored -> all.add(SavedWatermark.of(stored)));
    return all;
  }

  void save(SavedWatermark watermark) throws Exception {
    watermarks.update(List.of(watermark.stored()));
  }
}
