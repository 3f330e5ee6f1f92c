package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.taps.Stretch;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Finds the {@link SplitUpdates} in which one call deletes a row and writes it again. A job with
 * session windows that puts one key's row in the place of another's is left alone: it deletes what
 * an event merges with, also if the bounds stay. So is one that writes batches, and an update in
 * them as one record. No single record has cause to write a row twice, so a call that does is such
 * a batch.
 */
final class SplitCalls {
  /** What is kept of a key that has a row. Of a deleted one it is the call that deleted it. */
  private static final long STANDS = -1;

  private final LatestValues byKey = new LatestValues();
  private final LatestValues deletingCalls = new LatestValues();
  private final Suspicions<Boolean> suspicions = new Suspicions<>();
  private final LatestValues writingCalls = new LatestValues();
  private boolean overwritesInABatch;
  private boolean replacesRows;
  private boolean hasSessions;

  void mayMergeSessions() {
    hasSessions = true;
  }

  void deleted(long key, long call) {
    writingCalls.put(key, LatestValues.NONE);
    long before = byKey.put(key, LatestValues.NONE);
    if (before == STANDS || before == call) {
      byKey.put(key, call);
      deletingCalls.put(call, STANDS);
    }
  }

  void written(long key, long call, Stretch stretch, Function<String, Evidence> about) {
    boolean hasDeleted = deletingCalls.put(call, LatestValues.NONE) != LatestValues.NONE;
    overwritesInABatch |= writingCalls.put(key, call) == call;
    if (byKey.put(key, STANDS) == call) {
      suspicions.add(
          stretch,
          true,
          () ->
              about.apply(
                  "A row was deleted and at once written again, so a reader sees it vanish. Write an update as one record."));
    } else {
      replacesRows |= hasDeleted;
    }
  }

  /**
   * @param splitsInBatches is asked only if the job has deleted and written a row in a batch
   */
  Optional<Evidence> breach(BooleanSupplier splitsInBatches) {
    return suspicions
        .first(any -> !(hasSessions && replacesRows))
        .filter(any -> !overwritesInABatch || splitsInBatches.getAsBoolean());
  }
}
