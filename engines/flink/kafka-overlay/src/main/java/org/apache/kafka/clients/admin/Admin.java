package org.apache.kafka.clients.admin;

import java.time.Duration;
import java.util.Collection;

/**
 * The calls of Kafka's interface that are simulated. It is here for the compiler alone, and left
 * out of the jar. So a stand-in can be a concrete class, whatever else the job's client declares.
 */
public interface Admin extends AutoCloseable {
  CreateTopicsResult createTopics(Collection<NewTopic> wanted, CreateTopicsOptions options);

  ListTopicsResult listTopics(ListTopicsOptions options);

  DescribeTopicsResult describeTopics(Collection<String> names, DescribeTopicsOptions options);

  DescribeClusterResult describeCluster(DescribeClusterOptions options);

  void close(Duration timeout);

  @Override
  default void close() {}
}
