package dev.tidemark.flink.kafka;

import dev.tidemark.flink.kafka.source.OffsetChooser;
import dev.tidemark.flink.kafka.source.StartingOffsets;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads where a KafkaSource or a FlinkKafkaConsumer starts. The defaults are the consumer's. */
final class KafkaStarts {
  private static final String INITIALIZER = "dev.tidemark.flink.overlay.KafkaInitializer";

  private KafkaStarts() {}

  static StartingOffsets ofSource(Object source, ConsumerSettings settings, boolean fromSavepoint) {
    long autoCommitMillis =
        Boolean.parseBoolean(settings.get("enable.auto.commit", "false"))
            ? Math.max(1, Long.parseLong(settings.get("auto.commit.interval.ms", "5000")))
            : 0;
    return new StartingOffsets(
        chooserIn(source, "startingOffsetsInitializer"),
        resetsToLatest(settings),
        settings.get("group.id", ""),
        autoCommitMillis,
        Boolean.parseBoolean(settings.get("commit.offsets.on.checkpoint", "true")),
        fromSavepoint,
        KafkaSources.subscription(source));
  }

  /** Takes the name of one of a KafkaSource's two initializers. */
  static OffsetChooser chooserIn(Object source, String initializer) {
    try {
      return Class.forName(INITIALIZER, true, source.getClass().getClassLoader())
          .asSubclass(OffsetChooser.class)
          .getConstructor(Object.class)
          .newInstance(Internals.get(source, initializer));
    } catch (ReflectiveOperationException e) {
      throw KafkaSources.unsupportedVersion(e);
    }
  }

  /** With checkpoints on, this consumer never commits by itself. */
  static StartingOffsets ofConsumer(
      Object consumer, ConsumerSettings settings, boolean fromSavepoint) {
    return new StartingOffsets(
        chooserOf(consumer),
        resetsToLatest(settings),
        settings.get("group.id", ""),
        0,
        (Boolean) Internals.get(consumer, "enableCommitOnCheckpoints"),
        fromSavepoint,
        KafkaSources.subscription(consumer));
  }

  private static OffsetChooser chooserOf(Object consumer) {
    return switch (Internals.get(consumer, "startupMode").toString()) {
      case "EARLIEST" -> (topic, partition, offsets) -> OffsetChooser.EARLIEST;
      case "LATEST" -> (topic, partition, offsets) -> OffsetChooser.LATEST;
      case "TIMESTAMP" -> {
        long since = (Long) Internals.get(consumer, "startupOffsetsTimestamp");
        yield (topic, partition, offsets) ->
            offsets.firstSince(topic, partition, since).orElse(OffsetChooser.LATEST);
      }
      case "SPECIFIC_OFFSETS" -> {
        Set<String> named =
            ((Map<?, ?>) Internals.get(consumer, "specificStartupOffsets"))
                .keySet().stream()
                    .map(key -> Internals.get(key, "topic") + "-" + Internals.get(key, "partition"))
                    .collect(Collectors.toSet());
        yield (topic, partition, offsets) ->
            named.contains(topic + "-" + partition) ? 0 : OffsetChooser.COMMITTED;
      }
      default -> (topic, partition, offsets) -> OffsetChooser.COMMITTED;
    };
  }

  private static boolean resetsToLatest(ConsumerSettings settings) {
    return settings.get("auto.offset.reset", "latest").equalsIgnoreCase("latest");
  }
}
