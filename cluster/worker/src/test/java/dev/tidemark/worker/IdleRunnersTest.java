package dev.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.worker.runner.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdleRunnersTest {
  private boolean isIdle = true;
  private double load;
  private final List<Boolean> pauses = new ArrayList<>();
  private final IdleRunners idle = new IdleRunners(() -> isIdle, () -> load, pauses::add);

  @BeforeEach
  void haveJobs() {
    idle.use(new Request.WarmUp(List.of()));
  }

  private List<Boolean> ticks(int count) {
    return IntStream.range(0, count).mapToObj(tick -> idle.tick()).toList();
  }

  @Test
  void theTimeComesOnceAfterEachSpellOfWork() {
    assertThat(ticks(4)).containsExactly(false, false, true, false);
    assertThat(idle.jobsIfItIsTime()).isPresent();

    idle.workHasCome();
    assertThat(idle.jobsIfItIsTime()).isEmpty();
    isIdle = false;
    assertThat(ticks(5)).containsOnly(false);
    isIdle = true;
    assertThat(ticks(3)).containsExactly(false, false, true);
  }

  @Test
  void workInOneSlotHoldsEveryWarmUpUntilTheWorkerIsIdleAgain() {
    ticks(3);
    idle.warmUpHasBegun();
    assertThat(pauses).containsExactly(false);

    idle.workHasCome();
    idle.workHasCome();
    assertThat(pauses).containsExactly(false, true);
    idle.warmUpHasBegun();
    ticks(3);
    assertThat(pauses).containsExactly(false, true, true, false);
  }

  @Test
  void aBusyMachinePutsItOffButDoesNotEndIt() {
    load = 0.9;
    assertThat(ticks(10)).containsOnly(false);
    load = 0.1;
    assertThat(idle.tick()).isTrue();

    load = 1;
    idle.tick();
    assertThat(idle.jobsIfItIsTime()).isPresent();
  }
}
