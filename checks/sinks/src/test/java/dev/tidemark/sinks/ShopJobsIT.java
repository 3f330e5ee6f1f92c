package dev.tidemark.sinks;

import dev.tidemark.verdict.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The jobs of {@code checks/team-jobs/shop}, whose timings count only while they are checked. */
class ShopJobsIT {
  private static final int MOST_SEEDS = 8;

  @ParameterizedTest
  @CsvSource({
    "attribution, mistake=open-bound, wrong-join",
    "best-sellers, pipeline.environment.SALE_IDENTITY=product, wrong-total",
    "couriers, mistake=forgets-when-offline, wrong-total",
    "payouts, mistake=no-lateness, late-misrouted",
    "shipping, pipeline.environment.HEAVIEST=MIN, wrong-total",
    "velocity, mistake=counts-ahead, wrong-total",
    "visits, mistake=no-tombstones, duplicate"
  })
  void theMistakeFailsOnASeedThatItsTwinPasses(String name, String mistake, String finding) {
    String spec = "../team-jobs/shop/" + name;
    Verdict failed;
    try (Job wrong = Job.open(spec, "workload.events=3000", "workload.keys=100", mistake)) {
      failed =
          wrong
              .verdicts(MOST_SEEDS)
              .filter(each -> Job.has(each, finding))
              .findFirst()
              .orElseThrow();
    }
    try (Job right = Job.open(spec, "workload.events=3000", "workload.keys=100")) {
      Job.assertPass(right.run(failed.seed()));
    }
  }

  /** The job sets its timer for silence in the ping's timer, and the model for the ping itself. */
  @Test
  void theTimerOfAnEventThatIsStampedFarAheadMaySetAnother() {
    try (Job job = Job.open("../team-jobs/shop/couriers", "workload.edges.far-ahead=always")) {
      job.verdicts(2).forEach(Job::assertPass);
    }
  }
}
