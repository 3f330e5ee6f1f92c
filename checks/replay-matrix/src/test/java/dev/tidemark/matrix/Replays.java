package dev.tidemark.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;

/** Runs an example's seeds in two unlike JVMs in different orders, and expects equal verdicts. */
final class Replays {
  private Replays() {}

  static Collection<Verdict> of(
      String example, List<String> sets, long firstSeed, int trials, Path folder) throws Exception {
    List<Cell> rows = Cell.matrix(List.of(Path.of(System.getProperty("java.home"))), 2);
    // The optimising compiler would take most of the time, and one JVM with it is as unlike as two.
    List<Cell> cells =
        List.of(
            rows.get(0).with(System.getProperty("quick.compiler")),
            rows.get(1).with(System.getProperty("patient.compiler")));
    Path spec = Path.of("../../examples", example, "tidemark.yaml");
    List<SortedMap<Long, Verdict>> results =
        new Matrix(spec, sets, List.of(), firstSeed, trials, folder).run(cells, 2);
    assertThat(results.get(1)).hasSize(trials).isEqualTo(results.get(0));
    return results.get(0).values();
  }
}
