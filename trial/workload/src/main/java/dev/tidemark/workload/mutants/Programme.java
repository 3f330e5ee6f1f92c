package dev.tidemark.workload.mutants;

import dev.tidemark.spec.Scene;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A contract's mutants, and the scenes that tell them apart.
 *
 * @param mutants their names, no two alike
 * @param notMeasured the parts of the contract that have none
 */
public record Programme(List<String> mutants, List<Entry> scenes, List<String> notMeasured) {
  /**
   * @param tells the numbers of some mutants that give other rows on it. No other scene lists them
   */
  public record Entry(Scene scene, List<Integer> tells) {}

  /** The mutants that none of these scenes tells apart. */
  public List<String> survivorsOf(List<Entry> played) {
    return IntStream.range(0, mutants.size())
        .filter(mutant -> played.stream().noneMatch(entry -> entry.tells.contains(mutant)))
        .mapToObj(mutants::get)
        .toList();
  }
}
