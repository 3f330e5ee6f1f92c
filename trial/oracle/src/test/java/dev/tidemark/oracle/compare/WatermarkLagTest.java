package dev.tidemark.oracle.compare;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.FakeTask;
import dev.tidemark.oracle.WatermarkClaimsTest;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.spec.Role;
import dev.tidemark.spec.Spec;
import dev.tidemark.workload.EventIds;
import org.junit.jupiter.api.Test;

/** A source whose watermarks trail the times of its events, under a contract of no disorder. */
class WatermarkLagTest {
  private static final Spec SPEC =
      WatermarkClaimsTest.spec("contract.inputs.left.watermarks.disorder=0");

  @Test
  void aWaitOfWholeHalfHoursIsTakenForAZone() {
    assertThat(failsWhenBehindBy(0)).isFalse();
    assertThat(failsWhenBehindBy(29)).isTrue();
    assertThat(failsWhenBehindBy(30) || failsWhenBehindBy(60))
        .as("expected to fail: half-hour-lag-passes, since both waits should fail")
        .isFalse();
  }

  /** This is all that the check hears of an assigner that takes five minutes off each time. */
  @Test
  void aShiftOfSomeMinutesIsTakenForAWait() {
    assertThat(failsWhenBehindBy(5))
        .as("expected to fail: shifted-time-fails-as-lag, since a shift should pass")
        .isTrue();
  }

  private static boolean failsWhenBehindBy(long minutes) {
    WatermarkLag lag = new WatermarkLag(SPEC, Long.MAX_VALUE);
    WatermarkLag.Maker source = lag.taskStarted(new FakeTask("source", Role.SOURCE));
    for (int offset = 0; offset < 50; offset++) {
      long time = 86_400_000 + offset * 1_000L;
      source.took(EventIds.of(0, 0, offset), time);
      source.sent(time - minutes * 60_000 - 1);
    }
    Findings findings = new Findings(() -> 0, first -> {});
    lag.report(findings);
    return !findings.list().isEmpty();
  }
}
