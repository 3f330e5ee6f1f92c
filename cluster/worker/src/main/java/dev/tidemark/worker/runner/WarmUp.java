package dev.tidemark.worker.runner;

import dev.tidemark.spec.SpecJson;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import java.nio.file.Path;

/**
 * Trials of the release's own examples, which a runner makes while it has no commit yet. They leave
 * the JDK, the harness and Flink loaded and compiled, which is most of what a first trial waits
 * for.
 */
final class WarmUp {
  /** The seeds from here on have one that copies state, and one that takes no shortcuts. */
  private static final long FIRST_SEED = 14;

  private final Request.WarmUp jobs;
  private volatile Progress progress = new Progress();
  private volatile boolean stopped;

  WarmUp(Request.WarmUp jobs) {
    this.jobs = jobs;
  }

  /** Returns when all the trials have run, or soon after {@link #stop}. */
  void run() {
    for (Request.WarmUp.Job job : jobs.jobs()) {
      if (!stopped) {
        run(job.subject(), job.trials());
      }
    }
    if (!stopped) {
      // This unloads the examples' classes, and leaves the old generation to the commit.
      System.gc();
    }
  }

  private void run(Subject subject, int trials) {
    try (Harness harness =
        Harness.open(
            SpecJson.read(subject.specJson()), subject.jars().stream().map(Path::of).toList())) {
      for (long seed = FIRST_SEED; seed < FIRST_SEED + trials; seed++) {
        Progress next = new Progress();
        progress = next;
        if (stopped) {
          return;
        }
        harness.run(seed, next);
      }
    } catch (Progress.Cancelled aCommitHasCome) {
      // The runner stays fit for it, as after any trial that is cancelled.
    }
  }

  /** Any thread may call this. */
  void stop() {
    stopped = true;
    progress.cancel();
  }
}
