package dev.tidemark.taps;

import java.util.HashSet;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;

/** What one task did between two snapshots. It survives or is rolled back as a whole. */
public final class Stretch {
  /** What has become of a stretch. */
  public enum Fate {
    UNDECIDED,
    SURVIVED,
    ROLLED_BACK,
    /** It had survived, and then the job was restored from an older checkpoint. */
    REWOUND
  }

  private final String task;
  private final int checkpointsBefore;
  private final Set<Long> takenOver = new HashSet<>();
  private Fate fate = Fate.UNDECIDED;
  private OptionalInt undoneBy = OptionalInt.empty();
  private OptionalLong endedBy = OptionalLong.empty();

  public Stretch(String task, int checkpointsBefore) {
    this.task = task;
    this.checkpointsBefore = checkpointsBefore;
  }

  public String task() {
    return task;
  }

  /** How many checkpoints had completed when it began. */
  public int checkpointsBefore() {
    return checkpointsBefore;
  }

  /** The checkpoint whose snapshot ended it, if one did. */
  public OptionalLong endedBy() {
    return endedBy;
  }

  public void end(long checkpoint) {
    Invariant.check(endedBy.isEmpty(), "one snapshot ends a stretch", task);
    endedBy = OptionalLong.of(checkpoint);
  }

  public Fate fate() {
    return fate;
  }

  /** The restart that rolled it back, if one did. The first is number 0. */
  public OptionalInt undoneBy() {
    return undoneBy;
  }

  public void rollBack(int restart) {
    decide(Fate.ROLLED_BACK);
    undoneBy = OptionalInt.of(restart);
  }

  /** Says that a later write stands for one of its own, in the same row and with equal values. */
  public void markTakenOver(long sequence) {
    takenOver.add(sequence);
  }

  public boolean isTakenOver(long sequence) {
    return takenOver.contains(sequence);
  }

  public void rewind() {
    Invariant.check(fate == Fate.SURVIVED, "only what has survived is rewound", task);
    fate = Fate.REWOUND;
  }

  public void decide(Fate decided) {
    Invariant.check(fate == Fate.UNDECIDED || fate == decided, "a stretch keeps its fate", task);
    fate = decided;
  }
}
