package dev.tidemark.verdict;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's operators, and where among them a failure began.
 *
 * @param nodes each after all that it reads
 * @param marked the ids of the operators at fault, of which it is one; empty if that is not known
 */
public record JobMap(List<Node> nodes, List<Integer> marked) {
  /**
   * One operator.
   *
   * @param clause what a SQL operator computes, in the planner's words
   * @param task the name of its lanes in a timeline
   * @param from the ids of those that it reads
   * @param dealt whether its records are dealt out whatever their key, as by a rebalance
   * @param stage its place among the contract's stages that have an operator, if it is one
   * @param functions the names of the classes and lambdas that it is made of, among other words
   */
  public record Node(
      int id,
      String name,
      @Nullable String clause,
      String task,
      List<Integer> from,
      boolean dealt,
      @Nullable Integer stage,
      @Nullable List<String> functions) {
    public Node(
        int id,
        String name,
        @Nullable String clause,
        String task,
        List<Integer> from,
        boolean dealt,
        @Nullable Integer stage) {
      this(id, name, clause, task, from, dealt, stage, null);
    }

    /** Only an experiment needs the functions' names, and they are many. */
    public Node forPeople() {
      return new Node(id, name, clause, task, from, dealt, stage);
    }
  }
}
