package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.FormerTerms;
import dev.tidemark.spec.Spec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.flink.runtime.jobgraph.OperatorID;

/**
 * Finds the state that an upgrade leaves behind. Flink raises no error for that, and where the
 * contract changes too, no row can show it. State that has moved looks just like state that is no
 * longer needed, so the spec must name each.
 */
public final class AbandonedState {
  private final boolean rowsAreUnjudged;
  private final Set<String> skippedOperators = new TreeSet<>();

  /** By operator, the keyed states that the previous release has opened, and a later one. */
  private final Map<OperatorID, Set<String>> before = new TreeMap<>();

  private final Map<OperatorID, Set<String>> after = new HashMap<>();
  private int restoredBy;

  public AbandonedState(Spec spec) {
    rowsAreUnjudged = FormerTerms.isShared(spec);
  }

  void opened(int consumer, OperatorID operator, String state) {
    (consumer == 0 ? before : after).computeIfAbsent(operator, first -> new TreeSet<>()).add(state);
  }

  /** A version has been restored, without the state of the operators that have these names. */
  public void restored(int consumer, List<String> skipped) {
    restoredBy = Math.max(restoredBy, consumer);
    skippedOperators.addAll(skipped);
  }

  /**
   * @param versions each one's operators, with their names and uids. The previous release is first.
   */
  public void report(List<Map<OperatorID, String>> versions, Hazards hazards) {
    if (!rowsAreUnjudged || restoredBy == 0) {
      return;
    }
    for (String operator : skippedOperators) {
      hazards.notModelled(
          Assumption.UNNEEDED_STATE,
          uidOrName(operator),
          "The restore skips the state of %s.".formatted(operator));
    }
    Map<OperatorID, String> kept = versions.get(restoredBy);
    before.forEach(
        (operator, states) -> {
          for (String state : states) {
            if (kept.containsKey(operator)
                && !after.getOrDefault(operator, Set.of()).contains(state)) {
              hazards.notModelled(
                  Assumption.UNNEEDED_STATE,
                  state,
                  "%s no longer uses its state \"%s\".".formatted(kept.get(operator), state));
            }
          }
        });
  }

  private static String uidOrName(String operator) {
    return operator.replaceFirst("(?s)^\".*\" \\(uid \"(.*)\"\\)$|^\"(.*)\" \\(no uid\\)$", "$1$2");
  }
}
