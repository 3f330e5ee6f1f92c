package dev.tidemark.workload.aim;

import dev.tidemark.workload.timeline.Lane;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** The nominal times of a trial's first and last events, and how many events it has. */
record Stretch(long firstTime, long lastTime, long count) {
  static Stretch of(Events events) {
    List<Lane> lanes =
        events.inputs().stream()
            .flatMap(input -> input.lanes().stream())
            .filter(lane -> lane.length() > 0 && lane.leadMillis() == 0)
            .toList();
    LongSummaryStatistics times =
        lanes.stream()
            .flatMapToLong(
                lane -> LongStream.of(lane.nominalTime(0), lane.nominalTime(lane.length() - 1)))
            .summaryStatistics();
    return lanes.isEmpty()
        ? new Stretch(0, 0, 1)
        : new Stretch(times.getMin(), times.getMax(), lanes.stream().mapToLong(Lane::length).sum());
  }

  /** About how long so many events take. */
  long millisOf(int events) {
    return 1 + (lastTime - firstTime) * events / count;
  }
}
