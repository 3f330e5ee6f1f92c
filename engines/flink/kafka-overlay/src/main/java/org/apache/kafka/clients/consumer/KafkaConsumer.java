package org.apache.kafka.clients.consumer;

import dev.tidemark.api.Partition;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.kafka.source.ConsumersBroker;
import dev.tidemark.flink.kafka.source.FetchedPartition;
import dev.tidemark.sim.spi.EngineFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.OlderClients;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of Kafka's own, for a KafkaSource's reader. It has the calls which that makes,
 * and none of them waits.
 */
public class KafkaConsumer<K, V> implements AutoCloseable {
  private static final int USUAL_POLL_RECORDS = 500;

  private final ConsumersBroker broker;
  private final int pollRecords;
  private final Map<TopicPartition, FetchedPartition> assigned = new LinkedHashMap<>();
  private final FetchMetrics metrics = new FetchMetrics();
  private final BooleanSupplier hasNews = this::hasNews;

  /** As Kafka's does, a poll goes on with the partition that the last one was reading. */
  private @Nullable TopicPartition polledLast;

  public KafkaConsumer(Properties settings) {
    broker =
        Optional.ofNullable(RunningTask.currentOrNull())
            .flatMap(task -> task.server(ConsumersBroker.class))
            .orElseThrow(KafkaConsumer::notSimulated);
    String stated = String.valueOf(settings.get("max.poll.records")).trim();
    pollRecords = stated.matches("[1-9]\\d{0,8}") ? Integer.parseInt(stated) : USUAL_POLL_RECORDS;
    broker.connect(hasNews);
  }

  public KafkaConsumer(Map<String, Object> settings) {
    throw notSimulated();
  }

  public KafkaConsumer(
      Properties settings, @Nullable Deserializer<K> keys, @Nullable Deserializer<V> values) {
    throw notSimulated();
  }

  public KafkaConsumer(
      Map<String, Object> settings,
      @Nullable Deserializer<K> keys,
      @Nullable Deserializer<V> values) {
    throw notSimulated();
  }

  private static EngineFailure notSimulated() {
    String sentence =
        "The job makes a KafkaConsumer of its own, and only a KafkaSource's is simulated. Read the topic with a KafkaSource, or bind the source to an input under pipeline.bindings.";
    RunningTask task = RunningTask.currentOrNull();
    return task == null ? new EngineFailure(sentence) : task.notSimulated(sentence);
  }

  public Set<TopicPartition> assignment() {
    return new HashSet<>(assigned.keySet());
  }

  public void assign(Collection<TopicPartition> partitions) {
    assigned.keySet().retainAll(partitions);
    for (TopicPartition each : partitions) {
      assigned.computeIfAbsent(each, first -> broker.assign(each.topic(), each.partition()));
      metrics.add(each);
    }
  }

  @SuppressWarnings({"unchecked", "deprecation"}) // Older clients have no other constructor.
  public ConsumerRecords<K, V> poll(Duration unused) {
    if (assigned.isEmpty()) {
      throw new IllegalStateException(
          "Consumer is not subscribed to any topics or assigned any partitions");
    }
    Map<TopicPartition, List<ConsumerRecord<K, V>>> polled = new LinkedHashMap<>();
    List<TopicPartition> order = new ArrayList<>(assigned.keySet());
    Collections.rotate(order, -Math.max(0, order.indexOf(polledLast)));
    int left = pollRecords;
    for (TopicPartition each : order) {
      FetchedPartition partition = stateOf(each);
      List<ConsumerRecord<K, V>> records = new ArrayList<>();
      for (Partition next; left > 0 && (next = partition.next()) != null; left--) {
        records.add((ConsumerRecord<K, V>) copyOf(each, next));
      }
      if (!records.isEmpty()) {
        polled.put(each, records);
        polledLast = each;
      }
    }
    return new ConsumerRecords<>(polled);
  }

  private static ConsumerRecord<byte[], byte[]> copyOf(TopicPartition place, Partition record) {
    ConsumerRecord<byte[], byte[]> copy =
        OlderClients.record(
            place.topic(),
            place.partition(),
            record.offset(),
            record.timestamp(),
            record.key(),
            record.isTombstone() ? null : Arrays.copyOf(record.bytes(), record.length()));
    record.forEachHeader(copy.headers()::add);
    return copy;
  }

  private boolean hasNews() {
    for (FetchedPartition partition : assigned.values()) {
      if (partition.hasNews()) {
        return true;
      }
    }
    return false;
  }

  public long position(TopicPartition partition) {
    return stateOf(partition).position();
  }

  public void seek(TopicPartition partition, long offset) {
    stateOf(partition).seek(offset);
  }

  public void seekToBeginning(Collection<TopicPartition> partitions) {
    partitions.forEach(each -> seek(each, 0));
  }

  /** The reader asks for this only in a partition that is new to it, and that starts at the end. */
  public void seekToEnd(Collection<TopicPartition> partitions) {
    partitions.forEach(this::stateOf);
  }

  /** A trial's stopping offsets are never markers, so the reader asks this of no partition. */
  public Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> partitions) {
    if (!partitions.isEmpty()) {
      throw new EngineFailure("The Kafka connector asks for end offsets, which is not simulated.");
    }
    return Map.of();
  }

  public void pause(Collection<TopicPartition> partitions) {
    partitions.forEach(each -> stateOf(each).setPaused(true));
  }

  public void resume(Collection<TopicPartition> partitions) {
    partitions.forEach(each -> stateOf(each).setPaused(false));
  }

  private FetchedPartition stateOf(TopicPartition partition) {
    FetchedPartition state = assigned.get(partition);
    if (state == null) {
      throw new IllegalStateException("No current assignment for partition " + partition);
    }
    return state;
  }

  public void commitAsync(
      Map<TopicPartition, OffsetAndMetadata> offsets, OffsetCommitCallback callback) {
    offsets.forEach(
        (each, offset) -> broker.commit(each.topic(), each.partition(), offset.offset()));
    callback.onComplete(offsets, null);
  }

  public Map<MetricName, ? extends Metric> metrics() {
    return metrics.all;
  }

  /** No call is ever under way that this could end. */
  public void wakeup() {}

  @Override
  public void close() {
    broker.disconnect(hasNews);
  }
}
