package dev.tidemark.flink.kafka.source;

import dev.tidemark.sim.spi.StartingTime;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Moves a starting time on with the clock. A job's main method runs once in a trial, but in
 * production it runs again for each new coordinator, and reads a later time.
 */
final class StartingTimes {
  private final Map<String, Long> lookBackMillisByTopic = new HashMap<>();
  private final Map<Integer, Long> submittedAtByCoordinator = new HashMap<>();

  /** The times that a chooser asks for, in a topic that has records and no committed offsets. */
  static List<StartingTime> askedBy(OffsetChooser chooser, String topic) {
    List<StartingTime> asked = new ArrayList<>();
    OffsetChooser.Offsets broker =
        new OffsetChooser.Offsets() {
          @Override
          public long end(String name, int partition) {
            return 1;
          }

          @Override
          public OptionalLong committed(String name, int partition) {
            return OptionalLong.empty();
          }

          @Override
          public OptionalLong firstSince(String name, int partition, long epochMillis) {
            asked.add(new StartingTime(name, epochMillis));
            return OptionalLong.of(0);
          }
        };
    try {
      chooser.choose(topic, 0, broker);
      return asked;
    } catch (RuntimeException failsInTheTrialToo) {
      return asked;
    }
  }

  boolean moves(String topic) {
    return lookBackMillisByTopic.containsKey(topic);
  }

  void lookBack(Map<String, Long> millisByTopic) {
    lookBackMillisByTopic.putAll(millisByTopic);
  }

  /**
   * The time in this seed's calendar that the job asks for. Empty if it stands for the first
   * record, as a fixed date does: each seed has a calendar of its own.
   */
  OptionalLong inTrial(String topic, TaskHost host) {
    Long lookBackMillis = lookBackMillisByTopic.get(topic);
    if (lookBackMillis == null || host.coordinatorRestarts() == 0) {
      return OptionalLong.empty();
    }
    long now = host.epochNowMillis();
    long time =
        submittedAtByCoordinator.computeIfAbsent(host.coordinatorRestarts(), first -> now)
            - lookBackMillis;
    long firstStart = now - host.nowMillis();
    // A trial's checkpoints are further apart than the job's, which must not count against it.
    return time > firstStart && lookBackMillis < host.longestWithoutCheckpointMillis()
        ? OptionalLong.of(time)
        : OptionalLong.empty();
  }
}
