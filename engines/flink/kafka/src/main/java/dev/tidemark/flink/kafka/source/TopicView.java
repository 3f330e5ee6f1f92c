package dev.tidemark.flink.kafka.source;

import java.util.Set;

/** The topics as an admin client sees them. */
public interface TopicView {
  Set<String> names();

  int partitionsOf(String topic);
}
