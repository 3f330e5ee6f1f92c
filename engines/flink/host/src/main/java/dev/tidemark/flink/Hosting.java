package dev.tidemark.flink;

import dev.tidemark.flink.state.Keeping;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.Shortcuts;
import java.util.SplittableRandom;

/**
 * The ways of hosting a job between which a seed chooses.
 *
 * @param shortcuts whether state and records skip most of their serialization
 * @param losesStatics whether a restart is the loss of a task manager, which takes its static
 *     fields along
 * @param copiesState whether the cluster's state backend copies values, for a job that names none
 */
record Hosting(boolean shortcuts, boolean losesStatics, boolean copiesState) {
  /** Copying costs time, and a mistake that it shows is in nearly every trial that copies. */
  private static final int SEEDS_PER_COPYING = 4;

  static Hosting of(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return new Hosting(
        Shortcuts.takenBy(seed), random.nextBoolean(), random.nextInt(SEEDS_PER_COPYING) == 0);
  }

  /**
   * A comparison's runs without faults never copy. Otherwise a job that is right on only one kind
   * of backend would agree with itself on both. They share the order of maps, which no cluster
   * changes between runs.
   */
  Keeping keepingUnder(Spec spec) {
    if (!copiesState || spec.assume().has(Assumption.HEAP_STATE_BACKEND)) {
      return Keeping.OBJECTS;
    }
    return spec.servesAsBaseline() ? Keeping.OBJECTS_IN_BYTE_ORDER : Keeping.BYTES;
  }
}
