import java.time.Duration;
import java.util.*;
import org.apache.flink.api.common.typeutils.base.*;
import org.apache.flink.streaming.api.functions.sink.TwoPhaseCommitSinkFunction;
import org.apache.flink.streaming.connectors.kafka.internals.FlinkKafkaInternalProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.*;

/**
 * A team's own exactly-once Kafka sink, which resumes its transactions. A transaction is "id
 * producer epoch".
 */
public final class TwoPhase extends TwoPhaseCommitSinkFunction<String, String, Void> {
  final String variant, brokers;
  final Map<String, FlinkKafkaInternalProducer<String, String>> producers = new LinkedHashMap<>();
  volatile Exception failure;
  final Properties more = new Properties();

  TwoPhase(String variant, String brokers) {
    super(StringSerializer.INSTANCE, VoidSerializer.INSTANCE);
    this.variant = variant;
    this.brokers = brokers;
  }

  FlinkKafkaInternalProducer<String, String> producer(String id) {
    Properties settings = new Properties();
    settings.put("bootstrap.servers", brokers);
    settings.put("transactional.id", id);
    settings.put("transaction.timeout.ms", "900000");
    settings.put("linger.ms", "1000");
    settings.put("key.serializer", "org.apache.kafka.common.serialization.StringSerializer");
    settings.put("value.serializer", "org.apache.kafka.common.serialization.StringSerializer");
    settings.putAll(more);
    return new FlinkKafkaInternalProducer<>(settings);
  }

  protected String beginTransaction() {
    String id = "copies-" + UUID.randomUUID();
    var producer = producer(id);
    producer.initTransactions();
    producer.beginTransaction();
    String transaction = id + " " + producer.getProducerId() + " " + producer.getEpoch();
    producers.put(transaction, producer);
    return transaction;
  }

  protected void invoke(String transaction, String row, Context context) {
    producers
        .get(transaction)
        .send(
            new ProducerRecord<>("copies", row),
            (metadata, error) -> {
              if (error != null) failure = error;
            });
  }

  protected void preCommit(String transaction) throws Exception {
    if (!variant.equals("no-flush")) producers.get(transaction).flush();
    if (failure != null && !variant.equals("ignores")) throw failure;
  }

  protected void commit(String transaction) {
    producers.get(transaction).commitTransaction();
    producers.remove(transaction).close(Duration.ZERO);
  }

  protected void recoverAndCommit(String transaction) {
    String[] parts = transaction.split(" ");
    var producer = producer(parts[0]);
    try {
      producer.resumeTransaction(Long.parseLong(parts[1]), Short.parseShort(parts[2]));
      producer.commitTransaction();
    } catch (ProducerFencedException | InvalidTxnStateException committedOrEmpty) {
      // As in FlinkKafkaProducer.
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  protected void abort(String transaction) {
    var producer = producers.remove(transaction);
    producer.abortTransaction();
    producer.close(Duration.ZERO);
  }

  protected void recoverAndAbort(String transaction) {
    var producer = producer(transaction.split(" ")[0]);
    producer.initTransactions();
    producer.close(Duration.ZERO);
  }

  public static void main(String[] arguments) throws Exception {
    var payments = In.payments();
    payments.addSink(new TwoPhase(arguments[0], "127.0.0.1:17000")).name("copies").uid("copies");
    payments.getExecutionEnvironment().execute();
  }
}
