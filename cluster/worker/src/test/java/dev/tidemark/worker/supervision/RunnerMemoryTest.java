package dev.tidemark.worker.supervision;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunnerMemoryTest {
  private static final Machine WORKER = new Machine(4, 16_000);

  private long free = 15_500;

  private RunnerMemory memory(Machine machine, int workers, int runnersEach) {
    return RunnerMemory.shared(machine, () -> free, workers, runnersEach);
  }

  @Test
  void aRunnerGetsOneCoresShareHoweverFewThereAre() {
    assertThat(memory(WORKER, 1, 4).heap(3000, Lifespan.LASTING)).isEqualTo(new Heap(3000, 1000));
    assertThat(memory(WORKER, 1, 4).usualHeapMebibytes()).isEqualTo(3000);
    assertThat(memory(WORKER, 1, 1).usualHeapMebibytes()).isEqualTo(3000);
    assertThat(memory(WORKER, 2, 4).usualHeapMebibytes()).isEqualTo(1363);
  }

  @Test
  void aSmallMachineStillGivesAStandardTrialItsHeap() {
    free = 2000;
    RunnerMemory memory = memory(new Machine(4, 2048), 1, 4);

    assertThat(memory.heap(memory.usualHeapMebibytes(), Lifespan.LASTING))
        .isEqualTo(new Heap(512, 128));
  }

  @Test
  void aRunnerOnAFullMachineKeepsItsHeapButNotItsYoungGeneration() {
    free = 5000;

    assertThat(memory(WORKER, 1, 4).heap(3000, Lifespan.LASTING)).isEqualTo(new Heap(3000, 128));
  }

  @Test
  void aTrialGetsMoreUntilItHasAllOfItsWorkers() {
    free = 128_000;
    RunnerMemory memory = memory(new Machine(32, 128_000), 1, 32);

    assertThat(memory.moreThan(3000)).contains(12_000);
    assertThat(memory.moreThan(12_000)).contains(48_000);
    assertThat(memory.moreThan(48_000)).contains(memory.mostHeapMebibytes());
    assertThat(memory.moreThan(memory.mostHeapMebibytes())).isEmpty();
  }

  @Test
  void aTrialDoesNotGetWhatOtherProgramsHold() {
    free = 8500;
    assertThat(memory(WORKER, 1, 4).moreThan(3000)).contains(6000);
    free = 4000;
    assertThat(memory(WORKER, 1, 4).moreThan(3000)).isEmpty();
  }

  @Test
  void aTrialThatGetsAllThatIsFreeLeavesNoShareForAnother() {
    free = 8500;
    RunnerMemory memory = memory(WORKER, 1, 4);

    long grown = memory.claimFor(memory.moreThan(3000).orElseThrow());

    assertThat(grown + memory.claimFor(3000))
        .isGreaterThan(Limits.residentWith(memory.mostHeapMebibytes()));
  }

  @Test
  void theAgentAndTheSystemDoNotKeepATrialFromAllOfItsWorkersHeap() {
    free = 14_000;
    RunnerMemory memory = memory(WORKER, 1, 4);

    assertThat(memory.moreThan(3000)).contains(memory.mostHeapMebibytes());
    assertThat(memory.moreThan(11_900)).contains(memory.mostHeapMebibytes());
  }

  @Test
  void aHeapThatTheUserChoseIsNeverExceeded() {
    assertThat(RunnerMemory.fixed(128).moreThan(128)).isEmpty();
  }
}
