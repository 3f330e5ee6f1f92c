package org.apache.flink.connector.kafka.util;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.kafka.KafkaBinding;
import dev.tidemark.flink.kafka.broker.Broker;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of the connector's queries to a broker. A sink that pools its transactional ids
 * finds lingering transactions this way.
 */
public final class AdminUtils {
  private AdminUtils() {}

  /** A sink has no admin client. */
  public static Set<String> getTopicsByPattern(@Nullable Admin admin, Pattern pattern) {
    Collection<String> all =
        admin == null
            ? broker().topics()
            : answer(admin.listTopics(new ListTopicsOptions()).names());
    return new TreeSet<>(all.stream().filter(pattern.asMatchPredicate()).toList());
  }

  public static Map<String, TopicDescription> getTopicMetadata(Admin admin, Pattern pattern) {
    return getTopicMetadata(admin, getTopicsByPattern(admin, pattern));
  }

  public static Map<String, TopicDescription> getTopicMetadata(
      Admin admin, Collection<String> topics) {
    return answer(admin.describeTopics(topics, new DescribeTopicsOptions()).allTopicNames());
  }

  private static <T> T answer(KafkaFuture<T> complete) {
    return complete.toCompletionStage().toCompletableFuture().join();
  }

  public static Collection<TransactionListing> getOpenTransactionsForTopics(
      Admin unused, Collection<String> topics) {
    return broker().ongoing(topics).entrySet().stream()
        .map(
            id ->
                new TransactionListing(
                    id.getKey(), id.getValue().producerId(), TransactionState.ONGOING))
        .toList();
  }

  private static Broker broker() {
    return RunningTask.current().binding(KafkaBinding.class).broker();
  }
}
