import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.flink.runtime.state.*;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.sink.RichSinkFunction;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * An at-least-once sink with a producer of its own. The variants differ in how a checkpoint waits
 * for the records. All heed errors.
 */
public final class Waits extends RichSinkFunction<String> implements CheckpointedFunction {
  final String variant, brokers;
  transient KafkaProducer<String, String> producer;
  transient List<Future<RecordMetadata>> sent;
  transient Semaphore answered;
  volatile Exception failure;

  Waits(String variant, String brokers) {
    this.variant = variant;
    this.brokers = brokers;
  }

  public void initializeState(FunctionInitializationContext context) {
    producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", brokers),
            new StringSerializer(),
            new StringSerializer());
    sent = new ArrayList<>();
    answered = new Semaphore(0);
  }

  public void invoke(String row, Context context) {
    String card = row.substring(row.indexOf("\"card\":")).split("\"")[3];
    Semaphore answers = answered;
    sent.add(
        producer.send(
            new ProducerRecord<>("copies", card, row),
            (metadata, error) -> {
              if (error != null) failure = error;
              answers.release();
            }));
  }

  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    switch (variant) {
      case "last-only" -> {
        if (!sent.isEmpty()) sent.get(sent.size() - 1).get();
      }
      case "gives-up" -> {
        try {
          for (var each : sent) each.get(1, TimeUnit.SECONDS);
        } catch (TimeoutException slow) {
          // Goes on, so as not to hold the checkpoint up.
        }
      }
      case "ignores-result" -> answered.tryAcquire(sent.size(), 1, TimeUnit.SECONDS);
      case "no-wait" -> {}
      default -> {
        for (var each : sent) each.get();
      }
    }
    sent.clear();
    answered = new Semaphore(0);
    if (failure != null) throw failure;
  }

  public void close() {
    if (producer != null) producer.close(Duration.ZERO);
  }

  public static void main(String[] arguments) throws Exception {
    var payments = In.payments();
    payments.addSink(new Waits(arguments[0], "127.0.0.1:17000")).name("copies").uid("copies");
    payments.getExecutionEnvironment().execute();
  }
}
