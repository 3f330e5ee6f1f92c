package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.verdict.UndecidedCells;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a failed verdict must say beside its findings, for the gate to go by. */
class BesideAFailureIT {
  @TempDir Path folder;

  private static Verdict failure(Path spec, String faults) {
    LoadedSpec loaded = SpecFile.load(spec, List.of("faults=" + faults));
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      // Seed 1 starts in the previous release, if an upgrade is to come.
      Verdict verdict =
          Examples.verdicts(harness, 2).filter(each -> each.seed() == 1).findFirst().orElseThrow();
      assertThat(verdict.outcome()).isEqualTo(Outcome.FAIL);
      return verdict;
    }
  }

  @Test
  void itSaysWhetherThePreviousReleaseRan() throws Exception {
    Path spec = new Releases(folder, "2.3").spec("wrong", true);

    assertThat(failure(spec, "{search: none}").coverage())
        .contains(RestoreCells.WITHOUT_PREVIOUS)
        .doesNotContain(UndecidedCells.UNASSUMED);
    assertThat(
            failure(spec, "{search: none, checkpoints: 6, pinned: [{kind: upgrade, at: 15m}]}")
                .coverage())
        .doesNotContain(RestoreCells.WITHOUT_PREVIOUS);
  }

  @Test
  void itSaysThatADraftCouldNotHavePassed() throws Exception {
    Path spec = new Releases(folder, "2.3").spec("wrong", false);
    Files.writeString(spec, Files.readString(spec) + "\nrun: {trials: 2} # CONFIRM\n");

    assertThat(failure(spec, "{search: none}").coverage()).contains(UndecidedCells.UNASSUMED);
  }
}
