package dev.tidemark.flink.kafka;

import dev.tidemark.flink.bind.JobNames;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The brokers on which each version of a job has an input or output. A trial has one log for each,
 * so it cannot show what becomes of offsets and rows when an upgrade moves it to another cluster.
 */
final class TopicMoves {
  static final String SETTING = "bootstrap.servers";

  private final Map<String, Map<JobNames, List<String>>> brokers = new TreeMap<>();

  void add(String inputOrOutput, JobNames version, TopicUses.Place place) {
    brokers
        .computeIfAbsent(inputOrOutput, first -> new LinkedHashMap<>())
        .computeIfAbsent(version, first -> new ArrayList<>())
        .addAll(place.brokers());
  }

  void report(Hazards hazards) {
    brokers.forEach(
        (name, byVersion) -> {
          for (List<String> one : byVersion.values()) {
            if (byVersion.values().stream()
                .anyMatch(other -> !other.equals(one) && Collections.disjoint(one, other))) {
              hazards.notModelled(
                  Assumption.SETTINGS,
                  SETTING,
                  "Two versions of the job have %s on different brokers. Saved offsets and transactions mean nothing on another cluster, so assume this only if both addresses lead to one."
                      .formatted(name));
            }
          }
        });
  }
}
