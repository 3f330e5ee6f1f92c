package dev.tidemark.flink.kafka.source;

import java.util.function.BooleanSupplier;

/** What the consumer of a KafkaSource's own reader talks to. No call waits. */
public interface ConsumersBroker {
  /** A consumer has been made. It says here whether its poll would return anything. */
  void connect(BooleanSupplier hasNews);

  void disconnect(BooleanSupplier hasNews);

  FetchedPartition assign(String topic, int partition);

  void commit(String topic, int partition, long offset);
}
