package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Machine;
import dev.tidemark.worker.supervision.MachineException;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real runners, on a worker that is scaled down to heaps of 64 MiB. */
class GrowingHeapIT {
  @TempDir Path folder;

  @Test
  void aTrialThatLacksHeapGetsMoreAndTheVerdictOfALargeRunner() throws Exception {
    assertThat(run("binge", RunnerMemory.fixed(64)).ending()).isEqualTo(Ending.Kind.EXHAUSTED);

    Verdict grown = run("binge", RunnerMemory.between(64, 1024));

    assertThat(grown.outcome()).isEqualTo(Outcome.PASS);
    assertThat(grown).isEqualTo(run("binge", RunnerMemory.fixed(2048)));
  }

  @Test
  void aLackOfHeapThatTheJobHidesCountsAllTheSame() throws Exception {
    Verdict small = run("secret-binge", RunnerMemory.fixed(64));

    assertThat(small.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(small.ending()).isEqualTo(Ending.Kind.EXHAUSTED);
    assertThat(run("secret-binge", RunnerMemory.between(64, 1024)).outcome())
        .isEqualTo(Outcome.PASS);
  }

  @Test
  void aTrialThatNoHeapHoldsIsInconclusive() throws Exception {
    Verdict verdict = run("heap", RunnerMemory.between(64, 256));

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("OutOfMemoryError");
  }

  @Test
  void aTrialHasNoVerdictWhileOtherProgramsHoldTheHeapThatItNeeds() {
    RunnerMemory crowded = RunnerMemory.between(64, 1024, new Machine(1, 2048), () -> 300);

    assertThatThrownBy(() -> run("binge", crowded))
        .isInstanceOf(MachineException.class)
        .hasMessageContainingAll("64 MiB", "1024 MiB", "other programs", "OutOfMemoryError");
  }

  /** With room to spare, most of this heap is a young generation, and no part holds 1 GiB. */
  @Test
  void howAHeapIsDividedDecidesNoVerdict() throws Exception {
    RunnerMemory roomy = RunnerMemory.between(1536, 1536, new Machine(1, 8000), () -> 8000);

    assertThat(run("feast", roomy).outcome()).isEqualTo(Outcome.PASS);
  }

  @Test
  void aTrialHasNoVerdictIfTheSystemRefusesItAThread() {
    assertThatThrownBy(() -> run("no-thread", RunnerMemory.fixed(128)))
        .isInstanceOf(MachineException.class)
        .hasMessageContaining("unable to create native thread");
  }

  private Verdict run(String vice, RunnerMemory memory) throws Exception {
    List<String> words = Unruly.arguments(folder, vice);
    List<String> sets =
        words.stream()
            .skip(1)
            .filter(word -> !word.equals("--set"))
            .map(word -> word.replace("--set=", ""))
            .toList();
    Subject subject = Subject.of(SpecFile.load(Path.of(words.get(0)), sets));
    try (Slot slot = new Slot(new Launcher(folder, folder, memory, 60))) {
      return slot.run(subject, 1);
    }
  }
}
