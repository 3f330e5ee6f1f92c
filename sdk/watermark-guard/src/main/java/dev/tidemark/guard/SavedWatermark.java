package dev.tidemark.guard;

import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;

/** What one subtask knew of event time at a snapshot. */
final class SavedWatermark {
  /** Longer than a monthly window, whose results are all the records that a later guard sees. */
  private static final long MOST_LEAD = Duration.ofDays(32).toMillis();

  /** The guards of 0.6.0 and 0.7.0 saved no id. A watermark that is still in doubt gets none. */
  static final long EARLIER_JOB = -1;

  final int subtask;
  final long watermark;
  final long typicalTime;
  final long clock;
  final boolean aligned;

  /** A hash of the id and the submission of the job that saved it. */
  final long job;

  SavedWatermark(
      int subtask, long watermark, long typicalTime, long clock, boolean aligned, long job) {
    this.subtask = subtask;
    this.watermark = watermark;
    this.typicalTime = typicalTime;
    this.clock = clock;
    this.aligned = aligned;
    this.job = job;
  }

  static SavedWatermark of(long[] stored) {
    return new SavedWatermark(
        (int) stored[0],
        stored[1],
        stored[2],
        stored[3],
        stored[4] != 0,
        stored.length > 5 ? stored[5] : EARLIER_JOB);
  }

  long[] stored() {
    return new long[] {subtask, watermark, typicalTime, clock, aligned ? 1 : 0, job};
  }

  /**
   * After a rescale a subtask may hold keys of any earlier one. If their barriers were aligned, all
   * had read up to the same place, and the highest keeps every purged window shut. If not, a slow
   * one's records come again and are on time, so only the lowest loses none of them.
   */
  static long inherited(List<SavedWatermark> all, int subtask, int subtasks) {
    LongSummaryStatistics watermarks =
        all.stream()
            .filter(saved -> all.size() != subtasks || saved.subtask == subtask)
            .mapToLong(saved -> saved.watermark)
            .summaryStatistics();
    return all.stream().allMatch(saved -> saved.aligned)
        ? watermarks.getMax()
        : watermarks.getMin();
  }

  /** Where the traffic stood. A subtask whose keys are quiet says nothing against the others. */
  static long typicalTime(List<SavedWatermark> all) {
    return all.stream().mapToLong(saved -> saved.typicalTime).max().orElse(RecentTimes.NONE);
  }

  static long highest(List<SavedWatermark> all) {
    return all.stream().mapToLong(saved -> saved.watermark).max().orElse(Long.MIN_VALUE);
  }

  /** Whether another deployment saved this. */
  static boolean handedOver(List<SavedWatermark> all, long job) {
    return all.stream().allMatch(saved -> saved.job != job);
  }

  /**
   * Whether a watermark had left the traffic behind, as it does after one record with a wrong year,
   * or once a source has ended while the others were idle. Plain Flink recovers from that at its
   * next restart, so the guard must let it go too. Before any record, only the clock tells.
   */
  static boolean ranAhead(long watermark, List<SavedWatermark> all) {
    long typical = typicalTime(all);
    long reference =
        typical == RecentTimes.NONE
            ? all.stream().mapToLong(saved -> saved.clock).max().orElseThrow()
            : typical;
    return (double) watermark - reference > MOST_LEAD;
  }
}
