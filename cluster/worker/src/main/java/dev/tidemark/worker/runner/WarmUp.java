package dev.tidemark.worker.runner;

import dev.tidemark.spec.SpecJson;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Trials of the release's own examples, which a runner makes while it has no commit yet. They leave
 * the JDK, the harness and Flink loaded and compiled, which is most of what a first trial waits
 * for.
 */
final class WarmUp {
  /**
   * The seeds from here on have one that copies state, and one that takes no shortcuts. Unlike
   * small ones they play no scenes, which only one runner of a run will need.
   */
  private static final long FIRST_SEED = 1_600_000_000_000_014L;

  private final Request.WarmUp jobs;
  private Progress progress = new Progress();
  private boolean paused;
  private boolean stopped;

  WarmUp(Request.WarmUp jobs) {
    this.jobs = jobs;
  }

  /** Returns when all the trials have run, or soon after {@link #stop}. */
  void run() throws InterruptedException {
    for (Request.WarmUp.Job job : jobs.jobs()) {
      if (awaitTurn().isPresent()) {
        run(job.subject(), job.trials());
      }
    }
    if (awaitTurn().isPresent()) {
      // This unloads the examples' classes, and leaves the old generation to the commit.
      System.gc();
    }
  }

  private void run(Subject subject, int trials) throws InterruptedException {
    try (Harness harness =
        Harness.open(
            SpecJson.read(subject.specJson()), subject.jars().stream().map(Path::of).toList())) {
      for (int done = 0; done < trials; ) {
        Optional<Progress> next = awaitTurn();
        if (next.isEmpty()) {
          return;
        }
        try {
          harness.run(FIRST_SEED + done, next.get());
          done++;
        } catch (Progress.Cancelled pausedOrStopped) {
          // The runner stays fit, as after any trial that is cancelled.
        }
      }
    }
  }

  /** Waits out a pause, and returns the progress of the next piece of work. Empty once stopped. */
  synchronized Optional<Progress> awaitTurn() throws InterruptedException {
    while (paused && !stopped) {
      wait();
    }
    progress = new Progress();
    return stopped ? Optional.empty() : Optional.of(progress);
  }

  /** Any thread may call this. The trial that a pause cuts short runs again after it. */
  synchronized void pause(boolean holds) {
    paused = holds;
    if (holds) {
      progress.cancel();
    }
    notifyAll();
  }

  /** Any thread may call this. */
  synchronized void stop() {
    stopped = true;
    pause(true);
  }
}
