package dev.tidemark.flink.kafka;

import dev.tidemark.determinism.runtime.ClientFiles;
import dev.tidemark.flink.kafka.source.TopicView;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.spec.Spec;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The topics as a main method's admin client sees them. Nothing that it does changes a trial's. */
public final class TopicCatalog implements TopicView {
  /** Each trial has a thread of its own. */
  private static final ThreadLocal<@Nullable TopicCatalog> OF_TRIAL = new ThreadLocal<>();

  private final Map<String, Integer> partitions = new TreeMap<>();
  private final int usualPartitions;

  private TopicCatalog(Spec spec, int usualPartitions) {
    this.usualPartitions = usualPartitions;
    Topics topics = Topics.of(spec);
    topics
        .inputs()
        .forEach(
            (topic, input) ->
                partitions.put(
                    topic,
                    Objects.requireNonNull(spec.workload().inputs().get(input)).partitions()));
    topics.outputs().keySet().forEach(this::create);
  }

  static void serveMain(Spec spec, int usualPartitions) {
    OF_TRIAL.set(new TopicCatalog(spec, usualPartitions));
  }

  public static void requireMain() {
    if (ClientFiles.current() == null) {
      throw new EngineFailure(
          "A task uses Kafka's admin client, which is simulated only for the main method and for a KafkaSource.");
    }
  }

  public static TopicCatalog ofMain() {
    requireMain();
    return Objects.requireNonNull(OF_TRIAL.get());
  }

  @Override
  public Set<String> names() {
    return partitions.keySet();
  }

  /** False if it exists, as the contract's topics do at every deployment but a job's first. */
  public boolean create(String topic) {
    return partitions.putIfAbsent(topic, usualPartitions) == null;
  }

  /** A topic that a job asks about is taken to exist. */
  @Override
  public int partitionsOf(String topic) {
    return partitions.getOrDefault(topic, usualPartitions);
  }
}
