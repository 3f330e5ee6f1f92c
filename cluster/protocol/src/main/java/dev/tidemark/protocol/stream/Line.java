package dev.tidemark.protocol.stream;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a worker knows of one coordinator, and its wire there.
 *
 * <pre>
 * down ─▶ dialling ─▶ open ⇄ silent
 *   ▲────────┴─────────┴───────┘
 * </pre>
 */
final class Line {
  private static final long NEVER = Long.MAX_VALUE;

  /** A live coordinator answers a ping in this time. */
  private static final long SILENT_MILLIS = 1_200;

  private static final long DIAL_MILLIS = 10_000;

  final String url;
  @Nullable Wire wire;

  /** Null unless the line is open or silent. */
  @Nullable Notice notice;

  long changedAtMillis;
  boolean declined;
  String trouble = "no answer in time";

  private long heardAtMillis;
  private long askedAtMillis = NEVER;
  private long endedAtMillis;
  private double jitter;
  private int failures;
  private boolean busy;

  Line(String url, long nowMillis) {
    this.url = url;
    changedAtMillis = nowMillis;
    endedAtMillis = nowMillis;
  }

  boolean leads() {
    return notice != null && notice.leads();
  }

  boolean isSilent(long nowMillis) {
    return notice != null && unansweredMillis(nowMillis) >= SILENT_MILLIS;
  }

  boolean answers(long nowMillis) {
    return notice != null && !isSilent(nowMillis);
  }

  private long unansweredMillis(long nowMillis) {
    return askedAtMillis == NEVER ? 0 : nowMillis - askedAtMillis;
  }

  /** A worker that is served is in no hurry, so a coordinator that comes back meets no crowd. */
  boolean isDueToDial(boolean served, long nowMillis) {
    long mostMillis = served ? (busy ? 20_000 : 10_000) : busy ? 8_000 : 1_000;
    long pauseMillis =
        Math.min(mostMillis, (busy ? 2_000L : served ? 500L : 50L) << Math.min(failures, 8));
    return wire == null && nowMillis - endedAtMillis >= jitter * pauseMillis;
  }

  /**
   * After a partition, a new connection gets through long before the old one's next retransmission.
   */
  boolean isDead(boolean served, long nowMillis) {
    return unansweredMillis(nowMillis) >= (notice == null ? DIAL_MILLIS : served ? 30_000 : 6_000);
  }

  void dialled(Wire fresh, long nowMillis) {
    wire = fresh;
    askedAtMillis = nowMillis;
  }

  void pingIfQuietFor(long millis, long nowMillis) {
    if (wire != null
        && notice != null
        && askedAtMillis == NEVER
        && nowMillis - heardAtMillis >= millis) {
      askedAtMillis = nowMillis;
      wire.ping();
    }
  }

  void heard(long nowMillis) {
    heardAtMillis = nowMillis;
    askedAtMillis = NEVER;
  }

  void noticed(Notice news, long nowMillis) {
    if (!news.equals(notice)) {
      notice = news;
      changedAtMillis = nowMillis;
      trouble = news.leads() ? "no answer in time" : "It does not lead";
    }
    failures = 0;
    declined = false;
  }

  void ended(Wire.End end, String why, RandomGenerator random, long nowMillis) {
    if (wire != null) {
      wire.close();
    }
    changedAtMillis = notice == null ? changedAtMillis : nowMillis;
    wire = null;
    notice = null;
    askedAtMillis = NEVER;
    endedAtMillis = nowMillis;
    jitter = random.nextDouble(0.25, 1);
    failures++;
    busy = end == Wire.End.BUSY;
    declined = end == Wire.End.DECLINED;
    trouble = why;
  }
}
