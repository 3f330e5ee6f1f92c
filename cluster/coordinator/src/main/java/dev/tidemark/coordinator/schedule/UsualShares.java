package dev.tidemark.coordinator.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The part of the fleet that each team would have had lately, if it had had work all the time. */
final class UsualShares {
  private static final double MEMORY_MILLIS = 1_800_000;

  private static final class Mean {
    int weight;
    double spanMillis;
    double share = 1;
  }

  private final Map<String, Mean> byTeam = new HashMap<>();

  void observe(Collection<TeamLine> lines, long elapsedMillis) {
    Map<String, Integer> busy = new HashMap<>();
    for (TeamLine line : lines) {
      byTeam.computeIfAbsent(line.team, team -> new Mean()).weight = line.weight;
      busy.put(line.team, line.isHungry() ? line.weight : 0);
    }
    int busyWeight = busy.values().stream().mapToInt(weight -> weight).sum();
    byTeam.forEach(
        (team, mean) -> {
          double share =
              (double) mean.weight / (mean.weight + busyWeight - busy.getOrDefault(team, 0));
          mean.spanMillis = Math.min(MEMORY_MILLIS, mean.spanMillis + elapsedMillis);
          mean.share += (share - mean.share) * elapsedMillis / mean.spanMillis;
        });
  }

  double of(String team) {
    return byTeam.getOrDefault(team, new Mean()).share;
  }
}
