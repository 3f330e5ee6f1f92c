package dev.tidemark.workload.probe;

/** Is told what a copy of a model compares and rounds. */
public interface Watcher {
  void sees(Place place, Sight sight);

  /**
   * @param constant one that the model's code spells, or empty if the test takes none
   * @param flags those of a compiled regular expression, or else 0
   */
  default void sees(Place place, String text, TextTest test, String constant, int flags) {}
}
