package dev.tidemark.taps;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts a job's steps where they happen: each record that it takes, each timer that fires, and
 * each row that it passes on. One turn of the simulator, such as a watermark's, may have millions.
 *
 * <p>A watchdog takes each step for a sign of life, so a loop that makes steps must be ended here.
 * That is done by a count, which is the same on every machine. An execution has a thread of its
 * own, and so a count of its own.
 */
public final class Headway {
  /**
   * How many steps an execution may have.
   *
   * @param inATurn bounds each turn, unless it may be a loop of timers
   * @param inALoop a turn that has more is taken to be endless
   * @param inAll is checked between turns, so that it cuts no loop short
   */
  public record Budget(long inATurn, long inALoop, long inAll) {
    static final Budget NONE = new Budget(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** The job has made more steps than it may. No task takes this for a failure of its own. */
  public static final class Overrun extends VirtualMachineError {
    private static final long serialVersionUID = 1;

    private final boolean endless;

    private Overrun(String message, boolean endless) {
      super(message);
      this.endless = endless;
    }

    /** If not, the execution was only larger than its budget. */
    public boolean isEndless() {
      return endless;
    }
  }

  private static final ThreadLocal<Headway> OF_THREAD = ThreadLocal.withInitial(Headway::new);

  private AtomicLong shown = new AtomicLong();
  private Budget budget = Budget.NONE;
  private long stepsBefore;
  private long stepsInTurn;
  private long limit = Long.MAX_VALUE;

  Headway() {}

  public static Headway ofThisThread() {
    return OF_THREAD.get();
  }

  /**
   * @param watched rises with each step, for another thread to read
   */
  public void begin(AtomicLong watched, Budget steps) {
    shown = watched;
    budget = steps;
    stepsBefore = 0;
    stepsInTurn = 0;
    limit = budget.inATurn;
  }

  /** A step past the limit is no sign of life, so a job that catches the error is still stopped. */
  public void step() {
    if (++stepsInTurn > limit) {
      throw overrunOfATurn();
    }
    shown.lazySet(shown.getPlain() + 1);
  }

  /**
   * A timer has set one that is no later than itself. Under one watermark, only a series with such
   * timers can be endless. So this turn goes on until it ends, or shows itself to be a loop.
   */
  public void timerGoesNoFurther() {
    if (stepsInTurn <= limit) {
      limit = budget.inALoop;
    }
  }

  /** No task is in the middle of a call. */
  public void turnEnds() {
    if (stepsInTurn > limit) {
      throw overrunOfATurn();
    }
    stepsBefore += stepsInTurn;
    stepsInTurn = 0;
    limit = budget.inATurn;
    if (stepsBefore > budget.inAll) {
      throw beyond(budget.inAll);
    }
  }

  private Overrun overrunOfATurn() {
    return limit < budget.inALoop
        ? beyond(limit)
        : new Overrun(
            "the job fired timers or emitted rows for over %d steps without returning to Flink, as in an endless loop"
                .formatted(limit),
            true);
  }

  private static Overrun beyond(long steps) {
    return new Overrun(
        "the trial ran out of its budget of %d steps of records, timers and rows".formatted(steps),
        false);
  }
}
