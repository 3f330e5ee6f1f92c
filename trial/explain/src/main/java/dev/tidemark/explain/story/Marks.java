package dev.tidemark.explain.story;

import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.verdict.FindingKind;

/**
 * Drops the suspects that a known cause rules out. They are found by following records, so they may
 * be only where the failure shows, and no mark is better than a wrong one.
 */
final class Marks {
  private Marks() {}

  static Culprit fitting(Cause cause, Culprit suspects, FindingKind kind, KeyHistory history) {
    return switch (cause) {
      // These lie in a sink.
      case EARLY_COMMIT,
          OUTSIDE_TRANSACTION,
          RESENT_AFTER_LOST_REPLY,
          RESTORE_REWRITES_COMMITTED,
          RESTORE_COMMITS_AND_RESENDS,
          RESTORE_SKIPS_COMMIT,
          RESCALE_DROPS_TRANSACTIONS,
          REPEATED_COMMIT_FENCED,
          COMMIT_ERROR_IGNORED,
          NOTICE_NOT_SUBSUMED,
          ABANDONED_ROWS_DROPPED,
          NO_FINAL_COMMIT,
          TRANSACTION_EXPIRED,
          WAITS_FOR_OWN_LOCK,
          REWOUND_COMMIT_SKIPPED,
          PREFIX_SHARED,
          ZOMBIE_WRITE ->
          new Culprit(
              suspects.operators().stream().filter(new Flows(history)::isSink).toList(),
              suspects.why());
      // These lie in a setting, or in several operators at once.
      case NO_ALIGNMENT,
          RESTARTS_LIMITED,
          SOURCE_NEVER_ENDS,
          TRANSACTION_ID_CLASH,
          STATE_UNCLAIMED,
          GUARD_WITHOUT_TIMELINE,
          GUARD_OUTDATED,
          TIMELINE_KEPT,
          IN_FLIGHT_RESCALED ->
          Culprit.UNKNOWN;
      // These lie in watermarks, and only a finding about one names the task that made it.
      case WATERMARK_AHEAD,
          WATERMARK_AHEAD_OF_INPUTS,
          SLOWEST_PARTITION_IGNORED,
          WATERMARK_RESCALED,
          RECORD_OVERTAKEN,
          FALSE_IDLENESS ->
          kind == FindingKind.BAD_WATERMARK ? suspects : Culprit.UNKNOWN;
      default -> suspects;
    };
  }
}
