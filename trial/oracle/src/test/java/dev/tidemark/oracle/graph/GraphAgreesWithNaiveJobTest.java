package dev.tidemark.oracle.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.oracle.graph.NaiveStage.Item;
import dev.tidemark.oracle.graph.NaiveWindow.Mistake;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Symptom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.statistics.Statistics;

@PropertyDefaults(tries = 600, shrinking = ShrinkingMode.OFF)
class GraphAgreesWithNaiveJobTest {
  private static final String MOVED_UPDATE = "An update went to another";
  private static final String FILTERED_UPDATE = "A filter dropped an update";

  enum Doctor {
    DROP(item -> List.of()),
    REPEAT(item -> List.of(item, item)),
    CHANGE(item -> List.of(item.withX(item.x() + 1_000_000)));

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<Item, List<Item>> treat;

    Doctor(Function<Item, List<Item>> treat) {
      this.treat = treat;
    }
  }

  private static RandomGraph graph(long seed) {
    return new RandomGraph(seed, "exactly-once");
  }

  /** No function can mend a graph that keeps an update from the total which it replaces. */
  @Property(tries = 3_000, seed = "1")
  void aRightJobDrawsNoFindingAndIsHardlyEverInDoubt(@ForAll long seed) {
    RandomGraph graph = graph(seed);
    NaiveJob job = new NaiveJob(graph, seed);

    List<String> found = new ArrayList<>(job.run().stream().map(Finding::message).toList());
    boolean countsTwice =
        graph.stages.stream().anyMatch(stage -> stage instanceof NaiveWindow it && it.countsTwice);
    Statistics.label("right")
        .collect(found.isEmpty())
        .coverage(share -> share.check(true).percentage(right -> right > 80));

    if (found.removeIf(message -> message.startsWith(MOVED_UPDATE)) != countsTwice) {
      assertThat(countsTwice && job.doubt != null)
          .as("counts twice: %s%n%s", countsTwice, graph.yaml)
          .isTrue();
    }
    found.removeIf(message -> job.filteredAnUpdate && message.startsWith(FILTERED_UPDATE));
    assertThat(found).as(graph.yaml).isEmpty();
    Statistics.collect(job.doubt == null);
    Statistics.coverage(share -> share.check(true).percentage(passed -> passed > 97));
  }

  @Property(seed = "2")
  void aDoctoredOperatorIsCaughtAndNamed(@ForAll long seed, @ForAll Doctor doctor) {
    List<NaiveStage> operators =
        graph(seed).stages.stream().filter(stage -> stage.function() == null).toList();
    Assume.that(!operators.isEmpty());
    NaiveStage stage = operators.get(new Random(seed).nextInt(operators.size()));
    Assume.that(
        doctor == Doctor.CHANGE
            ? stage.computesX()
            : doctor == Doctor.REPEAT || stage.owesEveryItem());

    List<Finding> found = doctored(graph(seed), seed, stage.name, doctor);

    assertThat(found)
        .as("%s%s %s", graph(seed).yaml, doctor, found)
        .first()
        .extracting(Finding::stage)
        .isEqualTo(stage.name);
  }

  @Property(seed = "3")
  void aDoctoredOutputIsCaughtAtEachStream(@ForAll long seed, @ForAll Doctor doctor) {
    List<String> streams = graph(seed).written;
    String output = RandomGraph.outputOf(streams.get(new Random(seed).nextInt(streams.size())));

    assertThat(doctored(graph(seed), seed, output, doctor))
        .as(graph(seed).yaml)
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.output()).isEqualTo(output);
              assertThat(finding.kind())
                  .isIn(
                      switch (doctor) {
                        case DROP -> List.of(FindingKind.LOST, FindingKind.LATE_MISROUTED);
                        case REPEAT -> List.of(FindingKind.DUPLICATE);
                        case CHANGE -> List.of(FindingKind.WRONG_TOTAL);
                      });
            });
  }

  @Property(tries = 200, seed = "4")
  void whenAnOutputIsAtLeastOnce_aRowMayRepeat(@ForAll long seed) {
    RandomGraph graph = new RandomGraph(seed, "at-least-once");

    assertThat(doctored(graph, seed, RandomGraph.outputOf(graph.written.get(0)), Doctor.REPEAT))
        .isEmpty();
  }

  @Property(tries = 2_000, seed = "5", maxDiscardRatio = 20)
  void aWindowThatBreaksItsRuleIsNamed(@ForAll long seed, @ForAll Mistake mistake) {
    RandomGraph graph = graph(seed);
    NaiveWindow window =
        graph.stages.stream()
            .filter(NaiveWindow.class::isInstance)
            .map(NaiveWindow.class::cast)
            .reduce((a, b) -> b)
            .orElse(null);
    Assume.that(window != null && mistake != Mistake.NONE);
    Objects.requireNonNull(window).mistake = mistake;
    NaiveJob job = new NaiveJob(graph, seed);

    List<Finding> found = butForTheGraphsOwn(job.run());

    Assume.that(window.erred && job.doubt == null);
    Statistics.collect(mistake);
    assertThat(found).as(graph.yaml).first().extracting(Finding::stage).isEqualTo(window.name);
    if (mistake == Mistake.ADDS_UPDATES) {
      assertThat(found.get(0).symptom())
          .as("%s%s", graph.yaml, found)
          .isEqualTo(Symptom.UPDATE_COUNTED_TWICE);
    }
  }

  /**
   * The budget follows the heap, so a finding that showed it would not replay on another machine.
   */
  @Property(tries = 200, seed = "6")
  void findingsAreTheSameWordForWordUnderAnyBudget(@ForAll long seed, @ForAll Doctor doctor) {
    Set<List<Finding>> found = new HashSet<>();
    for (int budget : new int[] {0, 400, Spill.DEFAULT_BUDGET_TOTALS}) {
      Random random = new Random(seed);
      NaiveJob job = new NaiveJob(graph(seed), seed, budget);
      job.doctor =
          (where, item) -> random.nextInt(50) == 0 ? doctor.treat.apply(item) : List.of(item);
      found.add(job.run());
    }

    assertThat(found).hasSize(1);
  }

  /** A mistake that the graph itself has must not stand in for the planted one. */
  private static List<Finding> butForTheGraphsOwn(List<Finding> found) {
    return found.stream()
        .filter(each -> !each.message().startsWith(MOVED_UPDATE))
        .filter(each -> !each.message().startsWith(FILTERED_UPDATE))
        .toList();
  }

  /** Treats one item that a stage or an output makes, which a first run has counted. */
  private static List<Finding> doctored(RandomGraph graph, long seed, String place, Doctor doctor) {
    AtomicInteger made = new AtomicInteger();
    NaiveJob counting = new NaiveJob(graph(seed), seed);
    counting.doctor =
        (where, item) -> {
          made.addAndGet(where.equals(place) ? 1 : 0);
          return List.of(item);
        };
    counting.run();
    Assume.that(made.get() > 0);
    made.set(new Random(seed).nextInt(made.get()));
    NaiveJob job = new NaiveJob(graph, seed);
    boolean losesARow =
        doctor == Doctor.DROP
            && graph.written.stream().map(RandomGraph::outputOf).anyMatch(place::equals);
    // A total is lost only if its updates are too.
    Set<Object> lost = new HashSet<>();
    job.doctor =
        (where, item) -> {
          if (!where.equals(place)) {
            return List.of(item);
          }
          if (made.getAndDecrement() != 0) {
            return Collections.disjoint(lost, item.replaces()) ? List.of(item) : List.of();
          }
          if (losesARow && item.window() != null) {
            lost.add(item.window());
          }
          return doctor.treat.apply(item);
        };
    List<Finding> found = butForTheGraphsOwn(job.run());
    Assume.that(job.doubt == null || !found.isEmpty());
    return found;
  }
}
