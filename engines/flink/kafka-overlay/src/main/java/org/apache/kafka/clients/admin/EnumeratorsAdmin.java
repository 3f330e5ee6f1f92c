package org.apache.kafka.clients.admin;

import dev.tidemark.flink.kafka.source.TopicView;

/**
 * The admin client of a KafkaSource's enumerator. The one for a main method explains each call that
 * is not simulated, but is defined at run time for that, and so costs each trial new class loaders.
 */
final class EnumeratorsAdmin extends KafkaAdminClient {
  private final TopicView topics;

  EnumeratorsAdmin(TopicView topics) {
    this.topics = topics;
  }

  @Override
  TopicView topics() {
    return topics;
  }
}
