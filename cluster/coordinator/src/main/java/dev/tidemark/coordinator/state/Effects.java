package dev.tidemark.coordinator.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one applied command changed, for the parts of the node that are not replicated.
 *
 * @param rows by commit id, the verdict rows that are new, newly marked, or given up on
 * @param chunks the chunks of a new commit
 * @param teams those whose weight or pipelines were set
 */
public record Effects(
    List<Run> runs, Map<String, List<Saved>> rows, List<String> chunks, List<String> teams) {

  static Effects none() {
    return new Effects(new ArrayList<>(), new HashMap<>(), new ArrayList<>(), new ArrayList<>());
  }

  /** Told on the thread that applies the log, after the change can be read. Must not block. */
  public interface Listener {
    void applied(Effects effects);

    /** The whole state was replaced by a snapshot. */
    default void replaced() {}

    default void leading(boolean leads) {}
  }
}
