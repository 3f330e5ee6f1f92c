package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Provenance;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the runs that stand for a pipeline's commits in the list of all pipelines. */
record MainBranch(Rows rows, Queries queries, String pipeline) {
  static final int MOST_RED_COMMITS = 50;

  private static final List<RunStatus.Result> WORST_FIRST =
      List.of(
          RunStatus.Result.FAIL,
          RunStatus.Result.INCONCLUSIVE,
          RunStatus.Result.RUNNING,
          RunStatus.Result.PASS);

  /**
   * The newest commit, and those before it back to a green one, each by its worst run. Running an
   * old commit again, at any size, does not make it the newest. Empty if all have expired.
   */
  List<RunPage.Summary> sinceGreen() {
    Repeats repeats = new Repeats(rows, pipeline);
    List<RunPage.Summary> named = sinceGreen(run -> !isNameless(run) && !repeats.includes(run));
    return named.isEmpty() ? sinceGreen(run -> true) : named;
  }

  /** As in a bisection. Nothing says that it is the main branch's newest. */
  private boolean isNameless(Plan run) {
    Provenance whose = Provenances.of(rows, run);
    Book book = Book.of(rows, run.commit());
    return (whose == null || whose.branch() == null)
        && run.label().startsWith(CommitName.digestOf(book.content(), book.harness()));
  }

  private List<RunPage.Summary> sinceGreen(Predicate<Plan> isACommit) {
    List<RunPage.Summary> found = new ArrayList<>();
    rows.scanBack(
        Key.runsOf(pipeline),
        Key.then(Key.runsOf(pipeline), Long.MAX_VALUE - 1),
        (key, value) -> {
          long number = Key.lastNumber(key);
          Run run = Provenances.isAside(rows, pipeline, number) ? null : Run.load(rows, number);
          List<List<Run>> sizes =
              run == null || !isACommit.test(run.plan) ? List.of() : runsBySize(run.plan);
          if (sizes.stream().allMatch(runs -> runs.get(0).plan.number() >= number)) {
            worstOf(sizes.stream().flatMap(this::standingFor)).ifPresent(found::add);
          }
          return found.size() <= MOST_RED_COMMITS && found.stream().noneMatch(MainBranch::isGreen);
        });
    return found;
  }

  private static boolean isGreen(RunPage.Summary run) {
    return run.outcome() == RunStatus.Result.PASS;
  }

  /**
   * The first failed one of {@link #sinceGreen}. Empty if none has failed, or if it lies too far
   * back.
   */
  static Optional<RunPage.Summary> turnedRed(List<RunPage.Summary> sinceGreen) {
    return sinceGreen.stream()
        .filter(run -> run.outcome() == RunStatus.Result.FAIL)
        .filter(any -> sinceGreen.size() <= MOST_RED_COMMITS)
        .reduce((newer, older) -> older);
  }

  /** The worst run of a label's revision, at any size and on any branch. */
  Optional<RunPage.Summary> worstRunOf(String label) {
    Revisions revisions = Revisions.of(rows, pipeline);
    return worstOf(
        Stream.concat(Stream.of(label), revisions.labelsOf(revisions.revisionOf(label)).stream())
            .distinct()
            .flatMap(each -> standingFor(runsOf(each))));
  }

  /** The last run. While that goes on, an earlier one that has failed still stands. */
  private Stream<RunPage.Summary> standingFor(List<Run> runs) {
    List<RunPage.Summary> standing = new ArrayList<>();
    for (int i = runs.size() - 1; i >= 0; i--) {
      boolean last = i == runs.size() - 1;
      queries.runsFrom(pipeline, runs.get(i).plan.id(), 1).runs().stream()
          .filter(run -> last || run.outcome() == RunStatus.Result.FAIL)
          .forEach(standing::add);
      if (!runs.get(i).running()) {
        break;
      }
    }
    return standing.stream();
  }

  private static Optional<RunPage.Summary> worstOf(Stream<RunPage.Summary> runs) {
    return runs.min(Comparator.comparingInt(run -> WORST_FIRST.indexOf(run.outcome())));
  }

  private List<Run> runsOf(String label) {
    return Labels.book(rows, pipeline, label)
        .map(book -> Sharing.runsOf(rows, book, label))
        .orElse(List.of());
  }

  private List<List<Run>> runsBySize(Plan plan) {
    return Revisions.of(rows, pipeline).sizesOf(plan).stream()
        .map(
            label ->
                runsOf(label).stream()
                    .filter(run -> !Provenances.isAside(rows, pipeline, run.plan.number()))
                    .toList())
        .filter(runs -> !runs.isEmpty())
        .toList();
  }
}
