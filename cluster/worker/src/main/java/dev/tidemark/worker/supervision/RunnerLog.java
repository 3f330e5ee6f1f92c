package dev.tidemark.worker.supervision;

import dev.tidemark.worker.runner.Reply;
import dev.tidemark.worker.runner.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs why a runner started and, at the level debug, what its CPU time went on. Each line has the
 * milliseconds since the line before, so they add up. {@code checks/bench/runner-costs} reads them.
 */
final class RunnerLog {
  private static final Logger LOG = LoggerFactory.getLogger(RunnerLog.class);

  private final RunnerProcess process;
  private CpuTime logged = CpuTime.NONE;
  private int trials;
  private boolean isWarmingUp;

  RunnerLog(RunnerProcess process) {
    this.process = process;
  }

  /** Only a worker has a log of its own. Elsewhere this may be a user's test. */
  static void starts(StartCause cause, int heapMebibytes, Lifespan lifespan) {
    LOG.atLevel(lifespan == Lifespan.LASTING ? Level.INFO : Level.DEBUG)
        .log("New runner: cause={} heap={}", cause, heapMebibytes);
  }

  synchronized void warmsUp() {
    isWarmingUp = true;
  }

  synchronized void isAsked() {
    if (isWarmingUp) {
      spent("warm-up");
      isWarmingUp = false;
    }
  }

  synchronized void answered(Request request, Reply reply) {
    if (request instanceof Request.Run run) {
      spent(
          "%s seed=%s nth=%s"
              .formatted(
                  reply instanceof Reply.Judged ? "trial" : "cut-short", run.seed(), ++trials));
    } else {
      spent(request instanceof Request.Open ? "opening" : "other");
    }
  }

  synchronized void ends() {
    spent(isWarmingUp ? "warm-up" : "other");
  }

  private void spent(String work) {
    if (LOG.isDebugEnabled() && process.isAlive()) {
      CpuTime now = CpuTime.of(process.jvm());
      if (!now.equals(CpuTime.NONE)) {
        LOG.debug("Spent: on={} {}", work, now.since(logged));
        logged = now;
      }
    }
  }
}
