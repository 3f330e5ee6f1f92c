package dev.tidemark.worker;

import dev.tidemark.worker.runner.Request;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * Decides when a worker's slots start new runners and warm them up for the next commit. That costs
 * each core about a minute, so it waits until the runs that the worker has served have ended, and
 * neither it nor its machine has other work. All warm-ups pause while any slot has work, since a
 * new runner's compilers need the spare cores.
 */
final class IdleRunners {
  static final int TICK_MILLIS = 1_000;

  /** The search for the causes of a run's failures comes within so many ticks. */
  private static final int IDLE_TICKS = 3;

  private static final double MOST_LOAD = 0.5;

  private final BooleanSupplier isIdle;
  private final DoubleSupplier load;
  private final Consumer<Boolean> pause;
  private int idleTicks;
  private volatile boolean isTime;
  private volatile Optional<Request.WarmUp> jobs = Optional.empty();

  /**
   * @param load the share of the machine's cores that was busy since it was last asked
   * @param pause is told whether the slots' warm-ups are to be held
   */
  IdleRunners(BooleanSupplier isIdle, DoubleSupplier load, Consumer<Boolean> pause) {
    this.pause = pause;
    this.isIdle = isIdle;
    this.load = load;
  }

  /** Returns whether the time has just come. */
  synchronized boolean tick() {
    boolean hasNoTrial = isIdle.getAsBoolean();
    boolean isQuiet = load.getAsDouble() < MOST_LOAD;
    boolean wasTime = isTime;
    idleTicks = hasNoTrial ? Math.min(idleTicks + 1, IDLE_TICKS) : 0;
    // The warm-ups themselves make the machine busy.
    setTime(idleTicks == IDLE_TICKS && (wasTime || isQuiet));
    return isTime && !wasTime;
  }

  /** A trial may begin and end between two ticks. */
  synchronized void workHasCome() {
    setTime(false);
    idleTicks = 0;
  }

  /** Work may have come while the slot was starting its runner. */
  synchronized void warmUpHasBegun() {
    if (!isTime) {
      pause.accept(true);
    }
  }

  private void setTime(boolean now) {
    if (now != isTime) {
      isTime = now;
      pause.accept(!now);
    }
  }

  void use(Request.WarmUp ofTheRelease) {
    jobs = Optional.of(ofTheRelease);
  }

  Optional<Request.WarmUp> jobsIfItIsTime() {
    return isTime ? jobs : Optional.empty();
  }
}
