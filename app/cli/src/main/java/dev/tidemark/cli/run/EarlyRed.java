package dev.tidemark.cli.run;

import dev.tidemark.cli.support.Console;
import dev.tidemark.protocol.message.RunStatus;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Ends a command's runs once its exit code is sure to be 1. The cluster can stop one run at its
 * first failure, but it knows neither the command's other runs nor its list of known problems.
 */
final class EarlyRed {
  private static final long LEAST_GAP_MILLIS = 1_000;

  /** A look may read thousands of verdicts, and must not keep the leader busy. */
  private static final int REST_PER_LOOK = 2;

  private static final class Watched {
    final Supplier<RunStatus> status;
    final Predicate<RunStatus> isRed;
    final Runnable cancel;
    RunStatus last;
    int failuresJudged;

    Watched(
        RunStatus run, Supplier<RunStatus> status, Predicate<RunStatus> isRed, Runnable cancel) {
      last = run;
      this.status = status;
      this.isRed = isRed;
      this.cancel = cancel;
    }
  }

  private final List<Watched> watched = new CopyOnWriteArrayList<>();
  private final LongSupplier clockMillis;
  private final boolean runsStopThemselves;
  private long nextLookAtMillis;
  private boolean red;

  /**
   * @param runsStopThemselves whether the cluster ends each run at its own first failure
   */
  EarlyRed(LongSupplier clockMillis, boolean runsStopThemselves) {
    this.clockMillis = clockMillis;
    this.runsStopThemselves = runsStopThemselves;
    nextLookAtMillis = clockMillis.getAsLong();
  }

  /**
   * @param isRed asked only of a run that has new failures
   */
  void watch(
      RunStatus run, Supplier<RunStatus> status, Predicate<RunStatus> isRed, Runnable cancel) {
    watched.add(new Watched(run, status, isRed, cancel));
  }

  /** A local run's cluster ends with it, so no later look could see how it ended. */
  void ended(RunStatus last) {
    for (Watched each : watched) {
      if (each.last.run().equals(last.run())) {
        each.last = last;
        judge(each);
      }
    }
  }

  /** For runs whose cluster has ended. A failure that was seen still cancels later ones. */
  void forgetRuns() {
    watched.clear();
  }

  /** May be called as often as a run changes. */
  void look() {
    long beganMillis = clockMillis.getAsLong();
    if (beganMillis < nextLookAtMillis) {
      return;
    }
    for (Watched each : watched) {
      each.last = each.last.ended() ? each.last : each.status.get();
      judge(each);
    }
    for (Watched each : watched) {
      boolean stopsItself = runsStopThemselves && failuresOf(each.last) > 0;
      if (red && !each.last.ended() && !stopsItself) {
        each.cancel.run();
      }
    }
    long nowMillis = clockMillis.getAsLong();
    nextLookAtMillis =
        nowMillis + Math.max(LEAST_GAP_MILLIS, REST_PER_LOOK * (nowMillis - beganMillis));
  }

  private void judge(Watched each) {
    RunStatus run = each.last;
    if (!red && failuresOf(run) > each.failuresJudged) {
      each.failuresJudged = failuresOf(run);
      red = each.isRed.test(run);
      if (red && (watched.size() > 1 || !runsStopThemselves)) {
        Console.note(run.pipeline() + " has failed, so --fail-fast cancels what has yet to end.");
      }
    }
  }

  private static int failuresOf(RunStatus run) {
    return run.failed() + run.failedReruns();
  }
}
