package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.FormerTerms;
import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.RestoreCells;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.flink.runtime.jobgraph.OperatorID;

/**
 * Finds state that an upgrade leaves behind while its like starts empty. Flink raises no error for
 * that, and where the contract changes too, no row can show it. State that is only dropped, or only
 * added, belongs to a part of the job that has gone or is new.
 */
public final class RenamedState {
  private final boolean rowsAreUnjudged;
  private final Set<String> dropped = new HashSet<>();

  /** By operator, its keyed states, and whether each was opened before the first record. */
  private final Map<OperatorID, Map<String, Boolean>> before = new TreeMap<>();

  private final Map<OperatorID, Map<String, Boolean>> after = new HashMap<>();

  public RenamedState(Spec spec) {
    rowsAreUnjudged = FormerTerms.isShared(spec);
  }

  void opened(int consumer, OperatorID operator, String state, boolean atOnce) {
    (consumer == 0 ? before : after)
        .computeIfAbsent(operator, first -> new TreeMap<>())
        .putIfAbsent(state, atOnce);
  }

  /** A restore has skipped the state of the operators with these names. */
  public void dropped(List<String> operators) {
    dropped.addAll(operators);
  }

  /**
   * @param versions each one's operators, with their names and uids. The previous release is first.
   */
  public void report(List<Map<OperatorID, String>> versions, Hazards hazards) {
    if (rowsAreUnjudged) {
      versions.stream().skip(1).forEach(next -> report(versions.get(0), next, hazards));
    }
  }

  private void report(Map<OperatorID, String> old, Map<OperatorID, String> next, Hazards hazards) {
    before.keySet().forEach(operator -> reportWithin(operator, old, hazards));
    for (var gone : old.entrySet()) {
      for (var fresh : next.entrySet()) {
        if (dropped.contains(gone.getValue())
            && !old.containsKey(fresh.getKey())
            && areAlike(gone, fresh)) {
          report("the state of " + gone.getValue(), fresh.getValue(), hazards);
        }
      }
    }
  }

  private static void report(String lost, String empty, Hazards hazards) {
    hazards.untested(
        GapKind.LOST_STATE.of(
            RestoreCells.LOSS_OF + lost + ", while " + empty + " starts empty",
            "keep its old name"));
  }

  private boolean areAlike(Map.Entry<OperatorID, String> old, Map.Entry<OperatorID, String> next) {
    return withoutUid(old.getValue()).equals(withoutUid(next.getValue()))
        || !Collections.disjoint(
            before.getOrDefault(old.getKey(), Map.of()).keySet(),
            after.getOrDefault(next.getKey(), Map.of()).keySet());
  }

  private static String withoutUid(String name) {
    return name.replaceFirst("\" \\((no uid|uid \".*\")\\)$", "");
  }

  /** A state that is opened only when a record needs it may just not have been needed again. */
  private void reportWithin(OperatorID operator, Map<OperatorID, String> old, Hazards hazards) {
    Map<String, Boolean> then = before.getOrDefault(operator, Map.of());
    Map<String, Boolean> now = after.getOrDefault(operator, Map.of());
    for (var gone : then.entrySet()) {
      for (var fresh : now.entrySet()) {
        if (!now.containsKey(gone.getKey())
            && !then.containsKey(fresh.getKey())
            && (gone.getValue() || !fresh.getValue())) {
          report(
              "the state \"%s\" of %s".formatted(gone.getKey(), old.get(operator)),
              '"' + fresh.getKey() + '"',
              hazards);
        }
      }
    }
  }
}
