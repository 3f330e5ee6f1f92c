package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.jobs.UpdatingJob;
import dev.tidemark.oracle.claims.LostHistory;
import dev.tidemark.oracle.ledger.WriteOrder;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One job with late updates is held to the same rules under each contract that can describe it. */
class UpdatesAndZombiesIT {
  private static final int SEEDS = Integer.getInteger("seeds", 5);
  private static final String SPEC =
      """
      pipeline:
        name: updating
        engine: flink
        jars: ['%s', '%s']
        entry-point: %s
        parallelism: 2
      workload: {events: 1_500, keys: 6, span: 20m, late: 15%%}
      faults: {checkpoints: 6}
      contract:
        inputs:
          events: {key: key, time: time, fields: {amount: long 1..100}, watermarks: {disorder: 5s, idleness: 2m}}
        %s
        outputs:
          results: {fields: {time: ignored, rate: ignored%s}}
      """;
  private static final String WINDOW = "tumbling: 1m, lateness: 10m, late: dropped";
  private static final String TOTALS =
      "start: window.start, end: window.end, count: count(), amount: sum(amount)";
  private static final String[] ZOMBIES = {
    "assume={harmless-statics: [UpdatingJob$Appender.LEASES]}",
    "contract.outputs.results.guarantee=at-least-once",
    "faults={checkpoints: 6, search: none, pinned: [{kind: zombie, checkpoint: 1}, {kind: zombie, checkpoint: 2}, {kind: zombie, checkpoint: 3}, {kind: zombie, checkpoint: 4}]}"
  };

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"window", "stages", "Tumbling"})
  void aZombiesRowsMustBeRightForItsOwnHistory(String contract) throws Exception {
    assertThat(run(contract, "appended", ZOMBIES)).map(Verdict::outcome).containsOnly(Outcome.PASS);
    assertThat(run(contract, "leased", ZOMBIES))
        .flatMap(Verdict::findings)
        .map(Finding::message)
        .contains(LostHistory.DOES_NOT_GIVE_IT);
  }

  @Test
  void underAModelAnUpdateMustFollowTheRowThatItReplaces() throws Exception {
    assertThat(run("Tumbling", "spread"))
        .flatMap(Verdict::findings)
        .map(Finding::message)
        .contains(WriteOrder.OLDER_TOTAL);
  }

  @Test
  void theRowsOfDifferentWindowsMayComeInAnyOrder() throws Exception {
    assertThat(run("Sliding", "by-window", "pipeline.options.windows=sliding"))
        .map(Verdict::outcome)
        .containsOnly(Outcome.PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "window, adds, PASS",
    "stages, adds, PASS",
    "window, drops, FAIL",
    "stages, drops, FAIL"
  })
  void eventsThatAreAddedUpBeforeTheWindowAreNotLost(String contract, String first, Outcome outcome)
      throws Exception {
    assertThat(
            run(
                contract,
                "nothing",
                "pipeline.options.first=" + first,
                "workload={events: 400, keys: 3, span: 5m, late: 0, too-late: 0}",
                "faults.search=none"))
        .map(Verdict::outcome)
        .containsOnly(outcome);
  }

  private List<Verdict> run(String contract, String then, String... sets) throws Exception {
    String job = UpdatingJob.class.getName();
    String yaml =
        SPEC.formatted(
            HostedJob.pack(folder),
            Examples.file("flink-risk", "target/flink-risk.jar"),
            job,
            switch (contract) {
              case "window" -> "window: {" + WINDOW + "}";
              case "stages" ->
                  "stages: {sums: {key: key, window: {" + WINDOW + "}, fields: {" + TOTALS + "}}}";
              default -> "model: {class: " + job + "$" + contract + ", stage: sums}";
            },
            switch (contract) {
              case "window" -> ", key: key, " + TOTALS;
              case "stages" -> ", key: key, start: start, end: end, count: count, amount: amount";
              default -> "";
            });
    List<String> all = new ArrayList<>(List.of(sets));
    all.add("pipeline.options.then=" + then);
    LoadedSpec spec = SpecFile.load(Files.writeString(folder.resolve("tidemark.yaml"), yaml), all);
    try (Harness harness = Harness.open(spec.spec(), spec.jars())) {
      return Examples.verdicts(harness, SEEDS).toList();
    }
  }
}
