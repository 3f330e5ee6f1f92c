package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Store;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the run that stands for a pipeline in the list of all pipelines. */
record NewestCommit(Store rows, Queries queries, String pipeline) {
  private static final List<RunStatus.Result> WORST_FIRST =
      List.of(
          RunStatus.Result.FAIL,
          RunStatus.Result.INCONCLUSIVE,
          RunStatus.Result.RUNNING,
          RunStatus.Result.PASS);

  /**
   * The worst of the last runs of its sizes. Running an old commit again, at any size, does not
   * make it the newest. Empty if all have expired.
   */
  Optional<RunPage.Summary> worstRun() {
    List<RunPage.Summary> found = new ArrayList<>();
    rows.scanBack(
        Key.runsOf(pipeline),
        Key.then(Key.runsOf(pipeline), Long.MAX_VALUE - 1),
        (key, value) -> {
          Run run = Run.load(rows, Key.lastNumber(key));
          List<List<Run>> sizes = run == null ? List.of() : runsBySize(run.plan);
          if (sizes.stream().allMatch(runs -> runs.get(0).plan.number() >= Key.lastNumber(key))) {
            worstOf(
                    sizes.stream()
                        .map(runs -> runs.get(runs.size() - 1).plan.id())
                        .flatMap(last -> queries.runsFrom(pipeline, last, 1).runs().stream()))
                .ifPresent(found::add);
          }
          return found.isEmpty();
        });
    return found.stream().findFirst();
  }

  private static Optional<RunPage.Summary> worstOf(Stream<RunPage.Summary> runs) {
    return runs.min(Comparator.comparingInt(run -> WORST_FIRST.indexOf(run.outcome())));
  }

  private List<List<Run>> runsBySize(Plan plan) {
    return Revisions.of(rows, pipeline).sizesOf(plan).stream()
        .flatMap(
            label ->
                Labels.book(rows, plan.pipeline(), label)
                    .map(book -> Sharing.runsOf(rows, book, label))
                    .stream())
        .filter(runs -> !runs.isEmpty())
        .toList();
  }
}
