package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.message.TrialId;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What the slots of one playback have spent on new runners, beside their trials. */
public final class Starts {
  long runners;
  double lostMillis;
  private double trialMillis;
  private double repeatedMillis;
  private final Set<TrialId> begun = new HashSet<>();

  private final Map<String, Integer> runnersByCause = new TreeMap<>();

  /**
   * @param again whether the slot has had a runner for this run before
   */
  void began(Job.Kind kind, boolean clean, boolean again) {
    runners++;
    runnersByCause.merge(kind + (clean ? " clean" : again ? " again" : ""), 1, Integer::sum);
  }

  /** A copy counts in full, though it may be cancelled. */
  void ran(TrialId trial, double millis) {
    trialMillis += millis;
    repeatedMillis += begun.add(trial) ? 0 : millis;
  }

  double repeatedShare() {
    return repeatedMillis / (lostMillis + trialMillis);
  }

  double lostShare() {
    return lostMillis / (lostMillis + trialMillis);
  }

  String causes(int slots) {
    return runnersByCause.entrySet().stream()
        .map(each -> "%s %.2f".formatted(each.getKey(), (double) each.getValue() / slots))
        .collect(Collectors.joining(", "));
  }
}
