package dev.tidemark.generator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small sweep: each job under every contract that fits, with one mutant under each. */
class GeneratedJobsIT {
  private static final int RUNNERS = 2;

  @TempDir Path folder;

  @Test
  void eachRightJobPassesAndEachMutantFails() throws Exception {
    List<List<Case>> jobs =
        LongStream.of(1, 2, 3, 4, 6, 8)
            .mapToObj(
                seed ->
                    Selection.cases(
                        seed, 1, each -> each.kind().matches("(window|model|query).change")))
            .toList();

    List<Result> results =
        Sweep.run(jobs, new Folder(folder, Path.of("target/lib")), RUNNERS, System.out::println);

    assertThat(results).filteredOn(result -> !result.isRight()).isEmpty();
    assertThat(results)
        .hasSize(jobs.stream().mapToInt(List::size).sum())
        .extracting(Result::kind)
        .contains(Result.Kind.PASSED, Result.Kind.CAUGHT);
  }
}
