package dev.tidemark.sinks;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GuardedJobsIT {
  private static final String RESCALE =
      "{kind: rescale, point: after-commit, role: sink, checkpoint: %d}";

  @Test
  void aGuardKeepsItsWatermarkBehindAPattern() {
    try (Job job = Job.open("files", "pattern=pay.*")) {
      job.assertPassesAndReplays(2);
    }
  }

  @Test
  void aRescaleLosesNothingInAShuffleThatTheGuardAligns() {
    long losing;
    try (Job job = rescaled("pipeline.options={}")) {
      losing =
          job.verdicts(60)
              .filter(verdict -> Job.has(verdict, "lost"))
              .findFirst()
              .orElseThrow()
              .seed();
    }
    try (Job job = rescaled("explicit=yes")) {
      Job.assertPass(job.run(losing));
    }
  }

  private static Job rescaled(String option) {
    return Job.open(
        "idle-assigner",
        option,
        "workload.events=3000",
        "workload.keys=30",
        "workload.edges=never",
        "pipeline.parallelism=3",
        "faults.search=none",
        "faults.checkpoints=20",
        "faults.pinned=%s"
            .formatted(IntStream.range(1, 9).mapToObj(n -> RESCALE.formatted(2 * n)).toList()));
  }
}
