package dev.tidemark.oracle.ledger;

/** What a contract predicts of one row, beside its values. It is a cursor, and is reused. */
public final class Expected {
  /** In place of a lane or a window: the row has no place in that order. */
  public static final long UNORDERED = 0;

  /** In place of a due time: the row waits for no watermark. */
  public static final long AT_ONCE = Long.MIN_VALUE;

  /** In place of a due time: the row may wait for as long as it likes. */
  public static final long NEVER_DUE = Long.MAX_VALUE;

  /** How many it is written to, without its epoch and its window. */
  static final int COLUMNS = 4;

  /** Its own event time, such as its window's end. */
  public long time;

  /** The watermark by which a job can have made it. That is after its time if an event was late. */
  public long due;

  /** The watermark that it must wait for, or {@link #AT_ONCE}. No log keeps it. */
  public long notBefore = AT_ONCE;

  /** The {@link Timeline#epoch} of the checkpoint that covers its last cause. */
  public int epoch;

  /** Stands for the one way that it shares with other rows: one key of one task, say. */
  public long lane;

  /** Its place on that way. Rows of equal rank may come in any order. */
  public long rank;

  /** Stands for the window whose earlier totals it replaces. */
  public long window;

  /** How many totals that window had before. */
  public long update;

  /** Begins another row, which has no order yet. */
  public Expected of(long eventTime, long dueAt, int madeIn) {
    time = eventTime;
    due = dueAt;
    notBefore = AT_ONCE;
    epoch = madeIn;
    return unordered();
  }

  void write(long[] page, int at) {
    page[at] = time;
    page[at + 1] = due;
    page[at + 2] = lane;
    page[at + 3] = rank;
  }

  Expected read(long[] page, int at, int madeIn) {
    of(page[at], page[at + 1], madeIn);
    lane = page[at + 2];
    rank = page[at + 3];
    return this;
  }

  /** For a row that looks like another, so that it is unknown which was written when. */
  public Expected unordered() {
    lane = UNORDERED;
    window = UNORDERED;
    return this;
  }
}
