package dev.tidemark.flink.kafka;

import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.CRC32;
import org.apache.flink.api.connector.source.Source;

/**
 * Notices that a job's releases have different Kafka connectors. A trial saves a source's offsets
 * in a form of its own, so it cannot show whether one connector reads the other's state.
 */
final class ConnectorChanges {
  /** The classes that decide what a KafkaSource and a FlinkKafkaConsumer save. */
  private static final List<String> CLASSES =
      List.of(
          "org/apache/flink/connector/kafka/source/KafkaSource",
          "org/apache/flink/connector/kafka/source/enumerator/KafkaSourceEnumerator",
          "org/apache/flink/connector/kafka/source/enumerator/KafkaSourceEnumStateSerializer",
          "org/apache/flink/connector/kafka/source/split/KafkaPartitionSplitSerializer",
          "org/apache/flink/streaming/connectors/kafka/FlinkKafkaConsumerBase");

  private final boolean hasPreviousRelease;

  /** The connectors' checksums, by whether the source is a FlinkKafkaConsumer. */
  private final Map<Boolean, SortedSet<Long>> checksums = new TreeMap<>();

  private final SortedSet<Integer> enumeratorFormats = new TreeSet<>();

  ConnectorChanges(boolean hasPreviousRelease) {
    this.hasPreviousRelease = hasPreviousRelease;
  }

  /** Takes a KafkaSource or a FlinkKafkaConsumer of any release. */
  void add(Object source) {
    if (!hasPreviousRelease) {
      return;
    }
    checksums
        .computeIfAbsent(KafkaSources.isConsumer(source), first -> new TreeSet<>())
        .add(checksum(source.getClass().getClassLoader()));
    if (source instanceof Source<?, ?, ?> enumerated) {
      enumeratorFormats.add(enumerated.getEnumeratorCheckpointSerializer().getVersion());
    }
  }

  private static long checksum(ClassLoader release) {
    CRC32 sum = new CRC32();
    for (String name : CLASSES) {
      try (InputStream classFile = release.getResourceAsStream(name + ".class")) {
        if (classFile != null) {
          sum.update(classFile.readAllBytes());
        }
      } catch (IOException e) {
        throw new EngineFailure("The job's Kafka connector cannot be read.", e);
      }
    }
    return sum.getValue();
  }

  void report(Hazards hazards) {
    if (enumeratorFormats.size() > 1) {
      hazards.notModelled(
          Assumption.COMPATIBLE_CONNECTORS,
          "One release's connector saves its enumerator's state in format %d, and the other's in format %d, which the first cannot restore."
              .formatted(enumeratorFormats.first(), enumeratorFormats.last()));
    } else if (checksums.values().stream().anyMatch(sums -> sums.size() > 1)) {
      hazards.notModelled(
          Assumption.COMPATIBLE_CONNECTORS, "The two releases have different Kafka connectors.");
    }
  }
}
