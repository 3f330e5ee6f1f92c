package dev.tidemark.flink.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which real topics each release of the job reads and writes. A trial keeps every input and output
 * apart, so it cannot show what happens where two of them are one topic.
 */
final class TopicUses {
  private static final Pattern ADDRESS = Pattern.compile("[\\w.:-]+");

  /**
   * One release's use of one cluster.
   *
   * @param release the loader of its code
   */
  record Place(ClassLoader release, List<String> brokers) {
    /** Of the release that is being bound, or whose task runs. */
    static Place of(@Nullable Object bootstrapServers) {
      return new Place(
          Thread.currentThread().getContextClassLoader(),
          ADDRESS
              .matcher(String.valueOf(bootstrapServers))
              .results()
              .map(MatchResult::group)
              .toList());
    }

    boolean meets(Place other) {
      return release == other.release && !Collections.disjoint(brokers, other.brokers);
    }
  }

  private record Read(String source, Place place, Predicate<String> topics) {}

  private record Write(Place place, String topic, String output) {}

  final TopicMoves moves = new TopicMoves();

  private final List<Read> reads = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();

  /** Returns what is wrong with that. */
  Optional<String> read(String source, Place place, Predicate<String> topics) {
    reads.add(new Read(source, place, topics));
    return writes.stream()
        .filter(write -> write.place.meets(place) && topics.test(write.topic))
        .findFirst()
        .map(write -> loop(source, write.topic));
  }

  /** Returns what is wrong with that. */
  Optional<String> write(Place place, String topic, String output) {
    Write write = new Write(place, topic, output);
    if (!writes.contains(write)) {
      writes.add(write);
    }
    return reads.stream()
        .filter(read -> read.place.meets(place) && read.topics.test(topic))
        .findFirst()
        .map(read -> loop(read.source, topic))
        .or(
            () ->
                writes.stream()
                    .filter(other -> other.place.meets(place) && other.topic.equals(topic))
                    .filter(other -> !other.output.equals(output))
                    .findFirst()
                    .map(
                        other ->
                            "the topic \"%s\" takes the rows of both %s and %s, so its readers see both. Give each output a topic of its own, or bind both sinks to one output."
                                .formatted(topic, other.output, output)));
  }

  Map<String, String> outputsByTopic() {
    return writes.stream()
        .collect(Collectors.toMap(Write::topic, Write::output, (first, next) -> first));
  }

  private static String loop(String source, String topic) {
    return "the job writes to the topic \"%s\", and its source \"%s\" subscribes to that, so it would read its own rows again. Narrow the subscription, or rename the topic. If they are on different clusters, give them different addresses."
        .formatted(topic, source);
  }
}
