package dev.tidemark.flink.plan;

import dev.tidemark.taps.WatermarkDuty;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;

/** Finds the operators whose watermarks are used. An assigner discards all that come before it. */
final class WatermarkPaths {
  private final Set<Integer> used = new HashSet<>();
  private final Set<Integer> afterUsers = new HashSet<>();
  private final Predicate<StreamNode> carriesEvents;

  /**
   * @param users the operators that act on event time
   * @param carriesEvents false for an operator that only rules or the like pass through
   */
  WatermarkPaths(StreamGraph graph, List<StreamNode> users, Predicate<StreamNode> carriesEvents) {
    this.carriesEvents = carriesEvents;
    users.forEach(user -> afterUsers.addAll(Operators.from(graph, user)));
    Deque<StreamNode> open = new ArrayDeque<>(users);
    while (!open.isEmpty()) {
      StreamNode node = open.poll();
      if (used.add(node.getId()) && !discardsThem(node)) {
        for (StreamEdge edge : node.getInEdges()) {
          open.add(graph.getStreamNode(edge.getSourceId()));
        }
      }
    }
  }

  private static boolean discardsThem(StreamNode node) {
    return Operators.isAssigner(node) || TableOperators.sendsTheClock(node);
  }

  /**
   * The ids of those of a chain whose watermarks count as its own: all, unless only some are used.
   */
  Set<Integer> speakingFor(List<StreamNode> chain) {
    Set<Integer> ids =
        chain.stream().map(StreamNode::getId).collect(Collectors.toCollection(HashSet::new));
    if (!Collections.disjoint(ids, used)) {
      ids.removeIf(id -> !used.contains(id) && !afterUsers.contains(id));
    }
    if (chain.stream().anyMatch(this::isUsedOrigin)) {
      ids.removeAll(byTheClock(chain));
    }
    return ids;
  }

  /** Those of a chain whose watermarks only end mini-batches. */
  private static Set<Integer> byTheClock(List<StreamNode> chain) {
    Set<Integer> ids = new HashSet<>();
    for (StreamNode node : chain) {
      if (TableOperators.sendsTheClock(node)
          || (!Operators.isAssigner(node)
              && node.getInEdges().stream().anyMatch(edge -> ids.contains(edge.getSourceId())))) {
        ids.add(node.getId());
      }
    }
    return ids;
  }

  boolean isUsedAssigner(StreamNode node) {
    return used.contains(node.getId()) && Operators.isAssigner(node);
  }

  /** Whether it is a source or an assigner whose watermarks are used. */
  boolean isUsedOrigin(StreamNode node) {
    return isUsedAssigner(node) || (used.contains(node.getId()) && node.getInEdges().isEmpty());
  }

  /** Of a chain of operators, from its head down. */
  WatermarkDuty dutyOf(List<StreamNode> chain) {
    boolean isUsed = chain.stream().anyMatch(node -> used.contains(node.getId()));
    if (chain.get(0).getInEdges().isEmpty()) {
      return chain.stream().anyMatch(this::isUsedOrigin) ? WatermarkDuty.USUAL : WatermarkDuty.NONE;
    }
    if (chain.stream().anyMatch(node -> isUsedAssigner(node) && carriesEvents.test(node))) {
      return WatermarkDuty.ASSIGNS;
    }
    boolean passesOn =
        (isUsed || afterUsers.contains(chain.get(0).getId()))
            && chain.stream().noneMatch(WatermarkPaths::discardsThem);
    return passesOn ? WatermarkDuty.USUAL : WatermarkDuty.NONE;
  }
}
