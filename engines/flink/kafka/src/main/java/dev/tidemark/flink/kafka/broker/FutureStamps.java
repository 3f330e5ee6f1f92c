package dev.tidemark.flink.kafka.broker;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.spec.Assumption;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the topics for which a job needs more than a stock broker of Kafka 4 allows: most of their
 * records are stamped over an hour ahead. Kafka 3 takes them, so no trial can decide. A few such
 * records stem from the input's wrong clocks, or from the end of the trial's time.
 */
public final class FutureStamps {
  private static final long MOST_AHEAD_MILLIS = 3_600_000;

  private static final String SETTING = "message.timestamp.after.max.ms";

  private final long spanMillis;

  /** By topic, how many more records were too far ahead than were not. */
  private final Map<String, long[]> surplus = new HashMap<>();

  public FutureStamps(long spanMillis) {
    this.spanMillis = spanMillis;
  }

  public void add(OutgoingRecord record, TaskHost sender) {
    if (sender.nowMillis() < spanMillis) {
      // The first clock is never ahead of the second, and is cheaper to read.
      boolean ahead =
          record.timestamp() > sender.epochNowMillis() + MOST_AHEAD_MILLIS
              && record.timestamp() > sender.producersNowMillis() + MOST_AHEAD_MILLIS;
      surplus.computeIfAbsent(record.topic(), first -> new long[1])[0] += ahead ? 1 : -1;
    }
  }

  public void report(Hazards hazards) {
    new TreeMap<>(surplus)
        .forEach(
            (topic, count) -> {
              if (count[0] > 0) {
                hazards.notModelled(
                    Assumption.SETTINGS,
                    SETTING,
                    "Most records of the topic \"%s\" are stamped over an hour ahead, which Kafka 4 refuses unless its %s is raised. Send them with no timestamp."
                        .formatted(topic, SETTING));
              }
            });
  }
}
