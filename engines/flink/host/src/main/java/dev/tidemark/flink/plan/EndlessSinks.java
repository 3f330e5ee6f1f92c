package dev.tidemark.flink.plan;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.runtime.operators.sink.SinkWriterOperatorFactory;

/**
 * The sinks that must not learn that a trial's input ends. Their {@code endInput} and {@code
 * finish} are code that a job which never ends never runs: they close every file and commit at
 * once, which hides some mistakes and makes others. So each writer and all that follows it are not
 * told.
 */
final class EndlessSinks {
  private final Set<Sink<?>> sinks = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Integer> writers = new HashSet<>();
  private final Set<Integer> spared = new HashSet<>();

  void add(Sink<?> sink) {
    sinks.add(sink);
  }

  void addWriter(int id) {
    writers.add(id);
  }

  void findIn(StreamGraph graph) {
    for (StreamNode node : graph.getStreamNodes()) {
      if (writers.contains(node.getId())
          || (node.getOperatorFactory() instanceof SinkWriterOperatorFactory<?, ?> writer
              && sinks.contains(writer.getSink()))) {
        spared.addAll(Operators.from(graph, node));
      }
    }
  }

  boolean includes(StreamNode node) {
    return spared.contains(node.getId());
  }
}
