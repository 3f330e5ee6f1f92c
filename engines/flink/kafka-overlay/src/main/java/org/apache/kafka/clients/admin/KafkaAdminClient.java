package org.apache.kafka.clients.admin;

import static org.apache.kafka.common.KafkaFuture.completedFuture;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.kafka.PartialClass;
import dev.tidemark.flink.kafka.TopicCatalog;
import dev.tidemark.flink.kafka.source.TopicView;
import dev.tidemark.sim.spi.EngineFailure;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.internals.KafkaFutureImpl;

/**
 * Takes the place of Kafka's admin client, for an enumerator, and for a main method that lists,
 * describes or creates topics.
 */
public abstract class KafkaAdminClient extends AdminClient {
  private final Node broker = new Node(0, "broker", 9092);

  /** {@code Admin.create} names it. */
  public static final class TimeoutProcessorFactory {}

  public static KafkaAdminClient createInternal(
      AdminClientConfig config, TimeoutProcessorFactory timeouts) {
    return simulated();
  }

  public static KafkaAdminClient createInternal(
      AdminClientConfig config, TimeoutProcessorFactory timeouts, HostResolver hosts) {
    return simulated();
  }

  TopicView topics() {
    return TopicCatalog.ofMain();
  }

  static KafkaAdminClient simulated() {
    Optional<TopicView> ofAnEnumerator =
        Optional.ofNullable(RunningTask.currentOrNull())
            .flatMap(task -> task.server(TopicView.class));
    if (ofAnEnumerator.isPresent()) {
      return new EnumeratorsAdmin(ofAnEnumerator.get());
    }
    TopicCatalog.requireMain();
    try {
      return (KafkaAdminClient) whole().getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw e.getCause() instanceof EngineFailure own
          ? own
          : new EngineFailure("Kafka's admin client cannot be simulated.", e);
    }
  }

  private static Class<?> whole() throws IllegalAccessException {
    try {
      return MethodHandles.lookup().findClass(KafkaAdminClient.class.getName() + "$Whole");
    } catch (ClassNotFoundException notYet) {
      return MethodHandles.lookup()
          .defineClass(PartialClass.completionOf(KafkaAdminClient.class, "Kafka's admin client"));
    }
  }

  @Override
  public CreateTopicsResult createTopics(Collection<NewTopic> wanted, CreateTopicsOptions options) {
    Map<String, KafkaFuture<Object>> created = new LinkedHashMap<>();
    for (NewTopic topic : wanted) {
      KafkaFutureImpl<Object> outcome = new KafkaFutureImpl<>();
      if (TopicCatalog.ofMain().create(topic.name())) {
        outcome.complete(null);
      } else {
        outcome.completeExceptionally(
            new TopicExistsException("Topic '" + topic.name() + "' already exists."));
      }
      created.put(topic.name(), outcome);
    }
    return make(CreateTopicsResult.class, created);
  }

  @Override
  public ListTopicsResult listTopics(ListTopicsOptions options) {
    Map<String, TopicListing> listed = new LinkedHashMap<>();
    topics().names().forEach(name -> listed.put(name, make(TopicListing.class, name, false)));
    return make(ListTopicsResult.class, completedFuture(listed));
  }

  @Override
  public DescribeTopicsResult describeTopics(
      Collection<String> names, DescribeTopicsOptions options) {
    Map<String, KafkaFuture<TopicDescription>> described = new LinkedHashMap<>();
    for (String name : names) {
      List<TopicPartitionInfo> partitions =
          IntStream.range(0, topics().partitionsOf(name))
              .mapToObj(
                  each -> new TopicPartitionInfo(each, broker, List.of(broker), List.of(broker)))
              .toList();
      described.put(name, completedFuture(new TopicDescription(name, false, partitions)));
    }
    return make(DescribeTopicsResult.class, described);
  }

  @Override
  public DescribeClusterResult describeCluster(DescribeClusterOptions options) {
    return make(
        DescribeClusterResult.class,
        completedFuture(List.of(broker)),
        completedFuture(broker),
        completedFuture("simulated"),
        completedFuture(Set.of()));
  }

  @Override
  public void close(Duration timeout) {}

  /**
   * Later clients have added ids to these constructors. Each value goes to the last place that
   * takes it, and the rest stay null.
   */
  private static <T> T make(Class<T> type, Object... values) {
    Constructor<?> widest =
        Collections.max(
            List.of(type.getDeclaredConstructors()),
            Comparator.comparingInt(Constructor::getParameterCount));
    Object[] arguments = new Object[widest.getParameterCount()];
    for (int place = arguments.length - 1, next = values.length - 1;
        place >= 0 && next >= 0;
        place--) {
      Class<?> wanted = widest.getParameterTypes()[place];
      if (wanted.isPrimitive() || wanted.isInstance(values[next])) {
        arguments[place] = values[next--];
      }
    }
    try {
      widest.setAccessible(true);
      return type.cast(widest.newInstance(arguments));
    } catch (ReflectiveOperationException e) {
      throw new EngineFailure("This version of Kafka's admin client is not simulated.", e);
    }
  }
}
