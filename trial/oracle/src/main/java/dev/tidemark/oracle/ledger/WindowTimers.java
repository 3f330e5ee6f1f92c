package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.taps.TimerTimes;
import dev.tidemark.verdict.FindingKind;
import java.util.LongSummaryStatistics;

/**
 * Holds the firings of one window to the watermarks that made them due. It has the same {@link
 * Patience} as a {@link Deadline}, which sees a total only from its firing on.
 */
public final class WindowTimers {
  /** In place of a timer's time: a record fired the window, or the timer of its end did. */
  public static final long NO_TIMER = Long.MIN_VALUE;

  private static final long BY_THE_CLOCK = Long.MAX_VALUE;

  private final boolean firesEarly;

  // Of the firings that were owed at their window's end. The first two have only late timers.
  private final TimerTimes closing = new TimerTimes();
  private final LongSummaryStatistics closingWaits = new LongSummaryStatistics();
  private long closings;
  private long longestClosingMillis;

  private long longestMillis;
  private long longestByTheClockMillis;

  /**
   * @param firesEarly whether its trigger has timers of its own before the end, the last of which
   *     may fall just after it
   */
  public WindowTimers(boolean firesEarly) {
    this.firesEarly = firesEarly;
  }

  /**
   * The window fires with records that it has not shown yet.
   *
   * @param atItsEnd false for an update, or a partial total
   * @param passed the watermark that its operator had passed on
   */
  public void fired(long due, boolean atItsEnd, long timer, long passed) {
    boolean timed = timer != NO_TIMER && timer != BY_THE_CLOCK;
    long time = Math.max(due, timed ? timer : passed);
    if (timer == BY_THE_CLOCK) {
      // The final watermark says nothing of production, which has none.
      longestByTheClockMillis =
          Math.max(longestByTheClockMillis, time == Long.MAX_VALUE ? 0 : time - due);
      return;
    }
    longestMillis = Math.max(longestMillis, time - due);
    if (atItsEnd) {
      closings++;
      longestClosingMillis = Math.max(longestClosingMillis, time - due);
    }
    if (atItsEnd && timed) {
      closingWaits.accept(time - due);
      closing.add(time);
    }
  }

  void report(String stage, Patience patience, long holdMillis, Reporter reporter) {
    long longest =
        Math.max(longestMillis, patience.forbids(holdMillis) ? longestByTheClockMillis : 0);
    if (longest > patience.millis() || closesLate(patience)) {
      reporter.add(
          FindingKind.STALLED_RESULT,
          stage,
          () ->
              new Evidence(
                      "A window fired only after its watermark had gone on. Check its trigger. If the wait is meant, give the output a 'max-delay' that allows it.")
                  .expected("a firing at the window's end, and at each late record")
                  .actual("up to " + Quantities.spellDuration(longest) + " later"));
    }
  }

  private boolean closesLate(Patience patience) {
    long longest = longestClosingMillis;
    // A late record may fire a window before its timer does.
    boolean steady =
        closingWaits.getMin() == closingWaits.getMax()
            && closingWaits.getCount() > 2 * closings / 3;
    boolean rounded = !steady && longest < closing.stepMillis();
    return !rounded
        && longest
            > (firesEarly && !steady ? patience.throughoutMillis() : patience.steadyMillis());
  }
}
