package dev.tidemark.generator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.generator.shapes.Habit;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** For each shape and each contract, the first job that fits, and its twin that drops rows. */
class GeneratedShapesIT {
  private static final int JOBS = 400;

  @TempDir Path folder;

  @Test
  void heldRowsAreNotLateAfterTheWaitForTimers() throws Exception {
    List<Case> cases =
        Case.inOtherShapes(83).stream()
            .filter(each -> each.kind().matches("compare-combines(-unchained)?"))
            .toList();

    assertThat(cases).hasSize(2).allMatch(each -> each.job().summary().contains("as-of"));
    assertThat(
            Sweep.run(
                List.of(cases), new Folder(folder, Path.of("target/lib")), 1, System.out::println))
        .allMatch(Result::isRight);
  }

  @Test
  void updatesMayBeCombinedInAnOutputThatIsNoUpsert() throws Exception {
    List<Case> cases =
        Case.inOtherShapes(107).stream()
            .filter(each -> each.kind().equals("stages-combines"))
            .toList();

    assertThat(cases).hasSize(1).noneMatch(each -> each.job().sink().upserts());
    assertThat(
            Sweep.run(
                List.of(cases), new Folder(folder, Path.of("target/lib")), 1, System.out::println))
        .allMatch(Result::isRight);
  }

  @Test
  void noShapeChangesAVerdict() throws Exception {
    Set<String> taken = new HashSet<>();
    List<List<Case>> jobs =
        LongStream.rangeClosed(1, JOBS)
            .mapToObj(
                seed ->
                    Case.inOtherShapes(seed).stream()
                        .filter(each -> each.mutant() == null || each.kind().endsWith(".drop"))
                        .filter(each -> taken.add(each.kind()))
                        .toList())
            .filter(cases -> !cases.isEmpty())
            .toList();

    List<Result> results =
        Sweep.run(jobs, new Folder(folder, Path.of("target/lib")), 2, System.out::println);

    assertThat(results).filteredOn(result -> !result.isRight()).isEmpty();
    assertThat(
            results.stream()
                .filter(result -> result.kind() == Result.Kind.CAUGHT)
                .map(result -> result.subject().shape())
                .distinct())
        .hasSize(2 * Habit.values().length);
  }
}
