package com.example.relay;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.common.typeutils.base.VoidSerializer;
import org.apache.flink.streaming.api.functions.sink.TwoPhaseCommitSinkFunction;
import org.apache.flink.streaming.connectors.kafka.internals.FlinkKafkaInternalProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;

/** An exactly-once Kafka sink. A transaction is its id, its producer's id and its epoch. */
@SuppressWarnings("deprecation")
final class OwnTransactions extends TwoPhaseCommitSinkFunction<String, String, Void> {
  private static final long serialVersionUID = 1;

  private final boolean heedsErrors;
  private final Map<String, FlinkKafkaInternalProducer<String, String>> open = new HashMap<>();
  private final AtomicReference<Exception> failure = new AtomicReference<>();

  OwnTransactions(boolean heedsErrors) {
    super(StringSerializer.INSTANCE, VoidSerializer.INSTANCE);
    this.heedsErrors = heedsErrors;
  }

  private static FlinkKafkaInternalProducer<String, String> connect(String transaction) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", "kafka:9092");
    settings.put("transactional.id", transaction.split(" ", -1)[0]);
    settings.put("transaction.timeout.ms", "900000");
    settings.put("key.serializer", "org.apache.kafka.common.serialization.StringSerializer");
    settings.put("value.serializer", settings.get("key.serializer"));
    return new FlinkKafkaInternalProducer<>(settings);
  }

  private FlinkKafkaInternalProducer<String, String> producerOf(String transaction) {
    return Objects.requireNonNull(open.get(transaction));
  }

  @Override
  protected String beginTransaction() {
    String id = "relay-" + UUID.randomUUID();
    var producer = connect(id);
    producer.initTransactions();
    producer.beginTransaction();
    String transaction = id + " " + producer.getProducerId() + " " + producer.getEpoch();
    open.put(transaction, producer);
    return transaction;
  }

  @Override
  protected void invoke(String transaction, String row, Context context) {
    var unused =
        producerOf(transaction)
            .send(
                new ProducerRecord<>("relayed", row),
                (sent, error) -> failure.compareAndSet(null, error));
  }

  @Override
  protected void preCommit(String transaction) throws Exception {
    producerOf(transaction).flush();
    if (heedsErrors && failure.get() != null) {
      throw failure.get();
    }
  }

  @Override
  protected void commit(String transaction) {
    producerOf(transaction).commitTransaction();
    producerOf(transaction).close(Duration.ZERO);
  }

  @Override
  protected void recoverAndCommit(String transaction) {
    String[] parts = transaction.split(" ", -1);
    var producer = connect(transaction);
    try {
      producer.resumeTransaction(Long.parseLong(parts[1]), Short.parseShort(parts[2]));
      producer.commitTransaction();
    } catch (ProducerFencedException | InvalidTxnStateException committedOrEmpty) {
      // As in FlinkKafkaProducer.
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  @Override
  protected void abort(String transaction) {
    var producer = connect(transaction);
    producer.initTransactions();
    producer.close(Duration.ZERO);
  }
}
