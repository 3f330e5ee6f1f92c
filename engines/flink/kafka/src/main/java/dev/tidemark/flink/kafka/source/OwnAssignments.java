package dev.tidemark.flink.kafka.source;

import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a reader that has no enumerator, as in a FlinkKafkaConsumer: at a start with no
 * checkpoint, and as it finds them.
 */
final class OwnAssignments implements SplitSupply {
  private record Awaited(String topic, int partition, long foundAtMillis) {}

  private final Map<String, String> inputsByTopic;
  private final @Nullable Discovery discovery;
  private final TaskHost host;
  private final Seeker seeker;
  private final long searchBeganAtMillis;
  private final List<Awaited> awaited = new ArrayList<>();

  OwnAssignments(
      Map<String, String> inputsByTopic,
      @Nullable Discovery discovery,
      TaskHost host,
      Seeker seeker) {
    this.inputsByTopic = inputsByTopic;
    this.discovery = discovery;
    this.host = host;
    this.seeker = seeker;
    searchBeganAtMillis = host.nowMillis();
  }

  List<LogSplit> initial() {
    List<LogSplit> splits = new ArrayList<>();
    inputsByTopic.forEach(
        (topic, input) -> {
          for (int partition = 0; partition < host.log().partitions(input); partition++) {
            if (owns(topic, partition) && addedAtMillis(input, partition) <= searchBeganAtMillis) {
              splits.add(seeker.initialSplit(topic, partition));
            }
          }
        });
    return splits;
  }

  @Override
  public List<LogSplit> accept(List<LogSplit> splits) {
    return splits.stream().map(seeker::restored).toList();
  }

  /** Begins to wait for this reader's partitions that were not there when the trial began. */
  @Override
  public void start() {
    inputsByTopic.forEach(
        (topic, input) -> {
          int last = host.log().partitions(input) - 1;
          long addedAtMillis = addedAtMillis(input, last);
          if (discovery != null && addedAtMillis > 0 && owns(topic, last)) {
            long foundAtMillis = discovery.foundAtMillis(searchBeganAtMillis, addedAtMillis);
            awaited.add(new Awaited(topic, last, foundAtMillis));
            if (foundAtMillis != Discovery.NEVER && foundAtMillis > host.nowMillis()) {
              host.schedule(foundAtMillis - host.nowMillis(), host::wake);
            }
          }
        });
  }

  @Override
  public boolean hasAnyOnTheWay() {
    return false;
  }

  @Override
  public List<LogSplit> dormant() {
    return List.of();
  }

  @Override
  public List<String> takeForeign() {
    return List.of();
  }

  @Override
  public boolean awaitsAny() {
    return !awaited.isEmpty();
  }

  /** The partitions that are found by now, and that no reader has in its restored state. */
  @Override
  public List<LogSplit> takeFound(SourceEnd readers) {
    if (awaited.isEmpty() || !readers.haveAllStarted()) {
      return List.of();
    }
    List<LogSplit> found = new ArrayList<>();
    for (Iterator<Awaited> each = awaited.iterator(); each.hasNext(); ) {
      Awaited next = each.next();
      if (readers.hold(next.topic(), next.partition())) {
        each.remove();
      } else if (next.foundAtMillis() == Discovery.NEVER) {
        each.remove();
        host.offsets()
            .undiscovered(
                Objects.requireNonNull(inputsByTopic.get(next.topic())), next.partition());
      } else if (next.foundAtMillis() <= host.nowMillis()) {
        each.remove();
        found.add(seeker.foundSplit(next.topic(), next.partition()));
      }
    }
    return found;
  }

  private long addedAtMillis(String input, int partition) {
    return discovery == null ? 0 : host.offsets().addedAtMillis(input, partition);
  }

  private boolean owns(String topic, int partition) {
    return owner(topic, partition, host.parallelism()) == host.subtask();
  }

  /**
   * Both of Flink's Kafka sources deal a topic's partitions round the readers, from a hashed start.
   */
  static int owner(String topic, int partition, int readers) {
    return (((topic.hashCode() * 31) & Integer.MAX_VALUE) % readers + partition) % readers;
  }
}
