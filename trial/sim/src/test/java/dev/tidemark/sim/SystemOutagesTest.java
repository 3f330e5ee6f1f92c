package dev.tidemark.sim;

import static dev.tidemark.sim.spi.OutsideSystem.STORE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.spi.OutsideSystem;
import dev.tidemark.sim.spi.RecoverySettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SystemOutagesTest {
  private final ScriptedWorld job = new ScriptedWorld(1, RecoverySettings.NONE);
  private final SystemOutages outages = job.world.systemOutages;

  private void strike(long millis) {
    outages.strike(new SystemOutages.Outage(millis, false, () -> {}), OutsideSystem.SCHEMAS);
  }

  private boolean reaches(int subtask, OutsideSystem system, long patienceMillis) {
    return job.task(subtask).reach.reaches(system, patienceMillis);
  }

  @Test
  void anOutageBeginsWithTheNextCallToEachSystem_andHoldsForEveryTask() {
    strike(1_000);
    job.runFor(5_000);

    assertThat(reaches(0, STORE, 0)).isFalse();
    assertThat(reaches(1, STORE, 0)).isFalse();
    job.runFor(1_000);
    assertThat(reaches(1, STORE, 0)).isTrue();
    assertThat(reaches(1, OutsideSystem.DISK, 0)).isFalse();
  }

  @Test
  void theOtherOrderOfAFailuresReportHasItsOwnOutage_onceACheckpointCoversTheFirst() {
    strike(1_000);
    assertThat(reaches(0, STORE, 0)).isFalse();
    assertThat(outages.failureComesBetweenRecords()).isFalse();

    checkpoint();
    assertThat(reaches(0, STORE, 0)).isTrue();
    checkpoint();
    assertThat(reaches(0, STORE, 0)).isFalse();
    assertThat(outages.failureComesBetweenRecords()).isTrue();

    checkpoint();
    checkpoint();
    assertThat(reaches(0, STORE, 0)).isTrue();
  }

  private void checkpoint() {
    job.world.checkpoints.trigger();
    job.runFor(120_000);
  }

  @Test
  void patienceAndSleepsUseItUp() {
    long[] sleptMillis = {0};
    outages.countSleeps(() -> sleptMillis[0]);
    strike(1_000);

    assertThat(reaches(0, STORE, 600)).isFalse();
    assertThat(reaches(0, STORE, 600)).isTrue();
    assertThat(reaches(1, STORE, 0)).isFalse();
    sleptMillis[0] = 1_000;
    assertThat(reaches(1, STORE, 0)).isTrue();
  }

  @Test
  void aLoopThatNeverSleepsOutlastsIt_butNotSoon() {
    strike(600_000);

    assertThat(IntStream.range(0, 100_000).takeWhile(call -> !reaches(0, STORE, 0)).count())
        .isBetween(1_000L, 10_000L);
  }

  @Test
  void aBriefOneEndsOnceAPatientClientHasGivenUp() {
    outages.strike(new SystemOutages.Outage(600_000, true, () -> {}), OutsideSystem.SCHEMAS);

    assertThat(reaches(0, STORE, 0)).isFalse();
    assertThat(reaches(0, STORE, 1)).isFalse();
    assertThat(reaches(1, STORE, 0)).isTrue();
  }

  @Test
  void itIsOverForTheNextAttempt() {
    strike(600_000);
    assertThat(reaches(0, STORE, 0)).isFalse();
    job.world.job.takeDown(1);
    job.awaitStart();

    assertThat(reaches(0, STORE, 0)).isTrue();
  }
}
