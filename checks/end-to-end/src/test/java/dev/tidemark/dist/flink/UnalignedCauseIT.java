package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.explain.evidence.Inspector;
import dev.tidemark.explain.story.Cause;
import dev.tidemark.explain.story.Explanation;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class UnalignedCauseIT {
  @Test
  void aRowFromBehindTheBarrierIsNotBlamedOnTheWatermark() {
    LoadedSpec loaded =
        SpecFile.load(
            Examples.file("flink-risk", "tidemark.yaml"),
            List.of(
                "workload.events=5000", "workload.keys=100", "pipeline.options.bug=no-alignment"));
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      Verdict failed =
          Examples.verdicts(harness, 200)
              .filter(each -> early(each).isPresent())
              .findFirst()
              .orElseThrow();

      Explanation found =
          Explanation.of(
              question -> Inspector.answer(harness, failed.seed(), question, new Progress()),
              loaded.spec(),
              early(failed).orElseThrow(),
              Duration.ofDays(1),
              progress -> {});

      assertThat(found.cause()).isEqualTo(Cause.NO_ALIGNMENT);
    }
  }

  private static Optional<Finding> early(Verdict verdict) {
    return verdict.findings().stream()
        .filter(each -> each.kind() == FindingKind.EARLY_RESULT)
        .findFirst();
  }
}
