package dev.tidemark.guard;

import static dev.tidemark.guard.Fields.field;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.transformations.LegacySourceTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.util.SerializedValue;
import org.jspecify.annotations.Nullable;

/**
 * What one source reads. It comes from the private fields of the connectors that are known here.
 * Any other connector, or a missing field, leaves it incomplete.
 */
final class Subscription {
  private static final String SUBSCRIBERS =
      "org.apache.flink.connector.kafka.source.enumerator.subscriber.";

  /** Topics, partitions, patterns and folders. */
  final List<String> parts = new ArrayList<>();

  /** Connectors and brokers. */
  final List<String> origins = new ArrayList<>();

  /** What makes events of the bytes. */
  final List<Object> decoders = new ArrayList<>();

  /** The older Kafka consumer keeps its strategy to itself. */
  @Nullable Object strategy;

  /** Whether a source with the same parts and origins is sure to read the same. */
  boolean complete = true;

  private Subscription() {}

  static Subscription of(Transformation<?> source) {
    Subscription subscription = new Subscription();
    subscription.read(connector(source));
    return subscription;
  }

  private static @Nullable Object connector(Transformation<?> source) {
    if (source instanceof SourceTransformation) {
      return ((SourceTransformation<?, ?, ?>) source).getSource();
    }
    if (source instanceof LegacySourceTransformation) {
      var factory = ((LegacySourceTransformation<?>) source).getOperatorFactory();
      var operator = ((SimpleOperatorFactory<?>) factory).getOperator();
      return ((AbstractUdfStreamOperator<?, ?>) operator).getUserFunction();
    }
    return null;
  }

  private void read(@Nullable Object connector) {
    origins.add(className(connector));
    Stream.of("deserializationSchema", "deserializer", "readerFormat", "generatorFunction")
        .flatMap(name -> Stream.ofNullable(field(connector, name)))
        .forEach(decoders::add);
    switch (className(connector)) {
      case "org.apache.flink.connector.kafka.source.KafkaSource":
        readSubscriber(field(connector, "subscriber"));
        readBrokers(field(connector, "props"));
        break;
      case "org.apache.flink.streaming.connectors.kafka.FlinkKafkaConsumer":
        Object topics = field(connector, "topicsDescriptor");
        readParts(field(topics, "fixedTopics"));
        readPattern(topics);
        readBrokers(field(connector, "properties"));
        readStrategy(field(connector, "watermarkStrategy"));
        break;
      case "org.apache.flink.connector.file.src.FileSource":
        readParts(field(connector, "inputPaths"));
        break;
      case "org.apache.flink.streaming.api.functions.source.ContinuousFileMonitoringFunction":
      case "org.apache.flink.streaming.api.functions.source.legacy.ContinuousFileMonitoringFunction":
        readParts(Stream.ofNullable(field(connector, "path")).toArray());
        break;
      case "org.apache.flink.connector.base.source.hybrid.HybridSource":
        items(field(connector, "sources")).forEach(entry -> readFactory(field(entry, "factory")));
        break;
      case "org.apache.flink.api.connector.source.lib.NumberSequenceSource":
      case "org.apache.flink.connector.datagen.source.DataGeneratorSource":
        // Their saved state holds all the numbers that are still to come.
        break;
      default:
        complete = false;
    }
  }

  private void readSubscriber(@Nullable Object subscriber) {
    switch (className(subscriber)) {
      case SUBSCRIBERS + "TopicListSubscriber":
        readParts(field(subscriber, "topics"));
        break;
      case SUBSCRIBERS + "PartitionSetSubscriber":
        readParts(field(subscriber, "subscribedPartitions"));
        break;
      default:
        readPattern(subscriber);
        complete = false;
    }
  }

  private void readStrategy(@Nullable Object serialized) {
    try {
      if (serialized instanceof SerializedValue) {
        strategy =
            ((SerializedValue<?>) serialized)
                .deserializeValue(Thread.currentThread().getContextClassLoader());
      }
    } catch (IOException | ClassNotFoundException unreadable) {
      complete = false;
    }
  }

  private void readPattern(@Nullable Object owner) {
    Object pattern = field(owner, "topicPattern");
    if (pattern != null) {
      parts.add(pattern.toString());
    }
  }

  private void readBrokers(@Nullable Object settings) {
    if (settings instanceof Map) {
      origins.add(String.valueOf(((Map<?, ?>) settings).get("bootstrap.servers")));
    } else {
      complete = false;
    }
  }

  /** A factory of the job's own makes its source only at the switch. */
  private void readFactory(@Nullable Object factory) {
    if (className(factory).endsWith(".HybridSource$PassthroughSourceFactory")) {
      read(field(factory, "source"));
    } else {
      complete = false;
    }
  }

  private void readParts(@Nullable Object listed) {
    items(listed).forEach(part -> parts.add(String.valueOf(part)));
  }

  private Collection<?> items(@Nullable Object listed) {
    if (listed instanceof Object[]) {
      return Arrays.asList((Object[]) listed);
    }
    if (listed instanceof Collection) {
      return (Collection<?>) listed;
    }
    complete = false;
    return List.of();
  }

  private static String className(@Nullable Object object) {
    return object == null ? "" : object.getClass().getName();
  }
}
