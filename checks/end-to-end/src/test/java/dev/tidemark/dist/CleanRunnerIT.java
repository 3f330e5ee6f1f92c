package dev.tidemark.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Machine;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CleanRunnerIT {
  @TempDir Path folder;

  private static Subject reference(int keys) {
    Path spec = Path.of(System.getProperty("tidemark.home"), "examples/reference/tidemark.yaml");
    return Subject.of(
        SpecFile.load(spec, List.of("workload.events=2000", "workload.keys=" + keys)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCleanTrialGetsANewJvmAndTheWarmOneWaitsIfThereIsRoom(boolean room) throws Exception {
    RunnerMemory memory =
        RunnerMemory.between(512, 512, new Machine(4, 8_192), () -> room ? 4_096 : 900);
    Subject other = reference(10);
    Subject own = reference(20);
    try (Slot slot = new Slot(new Launcher(folder, folder, memory, 60))) {
      slot.run(other, 1);
      long warm = slot.prestart();
      slot.isolate(other);
      assertThat(slot.prestart()).as("it has loaded nothing else").isEqualTo(warm);
      Verdict shared = slot.run(own, 1);
      assertThat(slot.lastWasShared()).isTrue();

      slot.isolate(own);
      long clean = slot.prestart();
      assertThat(slot.run(own, 1)).isEqualTo(shared);
      assertThat(slot.lastWasShared()).isFalse();
      slot.rejoin();

      assertThat(slot.prestart()).isEqualTo(room ? warm : clean);
      assertThat(ProcessHandle.of(room ? clean : warm).filter(ProcessHandle::isAlive)).isEmpty();
      slot.run(own, 1);
      assertThat(slot.lastWasShared()).isEqualTo(room);
    }
  }
}
