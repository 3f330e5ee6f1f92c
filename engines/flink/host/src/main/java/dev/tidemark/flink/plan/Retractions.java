package dev.tidemark.flink.plan;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.windowing.assigners.MergingWindowAssigner;
import org.apache.flink.streaming.runtime.operators.windowing.WindowOperator;

/**
 * Who chooses a job's deletes. Flink's plan for {@code HAVING} writes an update as a delete and an
 * insert, and that is not the job's mistake. The same in its own code is.
 *
 * @param allPlanned whether the job is SQL from its sources to its sinks
 * @param byNode the operators that a planner chose, by their ids in the stream graph
 * @param around for each of those, its name and the names of all before and after it
 */
public record Retractions(
    boolean allPlanned,
    Map<Integer, Chosen> byNode,
    Map<Integer, Set<String>> around,
    boolean mergesSessions) {
  /** Which of an operator's rows may end as a delete that the job cannot avoid. */
  public enum Chosen {
    /** It passes each row on. */
    NONE,
    /** Each {@code UPDATE_BEFORE} of it has an {@code UPDATE_AFTER}. */
    DELETES,
    ALL_RETRACTIONS
  }

  /** "Steam" is the spelling of Flink before 2.2. */
  private static final Pattern CONVERSION =
      Pattern.compile("TableToDataStr?eam|DataStr?eamToTable");

  private static final Pattern PAIRING =
      Pattern.compile("(Global)?GroupAggregate|Deduplicate|ChangelogNormalize");

  static Retractions of(StreamGraph graph) {
    Map<Integer, Chosen> byNode =
        graph.getStreamNodes().stream()
            .filter(node -> TableOperators.isPlanned(node) || TableOperators.combinesRows(node))
            .collect(Collectors.toMap(StreamNode::getId, Retractions::chosenBy));
    return new Retractions(
        !byNode.isEmpty() && graph.getStreamNodes().stream().noneMatch(Retractions::converts),
        byNode,
        byNode.keySet().stream().collect(Collectors.toMap(id -> id, id -> namesAround(graph, id))),
        graph.getStreamNodes().stream()
            .anyMatch(
                node ->
                    Operators.operator(node) instanceof WindowOperator<?, ?, ?, ?, ?> window
                        && window.getWindowAssigner() instanceof MergingWindowAssigner));
  }

  private static Set<String> namesAround(StreamGraph graph, int id) {
    Set<String> names = new HashSet<>();
    for (boolean before : new boolean[] {true, false}) {
      Set<Integer> seen = new HashSet<>();
      Deque<Integer> next = new ArrayDeque<>(List.of(id));
      while (!next.isEmpty()) {
        StreamNode node = graph.getStreamNode(next.remove());
        names.add(node.getOperatorName());
        (before
                ? node.getInEdges().stream().map(StreamEdge::getSourceId)
                : node.getOutEdges().stream().map(StreamEdge::getTargetId))
            .filter(seen::add)
            .forEach(next::add);
      }
    }
    return names;
  }

  private static Chosen chosenBy(StreamNode node) {
    String name = node.getOperatorName();
    if (converts(node)
        || (name.startsWith("Calc") && !node.getOperatorDescription().contains("where=["))) {
      return Chosen.NONE;
    }
    return PAIRING.matcher(name).lookingAt() ? Chosen.DELETES : Chosen.ALL_RETRACTIONS;
  }

  private static boolean converts(StreamNode node) {
    return CONVERSION.matcher(node.getOperatorName()).lookingAt();
  }
}
