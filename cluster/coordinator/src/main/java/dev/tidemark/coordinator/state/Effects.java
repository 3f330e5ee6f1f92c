package dev.tidemark.coordinator.state;

import dev.tidemark.protocol.message.Trust;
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
 * @param notes the words that were added to seeds, and the seeds that were closed, in order
 * @param trust the new one, if it has changed
 */
public record Effects(
    List<Run> runs,
    Map<String, List<Saved>> rows,
    List<String> chunks,
    List<String> teams,
    List<Findings.Note> notes,
    List<Trust> trust) {

  static Effects none() {
    return new Effects(
        new ArrayList<>(),
        new HashMap<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** Told on the thread that applies the log, after the change can be read. Must not block. */
  public interface Listener {
    void applied(Effects effects);

    /** The whole state was replaced by a snapshot. */
    default void replaced() {}

    default void leading(boolean leads) {}
  }
}
