package org.apache.kafka.clients.producer;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.kafka.KafkaBinding;
import dev.tidemark.flink.kafka.SinkBinding;
import dev.tidemark.flink.kafka.broker.Broker;
import dev.tidemark.flink.kafka.broker.BrokerException;
import dev.tidemark.flink.kafka.broker.BrokerLimits;
import dev.tidemark.flink.kafka.broker.Connection;
import dev.tidemark.flink.kafka.broker.FutureStamps;
import dev.tidemark.flink.kafka.broker.OutgoingRecord;
import dev.tidemark.sim.spi.EngineFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of Kafka's producer, with no thread and no socket. Flink's connector extends this
 * class, so everything in the connector runs as it is.
 */
public class KafkaProducer<K, V> implements Producer<K, V> {
  /** The connector wakes Kafka's network thread by reflection. */
  private static final class Sender {
    @SuppressWarnings("UnusedMethod")
    private void wakeup() {}
  }

  @SuppressWarnings("UnusedVariable")
  private final Sender sender = new Sender();

  private final RunningTask task = RunningTask.current();
  private final Connection connection;
  private final PartitionChooser partitions;
  private final RecordPath<K, V> path;
  private final SentRecord.Origin origin;
  private final ProducerSettings settings;
  private final BrokerLimits limits;
  private final FutureStamps stamps;
  private final Set<String> topics = new HashSet<>();

  /** Neither the producer nor the broker refuses a record up to this size. */
  private final long safeRecordBytes;

  /** False for a connector's producer, whose sink waits for records only by flushing. */
  private final boolean ofTheJob;

  private final @Nullable TransactionManager transactionManager;
  private @Nullable RecordMetadata lastReceipt;
  private boolean closed;

  /** Reports of a sink's records that expired in flight, until its next record. */
  private final List<Runnable> expired = new ArrayList<>();

  private final Queue<Runnable> untold = new ArrayDeque<>();

  /** The job's own records in the open transaction, until they are flushed. */
  private final List<SentRecord> unanswered = new ArrayList<>();

  public KafkaProducer(Properties config) {
    this(asMap(config), null, null);
  }

  public KafkaProducer(Properties config, Serializer<K> keys, Serializer<V> values) {
    this(asMap(config), keys, values);
  }

  public KafkaProducer(Map<String, Object> config) {
    this(config, null, null);
  }

  public KafkaProducer(
      Map<String, Object> config, @Nullable Serializer<K> keys, @Nullable Serializer<V> values) {
    KafkaBinding kafka = task.binding(KafkaBinding.class);
    kafka.sinks().producerOpens(config);
    Broker broker = kafka.broker();

    Object id = config.get("transactional.id");
    this.settings = new ProducerSettings(config);
    settings.validate();
    this.connection = new Connection(broker, task.host(), settings.patience());
    connection.leadsTo(kafka.sinks().clusterOf(config));
    this.ofTheJob = !SinkBinding.isOfSink(config);
    if (!ofTheJob) {
      connection.servesSink();
    }
    this.partitions = new PartitionChooser(settings, broker);
    this.path = new RecordPath<>(config, keys, values, partitions);
    this.limits = broker.limits();
    this.stamps = kafka.sinks().stamps();
    this.safeRecordBytes = Math.min(settings.maxRecordBytes(), limits.messageBytes());
    if (!settings.isAcknowledged()) {
      connection.asksForNoAcknowledgement();
    }
    this.origin =
        new SentRecord.Origin(task, path, connection, this::await, ofTheJob, this::reportExpiry);
    this.transactionManager =
        id == null
            ? null
            : new TransactionManager(
                connection, id.toString(), settings.transactionTimeoutMillis());
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record) {
    return send(record, null);
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record, @Nullable Callback callback) {
    requireOpen();
    tell();
    if (!expired.isEmpty()) {
      tellBeforeNextRecord();
    }
    if (topics.add(record.topic())) {
      Optional<String> problem =
          task.binding(KafkaBinding.class).sinks().sends(settings.config(), record.topic());
      if (problem.isPresent()) {
        throw task.notSimulated("No trial can judge this job: " + problem.get());
      }
    }
    SentRecord sent = null;
    try {
      OutgoingRecord outgoing = path.prepare(record, task.lineageOfRow());
      sent =
          new SentRecord(
              origin, receipt(record.topic(), outgoing.envelope().partition()), callback);
      send(outgoing, sent);
    } catch (ApiException error) {
      if (transactionManager != null) {
        transactionManager.recordFailed(error);
      }
      if (sent == null) {
        sent =
            new SentRecord(
                origin, receipt(record.topic(), RecordMetadata.UNKNOWN_PARTITION), callback);
      }
      fail(sent, error);
    }
    return sent;
  }

  private void fail(SentRecord sent, ApiException error) {
    if (ofTheJob || !(error instanceof TimeoutException)) {
      sent.complete(error);
    } else {
      reportExpiry(() -> sent.complete(error));
      tellBeforeNextRecord();
    }
  }

  /**
   * A connector's sink leaves mail about a failure, and also throws it from its next write. The
   * report of an expired record comes from another thread, so either may be first. A job can
   * swallow what the write throws, and a connector what its mail says.
   */
  private void reportExpiry(Runnable report) {
    if (task.host().failureComesBetweenRecords()) {
      report.run();
    } else {
      expired.add(report);
    }
  }

  private void tellBeforeNextRecord() {
    untold.addAll(expired);
    expired.clear();
    task.beforeNextRecord(this::tell);
  }

  private void tell() {
    while (!untold.isEmpty()) {
      untold.remove().run();
    }
  }

  private void tellAll() {
    untold.addAll(expired);
    expired.clear();
    tell();
  }

  /** Receipts have no offset, so those of one partition are all alike. */
  private RecordMetadata receipt(String topic, int partition) {
    if (lastReceipt == null
        || lastReceipt.partition() != partition
        || !lastReceipt.topic().equals(topic)) {
      lastReceipt = OlderClients.metadata(new TopicPartition(topic, partition));
    }
    return lastReceipt;
  }

  private void send(OutgoingRecord record, SentRecord sent) {
    stamps.add(record, task.host());
    if (record.bytes() > safeRecordBytes) {
      admitLarge(record.bytes());
    }
    if (transactionManager != null) {
      transactionManager.send(record);
      if (ofTheJob) {
        unanswered.add(sent);
        connection.mayBeAwaited(this::flushTransaction);
      } else {
        sent.complete(null);
      }
      return;
    }
    try {
      connection.sendPlain(record, sent);
    } catch (BrokerException gaveUp) {
      throw new TimeoutException(gaveUp.getMessage());
    }
    if (ofTheJob) {
      connection.mayBeAwaited();
    }
  }

  private void admitLarge(long bytes) {
    if (bytes > settings.maxRecordBytes()) {
      throw new RecordTooLargeException(
          "A record of %d bytes is larger than max.request.size or buffer.memory, %d."
              .formatted(bytes, settings.maxRecordBytes()));
    }
    if (limits.refusesLargeRecord(settings.maxRecordBytes(), settings.compresses())) {
      throw new RecordTooLargeException(
          "A record of %d bytes is larger than the broker's message.max.bytes, %d."
              .formatted(bytes, limits.messageBytes()));
    }
  }

  private static Map<String, Object> asMap(Properties config) {
    Map<String, Object> settings = new HashMap<>();
    config.forEach((name, value) -> settings.put(name.toString(), value));
    return settings;
  }

  @Override
  public void flush() {
    tellAll();
    if (transactionManager == null) {
      connection.flushPlain();
      tellAll();
    } else if (ofTheJob) {
      flushTransaction();
    } else {
      transactionManager.flush();
    }
  }

  private void await(RecordMetadata record) {
    if (transactionManager == null) {
      connection.flushPartition(record.topic(), record.partition());
      tellAll();
    } else {
      flushTransaction();
    }
  }

  /** As in Kafka, only the records and the next request tell of a failure. */
  private void flushTransaction() {
    if (transactionManager == null || unanswered.isEmpty()) {
      return;
    }
    try {
      transactionManager.flush();
    } catch (KafkaException error) {
      transactionManager.recordFailed(error);
      answer(error);
    }
    answer(null);
  }

  private void answer(@Nullable KafkaException error) {
    List<SentRecord> records = List.copyOf(unanswered);
    unanswered.clear();
    records.forEach(record -> record.report(error));
  }

  @Override
  public void initTransactions() {
    transactions().init();
  }

  @Override
  public void beginTransaction() {
    transactions().begin();
  }

  @Override
  public void commitTransaction() {
    flushTransaction();
    transactions().end(true);
  }

  @Override
  public void abortTransaction() {
    answer(null);
    transactions().end(false);
  }

  private TransactionManager transactions() {
    requireOpen();
    if (transactionManager == null) {
      throw new IllegalStateException(
          "Transactional method invoked on a non-transactional producer.");
    }
    return transactionManager;
  }

  private void requireOpen() {
    if (closed) {
      throw new IllegalStateException("Cannot perform operation after producer has been closed");
    }
  }

  @Override
  public void close() {
    closeAfter(Duration.ofMillis(Long.MAX_VALUE));
  }

  @Override
  public void close(Duration timeout) {
    if (timeout.isNegative()) {
      throw new IllegalArgumentException("The timeout cannot be negative.");
    }
    closeAfter(timeout);
  }

  /** With time to spare, Kafka sends what is in flight and aborts an open transaction. */
  private void closeAfter(Duration timeout) {
    tellAll();
    if (closed) {
      return;
    }
    closed = true;
    if (timeout.isZero()) {
      unanswered.clear();
      connection.dropPlain();
    } else if (transactionManager == null) {
      connection.flushPlain();
      tellAll();
    } else {
      answer(null);
      transactionManager.abortIfOpen();
    }
  }

  @Override
  public List<PartitionInfo> partitionsFor(String topic) {
    return partitions.of(topic);
  }

  @Override
  public Map<MetricName, ? extends Metric> metrics() {
    return ZeroMetrics.create();
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata group) {
    throw new EngineFailure("The simulated Kafka has no consumer groups to commit offsets to.");
  }

  @Override
  public void registerMetricForSubscription(KafkaMetric metric) {}

  @Override
  public void unregisterMetricFromSubscription(KafkaMetric metric) {}

  @Override
  public Uuid clientInstanceId(Duration timeout) {
    return Uuid.ZERO_UUID;
  }
}
