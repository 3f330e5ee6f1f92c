package dev.tidemark.spec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LatePartnersTest {
  private static final String SPEC =
      """
      pipeline: {name: any, engine: flink, jars: none.jar, entry-point: none.None}
      contract:
        inputs:
          payments: {key: card, time: ts, fields: {cents: long}, watermarks: 5s}
          rates: {key: card, time: ts, fields: {rate: long}, watermarks: 5s}
        stages:
          value: {from: payments, key: card, join: {with: rates, kind: as-of}, fields: {rate: partner.rate}}
        outputs: {valued: {from: value}}
      """;

  private static double lateRates(String... sets) {
    Spec spec = SpecFile.parse(SPEC, Path.of("."), List.of(sets));
    return Objects.requireNonNull(spec.workload().inputs().get("rates")).late();
  }

  @Test
  void someOfAnAsOfJoinsPartnersAreLate() {
    assertThat(lateRates()).isEqualTo(0.02);
  }

  @Test
  void andSomeOfAnIntervalJoins() {
    assertThat(
            lateRates(
                "contract.stages.value.join={with: rates, kind: interval, from: -10s, to: 0s}"))
        .isEqualTo(0.02);
  }

  @Test
  void unlessTheSpecSaysThatNoneIs() {
    assertThat(lateRates("workload.late=0%")).isZero();
    assertThat(lateRates("workload.inputs.rates.late=0%")).isZero();
  }
}
