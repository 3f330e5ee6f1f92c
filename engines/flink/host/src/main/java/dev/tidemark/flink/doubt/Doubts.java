package dev.tidemark.flink.doubt;

import dev.tidemark.flink.retrace.Retracing;
import dev.tidemark.sim.spi.LineageGap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.apache.flink.metrics.Counter;
import org.jspecify.annotations.Nullable;

/**
 * One trial's reasons to distrust its lineage, and the evidence for its {@link TimeDoubt}s.
 *
 * <p>The host takes a row for the record in hand, and cannot see a function keep that record in a
 * field and emit an earlier one. But such a function must in the end emit what it still holds. So
 * it shows both a record with no row and a row too many, where a filter shows only the first and a
 * function that repeats rows only the second. The evidence is kept over all restarts.
 */
public final class Doubts {
  /** Enough that one of them reaches any operator after the window. */
  private static final int SAMPLED_RESULTS = 64;

  private final Map<TracedOperator, List<Tally>> talliesByOperator = new LinkedHashMap<>();
  private final Map<Long, Integer> keysByResult = new HashMap<>();
  private final Map<TracedOperator, Boolean> keepsWindowsKey = new HashMap<>();
  private final Set<String> endedInputs = new HashSet<>();

  /** False if the trial's judge reads no lineage. */
  private final boolean lineageCounts;

  private final Set<TracedOperator> beforeStage = new HashSet<>();
  private final Set<TracedOperator> stateful = new HashSet<>();
  private final Set<TracedOperator> flushing = new HashSet<>();

  /** The first thing that each operator did which left a row's lineage unknown. */
  private final Map<TracedOperator, String> firstByOperator = new LinkedHashMap<>();

  private final Partials partials = new Partials();
  private final Sums sums = new Sums();
  private final Retracing retracing = new Retracing();
  private boolean rowsHeld;
  private @Nullable Set<Long> firings;

  public Doubts(boolean lineageCounts) {
    this.lineageCounts = lineageCounts;
  }

  public Partials partials() {
    return partials;
  }

  public Sums sums() {
    return sums;
  }

  public Retracing retracing() {
    return retracing;
  }

  /** A source has read all that these inputs will ever hold. */
  public void ended(List<String> inputs) {
    endedInputs.addAll(inputs);
  }

  boolean hasEnded(String input) {
    return endedInputs.contains(input);
  }

  /** Begins the tally of one task's instance of an operator. */
  public Tally tally(TracedOperator operator, Counter records) {
    Tally tally = new Tally(records);
    talliesByOperator.computeIfAbsent(operator, unused -> new ArrayList<>()).add(tally);
    return tally;
  }

  /** Says that the contract's window or join takes this operator's rows for source events. */
  public void liesBeforeStage(TracedOperator operator) {
    beforeStage.add(operator);
  }

  /** Says that an operator has keyed state, and stands for no stage of the contract. */
  public void keepsState(TracedOperator operator) {
    stateful.add(operator);
  }

  /** As {@link dev.tidemark.sim.spi.Sightings#mayAddUp}. */
  public Set<String> mayAddUp() {
    return stateful.stream()
        .filter(beforeStage::contains)
        .filter(
            operator ->
                talliesByOperator.getOrDefault(operator, List.of()).stream()
                    .anyMatch(tally -> tally.skipped(Tally.MAIN)))
        .map(TracedOperator::id)
        .collect(Collectors.toSet());
  }

  /** Says that an operator has emitted a row with no record in hand. */
  public void flushes(TracedOperator operator) {
    flushing.add(operator);
  }

  /** As {@link dev.tidemark.sim.spi.Sightings#mayFlushSums}. */
  public Set<String> mayFlushSums() {
    return flushing.stream()
        .map(TracedOperator::id)
        .filter(mayAddUp()::contains)
        .collect(Collectors.toSet());
  }

  /** Notes what an operator did that leaves a row's lineage unknown. */
  public void add(TracedOperator operator, String what) {
    firstByOperator.putIfAbsent(operator, what);
  }

  /** The same for the sinks of a stage. */
  public void addForSinks(String stage, String what) {
    add(TracedOperator.sinksOf(stage), what);
  }

  /** Notes that a sink may have kept rows over a checkpoint barrier. */
  public void rowsHeld(String task) {
    rowsHeld = true;
    addForSinks(task, "has a sink that holds rows over a checkpoint barrier");
  }

  public LongPredicate keepFirings() {
    Set<Long> kept = new HashSet<>();
    firings = kept;
    return kept::contains;
  }

  public void windowFired(long lineage, @Nullable Object key) {
    if (firings != null) {
      firings.add(lineage);
    }
    if (keysByResult.size() < SAMPLED_RESULTS && key != null) {
      keysByResult.put(lineage, key.hashCode());
    }
  }

  /** A keyed function takes a record, which may be a sampled result. */
  public void keyed(TracedOperator operator, long lineage, Object key) {
    Integer hash = keysByResult.get(lineage);
    if (hash != null) {
      keepsWindowsKey.merge(operator, hash == key.hashCode(), Boolean::logicalAnd);
    }
  }

  /**
   * A row is taken for the first of several held records with one timestamp. Under the window's own
   * key those are firings of one window, and must keep their order. Others may have been sorted.
   */
  public void tie(TracedOperator operator) {
    if (!keepsWindowsKey.getOrDefault(operator, false)) {
      add(operator, "emitted a new object for one of several held records");
    }
  }

  /** The gap that costs most: one before the contract's stages, or else the first. */
  public @Nullable LineageGap find(boolean ranToEnd) {
    Map<TracedOperator, String> doubted = new LinkedHashMap<>(firstByOperator);
    talliesByOperator.forEach(
        (operator, tallies) ->
            shownBy(tallies, ranToEnd).ifPresent(what -> doubted.putIfAbsent(operator, what)));
    for (TracedOperator operator : talliesByOperator.keySet()) {
      retracing
          .of(operator.id())
          .ifPresent(
              taken -> doubted.compute(operator, (same, seen) -> taken.doubt().orElse(null)));
    }
    if (doubted.isEmpty() || !lineageCounts) {
      return null;
    }
    List<TracedOperator> early = doubted.keySet().stream().filter(beforeStage::contains).toList();
    TracedOperator operator = early.isEmpty() ? doubted.keySet().iterator().next() : early.get(0);
    return new LineageGap(
        "Lineage cannot be followed through operator \"%s\": it %s."
            .formatted(operator.name(), doubted.get(operator)),
        early.stream().map(TracedOperator::id).collect(Collectors.toSet()),
        rowsHeld);
  }

  /** Before the end, a function that has kept a record out of sight may yet give itself away. */
  private static Optional<String> shownBy(List<Tally> tallies, boolean ranToEnd) {
    if (tallies.stream()
        .flatMap(Tally::outputsWithSurplus)
        .anyMatch(output -> tallies.stream().anyMatch(tally -> tally.skipped(output)))) {
      return Optional.of("emitted no row for one record, and several for another");
    }
    if (!ranToEnd
        && tallies.stream().anyMatch(Tally::mayHide)
        && tallies.stream().anyMatch(Tally::emitted)) {
      return Optional.of("may have been holding a record when the trial stopped");
    }
    return Optional.empty();
  }
}
