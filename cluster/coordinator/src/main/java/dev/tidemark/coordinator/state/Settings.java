package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.verdict.Shortcuts;
import java.util.Objects;

/**
 * Every adjustable number on which applying a command depends. They are part of the state, and only
 * a {@link Command.Configure} changes them, so replicas of different builds stay alike.
 *
 * @param seedPeriod before cluster version 0.9, a commit's default first seed is a multiple of it
 * @param vouchedEpochs for how long a majority's word that it holds some chunks can be relied on
 * @param expiriesPerTick commits
 * @param failedSeeds remembered for each pipeline
 * @param examples seeds kept for each group of trials
 * @param reasons groups of inconclusive trials
 * @param reasonCharacters how much of a reason decides its group
 * @param cells coverage names of a commit
 * @param unverifiedSeeds inconclusive rechecks that end a run
 */
public record Settings(
    int seedPeriod,
    int vouchedEpochs,
    int runsPerCommit,
    int expiriesPerTick,
    int failedSeeds,
    int examples,
    int reasons,
    int reasonCharacters,
    int cells,
    int unverifiedSeeds) {

  /** What holds in a log that has not said otherwise. Part of the format: never change it. */
  private static final Settings INITIAL =
      new Settings(16, 4, 1_000, 50, 100, 5, 10, 60, 16_000, 100);

  /** What a leader of this build puts in the log, if the state has anything else. */
  public static final Settings WANTED =
      new Settings(
          Shortcuts.PERIOD,
          Counters.VOUCHED_EPOCHS,
          Limits.RUNS_PER_COMMIT,
          50,
          100,
          5,
          10,
          60,
          16_000,
          100);

  static Settings load(Rows rows) {
    return Objects.requireNonNullElse(rows.get(Key.settings(), Settings.class), INITIAL);
  }

  /** Refuses a command whose chunks were vouched for too long ago. */
  static void requireVouched(Rows rows, long epoch, String otherwise) {
    if (Counters.load(rows).epoch() - epoch > load(rows).vouchedEpochs) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, otherwise);
    }
  }
}
