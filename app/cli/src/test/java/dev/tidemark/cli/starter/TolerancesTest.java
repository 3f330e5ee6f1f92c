package dev.tidemark.cli.starter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.SpecFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TolerancesTest {
  private static final String DRAFT =
      """
      pipeline: {name: job, engine: flink, jars: [job.jar], entry-point: Job}
      workload: {events: 100, keys: 10}
      contract:
        inputs:
          readings: {key: k, time: t, fields: {site: string, value: double 0..9}}
          visits: {key: k, time: t, fields: {site: string}}
        stages:
          all-readings: {from: readings, filter: unknown}
          all-visits: {from: visits, filter: unknown}
        outputs:
          cleaned:
            from: all-readings
            tolerance: 2e-7 # all is ignored
            fields: {site: ignored, "*": ignored}
          copied:
            from: all-readings
            tolerance: 2e-7 # needed
          visited:
            from: all-visits
            tolerance: 2e-7 # another input has the float
      """;

  @Test
  void onlyAnOutputThatComparesAFloatKeepsItsTolerance(@TempDir Path folder) {
    String draft = Tolerances.withoutNeedless(DRAFT, folder);

    SpecFile.parse(draft, folder, List.of());
    assertThat(draft.lines().map(String::strip))
        .filteredOn(line -> line.startsWith("tolerance"))
        .containsExactly("tolerance: 2e-7 # needed");
  }
}
