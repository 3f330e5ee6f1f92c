package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.determinism.hooks.ParsedSql;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Under {@code compare}, a job's own SQL takes the place of its execution without faults. */
class ExecutedOnceIT {
  private record Trial(Verdict verdict, long executions) {}

  @Test
  void aSeedWhoseRowsAreThoseOfItsSqlIsExecutedOnce_andHasTheVerdictOfTwoExecutions() {
    try (Harness harness = open()) {
      harness.run(1, new Progress());

      Trial spared = run(harness, 2);
      // A harness that is made for studying a seed always executes it twice.
      Trial compared = run(harness.withSpec(harness.spec()), 2);

      assertThat(spared.verdict.outcome()).isEqualTo(Outcome.PASS);
      assertThat(spared).isEqualTo(new Trial(compared.verdict, 1));
      assertThat(compared.executions).isEqualTo(2);
    }
  }

  @Test
  void aSeedWhoseRowsDifferIsLeftToTheComparison() {
    // The sink writes each update, and a restart writes some again.
    try (Harness harness = open("contract.outputs.tiers={guarantee: exactly-once}")) {
      Trial tried = run(harness, 2);

      assertThat(tried.verdict.outcome()).isNotEqualTo(Outcome.PASS);
      assertThat(tried.verdict).isEqualTo(run(harness.withSpec(harness.spec()), 2).verdict);
    }
  }

  /** The job's main method gives Flink its INSERT once in each execution. */
  private static Trial run(Harness harness, long seed) {
    List<Verdict> verdict = new ArrayList<>();
    List<String> parsed = ParsedSql.during(() -> verdict.add(harness.run(seed, new Progress())));
    return new Trial(
        verdict.get(0), parsed.stream().filter(sql -> sql.contains("INSERT INTO")).count());
  }

  private static Harness open(String... more) {
    List<String> sets = new ArrayList<>(List.of("workload.events=10_000", "workload.keys=100"));
    sets.addAll(List.of(more));
    LoadedSpec loaded =
        SpecFile.load(
            Path.of(System.getProperty("tidemark.home"), "examples/flink-sql/compare.yaml"), sets);
    return Harness.open(loaded.spec(), loaded.jars());
  }
}
