package dev.tidemark.flink.plan;

import dev.tidemark.flink.internals.Internals;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.ProcessOperator;
import org.apache.flink.streaming.api.operators.StreamFilter;
import org.apache.flink.streaming.api.operators.StreamFlatMap;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.runtime.operators.windowing.WindowOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the windows for which no record can be late: they read only the results of one other window
 * that allows no lateness. Each of those is stamped after the watermark that has come before it.
 * Only that other window must keep its watermark across a restore.
 */
final class PunctualWindows {
  /** They pass on each record's timestamp, and each watermark, at once. */
  private static final List<Class<?>> PASSING =
      List.of(StreamMap.class, StreamFlatMap.class, StreamFilter.class, ProcessOperator.class);

  private static final String PACKAGE = WindowOperator.class.getPackageName();
  private static final Set<String> FACTORIES =
      Set.of(PACKAGE + ".WindowOperatorFactory", PACKAGE + ".EvictingWindowOperatorFactory");

  private PunctualWindows() {}

  /** By their ids in the stream graph. */
  static Set<Integer> in(StreamGraph graph) {
    return graph.getStreamNodes().stream()
        .filter(node -> isWindow(Operators.operator(node)) && readsTimelyResults(graph, node))
        .map(StreamNode::getId)
        .collect(Collectors.toSet());
  }

  /** The windows in event time for which a record can be late. */
  static Stream<StreamNode> others(StreamGraph graph) {
    return graph.getStreamNodes().stream()
        .filter(node -> isWindow(Operators.operator(node)) && !Operators.isClockWindow(node))
        .filter(node -> !readsTimelyResults(graph, node));
  }

  /** Flink 2 has a factory in the place of a {@code windowAll}. */
  private static boolean isWindow(@Nullable Object operator) {
    return operator instanceof WindowOperator<?, ?, ?, ?, ?>
        || (operator != null && FACTORIES.contains(operator.getClass().getName()));
  }

  /** Beside an idle branch the watermark moves on, and a side output may hold late records. */
  private static boolean readsTimelyResults(StreamGraph graph, StreamNode node) {
    List<StreamEdge> edges = node.getInEdges();
    if (edges.size() != 1 || edges.get(0).getOutputTag() != null) {
      return false;
    }
    StreamNode before = graph.getSourceVertex(edges.get(0));
    Object operator = Operators.operator(before);
    if (operator != null && isWindow(operator)) {
      return Internals.closesWithTheWatermark(operator);
    }
    return operator != null
        && PASSING.contains(operator.getClass())
        && readsTimelyResults(graph, before);
  }
}
