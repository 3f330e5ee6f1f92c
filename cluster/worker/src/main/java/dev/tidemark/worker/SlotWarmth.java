package dev.tidemark.worker;

import dev.tidemark.protocol.message.Lease;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Which commit each slot ran last, and which slots are looking for a trial. Where a worker has
 * several idle slots, a trial would otherwise go to any, and cost it a new runner.
 */
final class SlotWarmth {
  private final Map<TrialSlot, String> lastCommits = new HashMap<>();
  private final Set<TrialSlot> looking = new HashSet<>();
  private final Set<TrialSlot> changing = new HashSet<>();

  void looks(TrialSlot slot) {
    looking.add(slot);
  }

  void takes(TrialSlot slot, Lease.Trial trial) {
    looking.remove(slot);
    if (isWarmFor(trial, slot)) {
      changing.remove(slot);
    } else {
      changing.add(slot);
    }
    lastCommits.put(slot, trial.id().commit());
  }

  /** Whether the slot's present trial is of another commit than its last. */
  boolean isChanging(TrialSlot slot) {
    return changing.contains(slot);
  }

  void turnsToOtherWork(TrialSlot slot) {
    looking.remove(slot);
    lastCommits.remove(slot);
  }

  /** A clean trial gets a new runner wherever it goes. */
  boolean isLeftToAnother(Lease.Trial trial, TrialSlot slot) {
    return !trial.clean()
        && !isWarmFor(trial, slot)
        && looking.stream()
            .anyMatch(other -> isWarmFor(trial, other) && !HeldTrials.avoids(trial, other));
  }

  private boolean isWarmFor(Lease.Trial trial, TrialSlot slot) {
    return trial.id().commit().equals(lastCommits.get(slot));
  }
}
