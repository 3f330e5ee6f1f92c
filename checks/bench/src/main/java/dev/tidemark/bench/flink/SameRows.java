package dev.tidemark.bench.flink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.spec.Contract;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.taps.Rows;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.trial.Recording;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.Envelope;
import dev.tidemark.workload.Scenario;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.flink.util.FileUtils;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Holds a trial with its faults to a MiniCluster that reads the same bytes from a real Kafka: both
 * must commit the same keys and values to the first output. It takes specs under {@code compare},
 * where nothing is late, of jobs that are on the class path and know {@code --brokers} and {@code
 * --prefix}, as the generator's do.
 */
public final class SameRows implements Recording {
  private record Row(String key, String value) {
    Row(byte @Nullable [] key, byte @Nullable [] value) {
      this(text(key), text(value));
    }

    private static String text(byte @Nullable [] bytes) {
      return bytes == null ? "null" : new String(bytes, ISO_8859_1);
    }
  }

  private final LoadedSpec loaded;
  private final String prefix;
  private final List<String> topics;
  private final Map<String, Integer> partitions = new HashMap<>();
  private final List<ProducerRecord<byte[], byte[]>> input = new ArrayList<>();
  private final List<Row> simulated = new ArrayList<>();

  private SameRows(Path spec, String prefix) {
    loaded = SpecFile.load(spec, List.of("workload.edges.negative-time=never"));
    this.prefix = prefix;
    topics = loaded.spec().contract().inputs().keySet().stream().map(prefix::concat).toList();
  }

  /** Takes specs, and exits with 1 unless all of them agree. The Nth runs the seed N. */
  public static void main(String[] specs) throws Exception {
    Path folder = Files.createTempDirectory("same-rows");
    int agreed = 0;
    RealFlink flink = new RealFlink();
    try (RealKafka kafka = new RealKafka(folder)) {
      for (int seed = 0; seed < specs.length; seed++) {
        SameRows job = new SameRows(Path.of(specs[seed]), "job" + seed + "-");
        String difference = job.difference(seed, kafka, flink);
        String same = "the same " + job.simulated.size() + " rows";
        System.out.println(specs[seed] + ": " + (difference == null ? same : difference));
        agreed += difference == null ? 1 : 0;
      }
    } finally {
      flink.stop();
      FileUtils.deleteDirectory(folder.toFile());
    }
    System.out.println(agreed + " of " + specs.length + " jobs agree.");
    System.exit(agreed == specs.length ? 0 : 1);
  }

  @Override
  public void began(Scenario scenario) {
    input.clear();
    simulated.clear();
    InputRecords.forEach(scenario, topics, input::add);
    topics.forEach(it -> partitions.put(it, scenario.workload().partitions(topics.indexOf(it))));
  }

  @Override
  public void committed(Rows rows) {
    for (int row = 0; rows.output() == 0 && row < rows.size(); row++) {
      Envelope envelope = rows.envelope(row);
      byte[] value = Arrays.copyOfRange(rows.bytes(), rows.start(row), rows.start(row + 1));
      simulated.add(
          envelope == null
              ? new Row(null, value)
              : new Row(envelope.key(), envelope.tombstone() ? null : value));
    }
  }

  private @Nullable String difference(long seed, RealKafka kafka, RealFlink flink)
      throws Exception {
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      Verdict verdict = harness.run(seed, new Progress(), this);
      if (verdict.outcome() != Outcome.PASS || simulated.isEmpty()) {
        return "NOT COMPARED, as seed " + seed + " did not pass with rows: " + verdict.reason();
      }
    }
    var output = loaded.spec().contract().outputs().entrySet().iterator().next();
    runForReal(kafka, flink);
    kafka.awaitCommits(prefix + output.getKey());
    List<Row> real =
        kafka.committedRecords(prefix + output.getKey()).stream()
            .map(record -> new Row(record.key(), record.value()))
            .toList();
    Contract.Guarantee guarantee = output.getValue().guarantee();
    return seen(guarantee, real).equals(seen(guarantee, simulated))
        ? null
        : "DIFFERENT in seed %s: %s real rows, and %s simulated. Only real: %s"
            .formatted(
                seed,
                real.size(),
                simulated.size(),
                real.stream().filter(row -> !simulated.contains(row)).limit(3).toList());
  }

  private void runForReal(RealKafka kafka, RealFlink flink) throws Exception {
    for (Map.Entry<String, Integer> topic : partitions.entrySet()) {
      kafka.createForDrawnTimes(topic.getKey(), topic.getValue());
    }
    for (String output : loaded.spec().contract().outputs().keySet()) {
      kafka.createForDrawnTimes(prefix + output, 1);
    }
    kafka.send(input::forEach);
    PipelineSpec pipeline = loaded.spec().pipeline();
    List<String> arguments =
        new ArrayList<>(List.of("--brokers", kafka.address(), "--prefix", prefix));
    pipeline.options().forEach((name, value) -> arguments.addAll(List.of("--" + name, value)));
    flink.await(
        flink.submit(
            pipeline.entryPoint(), pipeline.parallelism(), arguments, pipeline.configuration()));
  }

  /** What a reader who relies on the guarantee has in the end. */
  private static Object seen(Contract.Guarantee guarantee, List<Row> rows) {
    return switch (guarantee) {
      case EXACTLY_ONCE -> rows.stream().collect(Collectors.groupingBy(row -> row));
      case AT_LEAST_ONCE -> new HashSet<>(rows);
      case UPSERT ->
          rows.stream().collect(Collectors.toMap(Row::key, Row::value, (earlier, later) -> later));
    };
  }
}
