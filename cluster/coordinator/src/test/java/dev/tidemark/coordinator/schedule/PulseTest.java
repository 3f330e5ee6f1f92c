package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.state.FleetSize;
import dev.tidemark.protocol.message.WorkerInfo;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each worker beats at its own moment of the period, and some stop after ten seconds. */
class PulseTest {
  private static final long STOP_MILLIS = 10_000;

  @ParameterizedTest
  @CsvSource({
    // Workers, those that stop, the others' period from then on, and when the last is let go.
    "400, 0, 6000, 0",
    "400, 20, 5000, 9000",
    "400, 20, 1000, 4100",
    "400, 200, 1000, 4100",
    "400, 400, 1000, 15100",
    "20, 20, 1000, 4100",
    "1, 1, 1000, 4100"
  })
  void onlyWorkersThatHaveStoppedAreCalledSilent(
      int workers, int stopped, long periodMillis, long withinMillis) {
    Fleet fleet = new Fleet(false, FleetSize.of(List.of()), 0);
    long[] dueMillis = new long[workers];
    for (int i = 0; i < workers; i++) {
      dueMillis[i] = i * 370L % 1_000;
    }
    int silent = 0;
    for (long nowMillis = 0; nowMillis < 60_000; nowMillis += 10) {
      for (int i = 0; i < workers; i++) {
        if (dueMillis[i] <= nowMillis && (i >= stopped || nowMillis < STOP_MILLIS)) {
          fleet.hearHeartbeat(new WorkerInfo(Integer.toString(i), "any", 1), nowMillis);
          dueMillis[i] += nowMillis < STOP_MILLIS ? 1_000 : periodMillis;
        }
      }
      for (WorkerState agent : fleet.removeSilent(nowMillis)) {
        assertThat(Integer.parseInt(agent.id)).isLessThan(stopped);
        assertThat(nowMillis - STOP_MILLIS).isLessThanOrEqualTo(withinMillis);
        silent++;
      }
    }
    assertThat(silent).isEqualTo(stopped);
  }
}
