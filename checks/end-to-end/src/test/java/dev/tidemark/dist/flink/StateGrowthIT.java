package dev.tidemark.dist.flink;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.jobs.HoardingJob;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.StateSize;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateGrowthIT {
  private static final String SPEC =
      """
      pipeline:
        name: hoarding
        engine: flink
        jars: ['%s', '%s']
        entry-point: %s
        parallelism: 2
      workload: {events: 1_000, keys: 5, span: 20m, edges: never}
      contract:
        compare: fault-free
        inputs:
          events: {key: key, time: time, fields: {amount: long 1..50}, watermarks: {disorder: 5s, idleness: 2m}}
        outputs:
          results:
            query: SELECT `key`, amount FROM events
            fields: {time: ignored, count: ignored, start: ignored, end: ignored, rate: ignored}
      """;

  @Test
  void onlyAStateThatNothingClearsIsSaidToGrow(@TempDir Path folder) throws Exception {
    String yaml =
        SPEC.formatted(
            HostedJob.pack(folder),
            Examples.file("flink-risk", "target/flink-risk.jar"),
            HoardingJob.class.getName());
    LoadedSpec spec =
        SpecFile.load(Files.writeString(folder.resolve("tidemark.yaml"), yaml), List.of());
    Map<String, Integer> trialsByCell = new HashMap<>();
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      for (long seed : List.of(0, 16, 32)) {
        harness
            .run(seed, new Progress())
            .coverage()
            .forEach(cell -> trialsByCell.merge(cell, 1, Integer::sum));
      }
    }

    Map<String, StateSize> sizes =
        StateSize.ofRun(trialsByCell).stream().collect(toMap(StateSize::state, size -> size));
    assertThat(sizes).containsOnlyKeys("unpruned", "appended", "pruned", "expiring", "latest");
    assertThat(sizes.values()).extracting(StateSize::operator).containsOnly("hoard");
    assertThat(sizes.values())
        .filteredOn(StateSize::grows)
        .extracting(StateSize::state)
        .containsExactlyInAnyOrder("unpruned", "appended");
    assertThat(sizes.get("unpruned").endBytes()).as("16 bytes an event").isEqualTo(15_000);
    assertThat(sizes.get("pruned").halfWayBytes()).isPositive();
    assertThat(sizes.get("pruned").endBytes()).isZero();
  }
}
