package org.apache.kafka.clients.producer;

import dev.tidemark.flink.kafka.ClientSettings;
import dev.tidemark.flink.kafka.broker.Patience;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.Serializer;

/** The settings that decide whether Kafka's producer writes a record, with its defaults. */
record ProducerSettings(Map<String, Object> config) {
  private static final int MOST_IN_FLIGHT = 5;

  long transactionTimeoutMillis() {
    return number("transaction.timeout.ms", 60_000);
  }

  Patience patience() {
    return new Patience(
        number("max.block.ms", Patience.DEFAULT.blockMillis()),
        number("delivery.timeout.ms", Patience.DEFAULT.deliveryMillis()),
        number("retries", Patience.DEFAULT.retries()));
  }

  long maxRecordBytes() {
    return Math.min(number("max.request.size", 1 << 20), number("buffer.memory", 32 << 20));
  }

  long batchBytes() {
    return number("batch.size", 16_384);
  }

  boolean compresses() {
    return !text("compression.type", "none").equals("none");
  }

  boolean ignoresKeys() {
    return Boolean.parseBoolean(text("partitioner.ignore.keys", "false"));
  }

  /** The configured objects of a setting that names none, one or several classes. */
  <T> List<T> instances(String name) {
    Object named = config.getOrDefault(name, List.of());
    Collection<?> types =
        named instanceof Collection<?> several
            ? several
            : named instanceof String text ? List.of(text.split(",", -1)) : List.of(named);
    List<T> instances = new ArrayList<>();
    for (Object type : types) {
      if (!type.toString().isBlank()) {
        T instance = make(type);
        ((Configurable) instance).configure(config);
        instances.add(instance);
      }
    }
    return instances;
  }

  <T> Serializer<T> serializer(boolean ofKeys) {
    String name = ofKeys ? "key.serializer" : "value.serializer";
    Object type = config.get(name);
    if (type == null) {
      throw new ConfigException("Missing required configuration \"" + name + "\".");
    }
    Serializer<T> serializer = make(type);
    serializer.configure(config, ofKeys);
    return serializer;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T make(Object name) {
    try {
      Class<?> type =
          name instanceof Class<?> given ? given : Class.forName(name.toString().trim());
      return (T) type.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new KafkaException("Cannot make an instance of " + name, e);
    }
  }

  boolean isAcknowledged() {
    return !text("acks", "all").equals("0");
  }

  /** Throws as the constructor of Kafka's producer does. */
  void validate() {
    Map<?, ?> parsed = ClientSettings.parse(ProducerConfig.class, config);
    if (parsed.get("linger.ms") instanceof Number linger
        && parsed.get("request.timeout.ms") instanceof Number request
        && number("delivery.timeout.ms", Long.MAX_VALUE)
            < Math.min(Integer.MAX_VALUE, linger.longValue() + request.longValue())) {
      throw new KafkaException(
          "Failed to construct kafka producer",
          new ConfigException(
              "delivery.timeout.ms should be equal to or larger than linger.ms + request.timeout.ms"));
    }
    if (config.get("transactional.id") != null
        || Boolean.parseBoolean(text("enable.idempotence", ""))) {
      requireIdempotence();
    }
  }

  private void requireIdempotence() {
    String acks = text("acks", "all");
    if (!(acks.equalsIgnoreCase("all") || acks.equals("-1"))
        || !Boolean.parseBoolean(text("enable.idempotence", "true"))
        || number("retries", Integer.MAX_VALUE) == 0
        || number("max.in.flight.requests.per.connection", MOST_IN_FLIGHT) > MOST_IN_FLIGHT) {
      throw new ConfigException(
          "An idempotent or transactional producer needs enable.idempotence=true, acks=all, retries above"
              + " 0, and max.in.flight.requests.per.connection of at most 5.");
    }
  }

  private long number(String name, long fallback) {
    return Long.parseLong(text(name, String.valueOf(fallback)));
  }

  private String text(String name, String fallback) {
    return Objects.toString(config.get(name), fallback).trim();
  }
}
