package dev.tidemark.simulation.traffic;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What the slots of one playback have spent on new runners, beside their trials. */
public final class Starts {
  long runners;
  double lostMillis;
  double trialMillis;

  private final Map<String, Integer> runnersByCause = new TreeMap<>();

  /**
   * @param again whether the slot has had a runner for this run before
   */
  void began(Job.Kind kind, boolean again) {
    runners++;
    runnersByCause.merge(kind + (again ? " again" : ""), 1, Integer::sum);
  }

  double lostShare() {
    return lostMillis / (lostMillis + trialMillis);
  }

  String causes(int slots) {
    return runnersByCause.entrySet().stream()
        .map(each -> "%s %.1f".formatted(each.getKey(), (double) each.getValue() / slots))
        .collect(Collectors.joining(", "));
  }
}
