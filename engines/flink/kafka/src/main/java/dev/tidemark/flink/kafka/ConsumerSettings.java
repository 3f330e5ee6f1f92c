package dev.tidemark.flink.kafka;

import dev.tidemark.flink.bind.Site;
import dev.tidemark.flink.kafka.source.Discovery;
import dev.tidemark.flink.kafka.source.Enumeration;
import dev.tidemark.flink.kafka.source.Fetching;
import dev.tidemark.flink.kafka.source.LogSplit;
import dev.tidemark.flink.kafka.source.StartingOffsets;
import dev.tidemark.spec.Spec;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.flink.configuration.ConfigOption;
import org.jspecify.annotations.Nullable;

/** The properties of a KafkaSource or a FlinkKafkaConsumer, as its connector has left them. */
final class ConsumerSettings {
  private static final String SOURCE_PACKAGE = "org.apache.flink.connector.kafka.source.";
  private static final String CONFIG = "clients.consumer.ConsumerConfig";
  private static final String DISCOVERY = "partition.discovery.interval.ms";
  private static final String READ_COMMITTED = "read_committed";
  private static final String READ_UNCOMMITTED = "read_uncommitted";

  /** A source that looks more seldom than this is taken never to look. */
  private static final long LONGEST_DISCOVERY_MILLIS = Duration.ofDays(1).toMillis();

  private final Object source;
  private final boolean consumer;
  private final Map<String, String> values = new TreeMap<>();

  ConsumerSettings(Object source) {
    this.source = source;
    consumer = KafkaSources.isConsumer(source);
    properties().forEach((name, value) -> values.put(String.valueOf(name), text(value)));
  }

  private Map<?, ?> properties() {
    return (Map<?, ?>) Internals.get(source, consumer ? "properties" : "props");
  }

  private void refuseWhatKafkaDoes(Site site) {
    try {
      Internals.clientClass(CONFIG, source.getClass().getClassLoader())
          .ifPresent(config -> ClientSettings.parse(config, properties()));
    } catch (RuntimeException refusal) {
      site.refuse("Kafka's consumer does not start with its settings: " + refusal.getMessage());
    }
  }

  private static String text(Object value) {
    return value instanceof Class<?> type ? type.getName() : String.valueOf(value).trim();
  }

  String get(String name, String fallback) {
    return values.getOrDefault(name, fallback);
  }

  Fetching fetching(Spec spec, Site site, @Nullable Enumeration enumeration) {
    String isolation = get("isolation.level", READ_UNCOMMITTED);
    if (!isolation.equals(READ_COMMITTED) && !isolation.equals(READ_UNCOMMITTED)) {
      site.refuse(
          "its isolation.level is \"%s\". Kafka's consumer starts only with %s or %s."
              .formatted(isolation, READ_COMMITTED, READ_UNCOMMITTED));
    } else {
      refuseWhatKafkaDoes(site);
    }
    if (!consumer && !get(DISCOVERY, "0").matches("[+-]?\\d{1,18}")) {
      site.refuse(
          "its %s is \"%s\", and must be a number.".formatted(DISCOVERY, get(DISCOVERY, "")));
      return Fetching.EVERYTHING;
    }
    boolean fromSavepoint = spec.pipeline().startsFromSavepoint();
    StartingOffsets start =
        consumer
            ? KafkaStarts.ofConsumer(source, this, fromSavepoint)
            : KafkaStarts.ofSource(source, this, fromSavepoint);
    // A short trial does not outlast its input by minutes, only to wait for the next look.
    long intervalMillis =
        Math.min(discoveryMillis(), Math.max(1, spec.workload().spanMillis() / 4));
    return new Fetching(
        consumer ? LogSplit.Connector.KAFKA_CONSUMER : LogSplit.Connector.KAFKA_SOURCE,
        start,
        isolation.equals(READ_COMMITTED),
        new Discovery(intervalMillis),
        enumeration);
  }

  /** How often it looks for new partitions; 0 for never. */
  private long discoveryMillis() {
    long millis;
    if (consumer) {
      long stated = (Long) Internals.get(source, "discoveryIntervalMillis");
      millis = stated == 0 ? 1 : stated;
    } else {
      millis =
          values.containsKey(DISCOVERY)
              ? Long.parseLong(get(DISCOVERY, ""))
              : usualDiscoveryMillis();
    }
    return millis < 0 || millis > LONGEST_DISCOVERY_MILLIS ? 0 : millis;
  }

  /** Up to 3.4 the connector's builder writes -1 into the properties, whatever this says. */
  private long usualDiscoveryMillis() {
    try {
      Object option =
          connectorClass("KafkaSourceOptions")
              .getField("PARTITION_DISCOVERY_INTERVAL_MS")
              .get(null);
      return ((ConfigOption<?>) option).defaultValue() instanceof Long millis ? millis : 0;
    } catch (ReflectiveOperationException e) {
      throw KafkaSources.unsupportedVersion(e);
    }
  }

  private Class<?> connectorClass(String name) throws ClassNotFoundException {
    return Class.forName(SOURCE_PACKAGE + name, false, source.getClass().getClassLoader());
  }

  /** Those that Kafka or the connector acts on. */
  Map<String, String> heeded() {
    Map<String, String> heeded = new TreeMap<>(values);
    heeded
        .keySet()
        .removeIf(name -> ConsumerRules.LIST.ruleFor(name).isEmpty() && !clientKnows(name));
    Internals.clientClass(
            "common.serialization.ByteArrayDeserializer", source.getClass().getClassLoader())
        .ifPresent(
            own ->
                heeded.replaceAll(
                    (name, value) -> value.equals(own.getName()) ? ConsumerRules.BYTES : value));
    return heeded;
  }

  /** Kafka's consumer ignores any other name, such as one that is meant for a registry's client. */
  private boolean clientKnows(String name) {
    try {
      Class<?> config =
          Internals.clientClass(CONFIG, source.getClass().getClassLoader())
              .orElseThrow(ClassNotFoundException::new);
      return ((Set<?>) config.getMethod("configNames").invoke(null)).contains(name);
    } catch (ReflectiveOperationException e) {
      throw KafkaSources.unsupportedVersion(e);
    }
  }
}
