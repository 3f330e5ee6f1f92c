package dev.tidemark.flink.plan;

import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.KeyedProcessOperator;
import org.jspecify.annotations.Nullable;

/**
 * Knows the operators that SQL is planned into. It goes by names, as most hosts lack the classes.
 */
final class TableOperators {
  private static final String RUNTIME = "org.apache.flink.table.runtime.";

  private TableOperators() {}

  /** Asking such an operator's factory for its class would compile it. */
  static boolean isGenerated(StreamNode node) {
    return is(node, "CodeGenOperatorFactory");
  }

  static boolean isPlanned(StreamNode node) {
    return isFromRuntime(Operators.operator(node));
  }

  static boolean isAssigner(StreamNode node) {
    return is(node, "WatermarkAssignerOperatorFactory");
  }

  /** Whether it sends the clock in the place of its input's watermarks, to end mini-batches. */
  static boolean sendsTheClock(StreamNode node) {
    return is(node, "ProcTimeMiniBatchAssignerOperator");
  }

  /** Whether it runs a WATERMARK clause inside a source. */
  static boolean isGenerator(Object watermarks) {
    return is(watermarks, "DefaultWatermarkGenerator");
  }

  /** A window's ranking and its deduplication have the class of its aggregate. */
  static boolean isWindow(StreamNode node) {
    return is(node, "AggregateWindowOperator")
        || (is(node, "WindowAggOperator") && node.getOperatorName().contains("WindowAggregate"));
  }

  /** Whether it adds a window's events up before the shuffle. */
  static boolean isFirstPhase(StreamNode node) {
    return is(node, "LocalSlicingWindowAggOperator");
  }

  static boolean feedsPartials(StreamNode node, StreamNode window) {
    return isFirstPhase(node)
        && node.getOutEdges().size() == 1
        && node.getOutEdges().get(0).getTargetId() == window.getId();
  }

  static boolean mergesPartials(StreamNode window, StreamGraph graph) {
    return window.getInEdges().stream()
        .anyMatch(edge -> feedsPartials(graph.getStreamNode(edge.getSourceId()), window));
  }

  /** Whether a row that it emits may stand for several records, or for an earlier one. */
  static boolean combinesRows(StreamNode node) {
    Object operator = Operators.operator(node);
    return isFirstPhase(node)
        || is(node, "MapBundleOperator")
        || (node.getStateKeySerializer() != null
            && (isFromRuntime(operator) || isFromRuntime(node.getStateKeySerializer())));
  }

  /** Whether it is a ChangelogNormalize with no mini-batch. */
  static boolean normalizesAtOnce(StreamNode node) {
    return Operators.operator(node) instanceof KeyedProcessOperator<?, ?, ?> keyed
        && is(keyed.getUserFunction(), "ProcTimeDeduplicateKeepLastRowFunction");
  }

  static boolean startsAtWatermarkZero(StreamNode node) {
    return isAssigner(node)
        || isFirstPhase(node)
        || is(node, "WindowAggOperator")
        || is(node, "RowTimeMiniBatchAssginerOperator");
  }

  private static boolean is(StreamNode node, String simpleName) {
    return is(Operators.operator(node), simpleName);
  }

  private static boolean is(@Nullable Object part, String simpleName) {
    return part != null
        && isFromRuntime(part)
        && part.getClass().getSimpleName().equals(simpleName);
  }

  private static boolean isFromRuntime(@Nullable Object part) {
    return part != null && part.getClass().getName().startsWith(RUNTIME);
  }
}
