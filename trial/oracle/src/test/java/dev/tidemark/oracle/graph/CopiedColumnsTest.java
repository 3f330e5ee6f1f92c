package dev.tidemark.oracle.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.ScriptedJob;
import dev.tidemark.verdict.FindingKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An output lists no fields. Its rows have some columns if x is small, and others if it is not. */
class CopiedColumnsTest {
  private static final String SPEC =
      """
      workload: {events: 60, keys: 2, edges: never, inputs: {in: {partitions: 1}}}
      contract:
        inputs:
          in: {format: json, key: k, fields: {k: long 0..1, x: long 1..9, y: long 1..9}}
        stages:
          all: {filter: x > 0}
        outputs:
          out: {from: all}
      """;

  @ParameterizedTest
  @CsvSource({"0, 0, true", "0, 2e-7, false", "0.01, 2e-7, true"})
  void aCopiedDoubleMayHavePassedThroughAFloat_onlyWithATolerance(
      float error, String tolerance, boolean fails) {
    ScriptedJob job =
        new ScriptedJob(
            SPEC.replace("y: long", "y: double")
                .replace("from: all", "from: all, tolerance: " + tolerance),
            1);
    job.forEach(
        0,
        event -> {
          float narrow = ((Number) Objects.requireNonNull(event.fields().get("y"))).floatValue();
          job.write(0, Map.of("y", narrow + error), event.lineage());
        });

    assertThat(job.finish()).isEqualTo(fails ? List.of(FindingKind.WRONG_TOTAL) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"kxy, kxy, false", "kx, kx, false", "kx, ky, false", "kx, kxy, true"})
  void aColumnMayBeMissingFromAllRows_orFromThoseOfAnotherShape(
      String ifSmall, String otherwise, boolean fails) {
    ScriptedJob job = new ScriptedJob(SPEC, 1);
    job.forEach(
        0,
        event -> {
          Map<String, Object> row = new HashMap<>(event.fields());
          row.keySet().removeIf(name -> !(event.get("x") < 3 ? ifSmall : otherwise).contains(name));
          job.write(0, row, event.lineage());
        });

    assertThat(job.finish()).isEqualTo(fails ? List.of(FindingKind.WRONG_TOTAL) : List.of());
  }
}
