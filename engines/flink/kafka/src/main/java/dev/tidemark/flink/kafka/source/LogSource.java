package dev.tidemark.flink.kafka.source;

import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.sim.spi.StartingTime;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.DeserializationSchema.InitializationContext;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.util.UserCodeClassLoader;

/** Reads topics of the simulated log with the job's decoder, one split for each partition. */
public final class LogSource<T> implements BoundSource<T, LogSplit> {
  private static final long serialVersionUID = 1;

  private final String name;
  private final TreeMap<String, String> inputsByTopic;
  private final RecordDecoder<T> decoder;
  private final WatermarkStrategy<T> watermarks;
  private final Fetching fetching;
  private final boolean spareReadersAreIdle;
  private final Lifetime lifetime;

  public LogSource(
      String name,
      Map<String, String> inputsByTopic,
      RecordDecoder<T> decoder,
      WatermarkStrategy<T> watermarks,
      Fetching fetching,
      boolean spareReadersAreIdle,
      Lifetime lifetime) {
    this.lifetime = lifetime;
    this.spareReadersAreIdle = spareReadersAreIdle;
    this.fetching = fetching;
    this.watermarks = watermarks;
    this.name = name;
    this.inputsByTopic = new TreeMap<>(inputsByTopic);
    this.decoder = decoder;
  }

  public Fetching fetching() {
    return fetching;
  }

  public List<StartingTime> startingTimes() {
    return inputsByTopic.keySet().stream()
        .flatMap(topic -> StartingTimes.askedBy(fetching.start().chooser(), topic).stream())
        .toList();
  }

  @Override
  public List<String> topics() {
    return List.copyOf(inputsByTopic.values());
  }

  @Override
  public WatermarkStrategy<T> watermarks() {
    return watermarks;
  }

  @Override
  public boolean spareReadersAreIdle() {
    return spareReadersAreIdle;
  }

  @Override
  public int spareReaders(int readers, ToIntFunction<String> partitions) {
    BitSet busy = new BitSet();
    inputsByTopic.forEach(
        (topic, input) ->
            IntStream.range(0, partitions.applyAsInt(input))
                .forEach(partition -> busy.set(Assignments.owner(topic, partition, readers))));
    return readers - busy.cardinality();
  }

  @Override
  public boolean endsInProduction() {
    return lifetime != Lifetime.ENDLESS;
  }

  @Override
  public boolean startMoves() {
    return inputsByTopic.keySet().stream().anyMatch(fetching.start()::moves);
  }

  @Override
  public List<LogSplit> initialSplits() {
    return assignments(RunningTask.current()).initial();
  }

  @Override
  public SourceReader<T, LogSplit> createReader(SourceReaderContext context) throws Exception {
    decoder.open(
        new InitializationContext() {
          @Override
          public MetricGroup getMetricGroup() {
            return context.metricGroup().addGroup("deserializer");
          }

          @Override
          public UserCodeClassLoader getUserCodeClassLoader() {
            return context.getUserCodeClassLoader();
          }
        });
    RunningTask task = RunningTask.current();
    int partitions = topics().stream().mapToInt(task.host().log()::partitions).sum();
    SourceEnd end = task.binding(SourceEnd.Owner.class).ends().of(task.host(), name, partitions);
    return new LogReader<>(
        task,
        topics(),
        decoder,
        end,
        seeker(task),
        assignments(task),
        fetching.committedOnly(),
        lifetime);
  }

  private Assignments assignments(RunningTask task) {
    return new Assignments(inputsByTopic, fetching.discovery(), task.host(), seeker(task));
  }

  private Seeker seeker(RunningTask task) {
    return new Seeker(
        fetching.start(), inputsByTopic, task.host(), task.binding(Seeker.Owner.class).offsets());
  }

  @Override
  public SimpleVersionedSerializer<LogSplit> getSplitSerializer() {
    return new LogSplit.Serializer(fetching.connector());
  }
}
