package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.PlantedCauses.assertCause;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each bug in what a Flink job computes gets its own cause. */
class PlantedFlinkLogicIT {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "lateness-off-by-one, lateness-boundary",
    "late-dropped, late-dropped",
    "update-added-twice, update-added",
    "dedup-by-value, event-dropped",
    "unit-ignored, unit-misread",
    "default-lost, default-missing"
  })
  void flink(String bug, String causes) {
    assertCause("flink-risk", bug, causes);
  }
}
