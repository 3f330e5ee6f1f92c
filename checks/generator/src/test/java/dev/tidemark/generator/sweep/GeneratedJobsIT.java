package dev.tidemark.generator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A small sweep: the first jobs under every contract that fits, and under each contract the first
 * few mutants of each kind.
 */
class GeneratedJobsIT {
  private static final int JOBS = 40;
  private static final int MUTANTS_OF_A_KIND = 2;
  private static final int RUNNERS = Math.max(2, Runtime.getRuntime().availableProcessors() / 8);
  private static final int JOBS_WITH_LOGS = 6;
  private static final List<String> MISTAKES_IN_LOGS =
      List.of(
          "recorded.drop",
          "chained.drop",
          "chained.repeating-upstream",
          "chained.unordered-upstream");

  private final Map<String, Integer> taken = new HashMap<>();

  @TempDir Path folder;

  @Test
  void eachRightJobPassesAndEachMutantFails() throws Exception {
    List<List<Case>> jobs =
        LongStream.rangeClosed(1, JOBS)
            .mapToObj(seed -> Case.of(seed).stream().filter(this::take).toList())
            .toList();

    List<Result> results =
        Sweep.run(jobs, new Folder(folder, Path.of("target/lib")), RUNNERS, System.out::println);

    assertThat(results).filteredOn(result -> !result.isRight()).isEmpty();
    assertThat(results)
        .hasSize(jobs.stream().mapToInt(List::size).sum())
        .filteredOn(result -> result.kind() == Result.Kind.CAUGHT)
        .extracting(result -> result.subject().kind())
        .contains(
            "stages.change",
            "stages.filter-bound",
            "stages.rounding",
            "stages.reorder",
            "model.delete-first",
            "query.flag-bound",
            "window.delay",
            "compare.weak-sink");
    assertThat(results)
        .filteredOn(result -> result.kind() == Result.Kind.CAUGHT)
        .extracting(result -> result.subject().kind().replaceFirst("^[a-z]+-", ""))
        .containsAll(MISTAKES_IN_LOGS);
  }

  private boolean take(Case each) {
    if (each.origin() != Origin.GENERATED) {
      return takeFromALog(each);
    }
    // The rule for a window's updates catches most of these, so few test the rule for a key's
    // order.
    boolean reorders = each.kind().endsWith(".reorder");
    return each.mutant() == null
        || reorders
        || taken.merge(each.kind(), 1, Integer::sum) <= MUTANTS_OF_A_KIND;
  }

  /** Of the later jobs, only one that is the first to have one of the mistakes. */
  private boolean takeFromALog(Case each) {
    if (each.mutant() != null) {
      return MISTAKES_IN_LOGS.stream()
          .anyMatch(name -> each.kind().endsWith(name) && taken.merge(name, 1, Integer::sum) == 1);
    }
    return each.job().seed() <= JOBS_WITH_LOGS
        || Case.of(each.job().seed()).stream()
            .filter(other -> other.origin() == each.origin())
            .anyMatch(
                other ->
                    MISTAKES_IN_LOGS.stream()
                        .anyMatch(name -> other.kind().endsWith(name) && !taken.containsKey(name)));
  }
}
