package dev.tidemark.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the repository's own corpus to what it is for. */
class FrozenTest {
  private static final Path FILE = Path.of("frozen.txt");

  private SortedMap<String, List<Entry>> frozen;

  @BeforeEach
  void read() throws IOException {
    frozen = Frozen.read(FILE);
  }

  @Test
  void freezingAPartLeavesTheRestAsItIs(@TempDir Path folder) throws IOException {
    Frozen.write(folder.resolve("again"), frozen);

    assertThat(folder.resolve("again")).hasSameTextualContentAs(FILE);
  }

  @Test
  void eachJobHasOneNameAndIsFrozen() throws IOException {
    List<Job> jobs = Catalogue.read(Path.of("jobs"));

    assertThat(jobs).extracting(Job::name).containsExactlyInAnyOrderElementsOf(frozen.keySet());
    CorpusCommand.requireFrozen(jobs, frozen);
  }

  @Test
  void eachContractHasPassesAndFailures() {
    for (String contract : List.of("window", "stages", "model", "compare", "query")) {
      assertThat(entries(contract).map(Entry::outcome)).as(contract).contains("pass", "fail");
    }
    assertThat(entries("").map(Entry::outcome))
        .hasSizeGreaterThanOrEqualTo(500)
        .contains("inconclusive")
        .doesNotContain("died");
  }

  @Test
  void itHasFifteenKindsOfFinding() {
    assertThat(entries("").flatMap(entry -> entry.kinds().stream()).distinct())
        .hasSizeGreaterThanOrEqualTo(15);
  }

  private Stream<Entry> entries(String contract) {
    return frozen.entrySet().stream()
        .filter(job -> job.getKey().startsWith(contract))
        .flatMap(job -> job.getValue().stream());
  }
}
