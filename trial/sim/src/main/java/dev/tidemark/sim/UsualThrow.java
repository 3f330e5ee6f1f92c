package dev.tidemark.sim;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** What a crash loop is blamed on. Its very last exception may be one that a fault has caused. */
final class UsualThrow {
  private final Map<String, Integer> countsByClass = new HashMap<>();
  private int most;
  private Supplier<String> words = () -> "";

  /**
   * @param first whether a checkpoint has completed since the one before
   */
  void add(String task, Throwable thrown, boolean first) {
    if (first) {
      countsByClass.clear();
      most = 0;
    }
    int count = countsByClass.merge(thrown.getClass().getName(), 1, Integer::sum);
    if (count >= most) {
      most = count;
      words = () -> task + " throws on every restart: " + Throwables.stack(thrown);
    }
  }

  /** The latest exception of the class that was thrown most often. */
  String inWords() {
    return words.get();
  }
}
