package dev.tidemark.coordinator.service;

import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Where a seed's executions part, as told by results that wait for a witness. The witness's result
 * is the one that is saved, and its lease has no digests to disagree with, so it locates nothing.
 */
final class WithheldDifferences {
  private static final int MOST_SEEDS = 1_000;

  private final Map<TrialId, String> oldestFirst = new LinkedHashMap<>();

  synchronized void keep(Report.Result withheld) {
    if (withheld.difference() != null) {
      oldestFirst.put(trialOf(withheld), withheld.difference());
      if (oldestFirst.size() > MOST_SEEDS) {
        oldestFirst.remove(oldestFirst.keySet().iterator().next());
      }
    }
  }

  synchronized Report.Result addedTo(Report.Result believed) {
    String known = oldestFirst.get(trialOf(believed));
    return known == null || believed.difference() != null
        ? believed
        : believed.located(known, believed.locating());
  }

  private static TrialId trialOf(Report.Result result) {
    return new TrialId(result.commit(), result.verdict().seed());
  }
}
