package dev.tidemark.coordinator.state;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The counts of a run's saved verdicts, kept as they are saved. Every number only rises, but for
 * the alarms when an operator distrusts a machine.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Tally {

  private static final String OTHER_REASONS = "";

  /** Some trials, and the first few of their seeds. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Group {
    int trials;
    List<Long> seeds = new ArrayList<>();

    void add(long seed, Settings settings) {
      trials++;
      if (seeds.size() < settings.examples()) {
        seeds.add(seed);
      }
    }
  }

  int passed;
  int failed;
  int inconclusive;

  /** Trials that did not run to their end, whether they failed first or not. */
  int unfinished;

  /** By every kind that a trial shows. */
  Map<FindingKind, Group> findings = new TreeMap<>();

  /** By a trial's most telling kind. */
  Map<FindingKind, Group> failures = new LinkedHashMap<>();

  Map<String, Group> reasons = new LinkedHashMap<>();
  Group alarms = new Group();
  Group failedReruns = new Group();

  /** By index into {@link Book#cells}. */
  int[] coverage = new int[0];

  void add(Saved saved, Settings settings) {
    Verdict verdict = saved.verdict();
    switch (verdict.outcome()) {
      case PASS -> passed++;
      case FAIL -> addFailure(verdict, settings);
      case INCONCLUSIVE -> addInconclusive(verdict, settings);
    }
    if (!verdict.ending().ranToEnd()) {
      unfinished++;
    }
    BitSet cells = saved.coverage();
    if (cells.length() > coverage.length) {
      coverage = Arrays.copyOf(coverage, cells.length());
    }
    for (int cell = cells.nextSetBit(0); cell >= 0; cell = cells.nextSetBit(cell + 1)) {
      coverage[cell]++;
    }
  }

  private void addFailure(Verdict verdict, Settings settings) {
    failed++;
    List<FindingKind> kinds = verdict.findings().stream().map(Finding::kind).distinct().toList();
    kinds.forEach(
        kind -> findings.computeIfAbsent(kind, k -> new Group()).add(verdict.seed(), settings));
    if (!kinds.isEmpty()) {
      failures.computeIfAbsent(kinds.get(0), k -> new Group()).add(verdict.seed(), settings);
    }
  }

  private void addInconclusive(Verdict verdict, Settings settings) {
    inconclusive++;
    String line = String.valueOf(verdict.reason()).lines().findFirst().orElse("");
    String shape = line.replaceAll("\\d[\\d,.]*", "#");
    // This may split a surrogate pair. Nobody sees the key, and every release must cut it alike.
    shape = shape.substring(0, Math.min(shape.length(), settings.reasonCharacters()));
    String group =
        reasons.size() < settings.reasons() || reasons.containsKey(shape) ? shape : OTHER_REASONS;
    reasons.computeIfAbsent(group, g -> new Group()).add(verdict.seed(), settings);
  }

  /** Whether this seed was the first to show one of its kinds of finding. */
  boolean firstOfItsKind(long seed) {
    return findings.values().stream().anyMatch(group -> group.seeds.get(0) == seed);
  }

  int saved() {
    return passed + failed + inconclusive;
  }
}
