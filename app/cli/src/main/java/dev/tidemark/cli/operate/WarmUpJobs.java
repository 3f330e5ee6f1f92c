package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Installation;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.worker.runner.Request;
import dev.tidemark.worker.runner.Subject;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * The examples on which a worker's idle runners warm up. The figures are in journal/new-runners.md.
 */
final class WarmUpJobs {
  private static final int EVENTS_FOR_A_KEY = 40;

  private WarmUpJobs() {}

  /** What most jobs use comes first, since a commit may come at any time. */
  static Optional<Request.WarmUp> ofThisRelease() {
    try {
      return Optional.of(
          new Request.WarmUp(
              List.of(
                  job("flink-risk", 3, 50_000),
                  job("flink-desks", 1, 50_000),
                  job("flink-sql", 2, 20_000))));
    } catch (RuntimeException failure) {
      LoggerFactory.getLogger(WarmUpJobs.class)
          .warn("Idle runners will stay cold: {}", failure.toString());
      return Optional.empty();
    }
  }

  private static Request.WarmUp.Job job(String example, int trials, int events) {
    List<String> size =
        List.of("workload.events=" + events, "workload.keys=" + events / EVENTS_FOR_A_KEY);
    return new Request.WarmUp.Job(
        Subject.of(SpecFile.load(Installation.example(example), size)), trials);
  }
}
