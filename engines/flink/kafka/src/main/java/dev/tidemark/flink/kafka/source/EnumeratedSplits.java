package dev.tidemark.flink.kafka.source;

import dev.tidemark.flink.bind.Enumerator;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The partitions that a KafkaSource's own enumerator gives a reader. */
final class EnumeratedSplits implements SplitSupply {
  private final Map<String, String> inputsByTopic;
  private final Enumerator enumerator;
  private final TaskHost host;
  private final Seeker seeker;
  private final List<LogSplit> dormant = new ArrayList<>();
  private final List<String> foreign = new ArrayList<>();
  private boolean started;
  private boolean missesAreNoted;

  EnumeratedSplits(
      Map<String, String> inputsByTopic, Enumerator enumerator, TaskHost host, Seeker seeker) {
    this.inputsByTopic = inputsByTopic;
    this.enumerator = enumerator;
    this.host = host;
    this.seeker = seeker;
  }

  @Override
  public List<LogSplit> accept(List<LogSplit> splits) {
    List<LogSplit> accepted = new ArrayList<>();
    for (LogSplit split : splits) {
      if (started) {
        seeker.noteSkip(split, split.offset());
        foreign.remove(split.splitId());
        accepted.add(split);
      } else if (split.offset() == LogSplit.OF_ANOTHER_CONNECTOR) {
        foreign.add(split.splitId());
      } else if (seeker.hasMoved(split)) {
        dormant.add(split);
      } else {
        accepted.add(split);
      }
    }
    if (started) {
      // The enumerator's order follows hashes, which differ between its releases.
      accepted.sort(Comparator.comparing(LogSplit::topic).thenComparingInt(LogSplit::partition));
    }
    return accepted;
  }

  @Override
  public void start() {
    started = true;
  }

  /** It finds none, but notes on the timeline which of its partitions nobody will look for. */
  @Override
  public List<LogSplit> takeFound(SourceEnd readers) {
    if (!missesAreNoted && readers.haveAllStarted() && !hasAnyOnTheWay()) {
      missesAreNoted = true;
      inputsByTopic.forEach(
          (topic, input) -> {
            int last = host.log().partitions(input) - 1;
            if (host.offsets().addedAtMillis(input, last) > host.nowMillis()
                && OwnAssignments.owner(topic, last, host.parallelism()) == host.subtask()
                && !enumerator.looksAgain()) {
              host.offsets().undiscovered(input, last);
            }
          });
    }
    return List.of();
  }

  @Override
  public boolean hasAnyOnTheWay() {
    return enumerator.hasEventsOnTheWay();
  }

  @Override
  public boolean awaitsAny() {
    return enumerator.mayAssignMore();
  }

  @Override
  public List<LogSplit> dormant() {
    return dormant;
  }

  @Override
  public List<String> takeForeign() {
    List<String> taken = List.copyOf(foreign);
    foreign.clear();
    return taken;
  }
}
