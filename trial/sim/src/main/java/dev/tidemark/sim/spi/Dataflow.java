package dev.tidemark.sim.spi;

import dev.tidemark.spec.Role;
import java.util.List;
import java.util.Set;

/**
 * The shape of a job. Stages come in topological order. A stage's inputs are numbered by the order
 * of its edges here, and so are its outputs.
 */
public record Dataflow(List<Stage> stages, List<Edge> edges) {
  /**
   * Tasks that run the same code.
   *
   * @param roles {@code WINDOW} and {@code JOIN} mark the stages whose input the oracle taps
   * @param parallelism at the first start
   * @param rescalable whether a rescale may change that. Stages that start with equal parallelism
   *     and may be rescaled keep equal parallelism.
   * @param maxParallelism the most tasks that its state can be divided among
   */
  public record Stage(
      String name, Set<Role> roles, int parallelism, boolean rescalable, int maxParallelism) {
    public Stage(String name, Set<Role> roles, int parallelism, boolean rescalable) {
      this(name, roles, parallelism, rescalable, Integer.MAX_VALUE);
    }
  }

  /** Whether a stage's records were dealt to its tasks, or to those that forward them to it. */
  public boolean isDealtTo(int stage) {
    return edges.stream()
        .anyMatch(
            edge -> edge.to == stage && (edge.dealt || (edge.pointwise && isDealtTo(edge.from))));
  }

  /**
   * Channels between two stages, by their places in {@link #stages}.
   *
   * @param input which of the receiver's logical inputs it feeds; the edges of a union share one
   * @param pointwise whether each task of the wider stage is linked to just one of the other, and
   *     not to all
   * @param dealt whether a record's channel is chosen in turn or by chance, whatever it holds
   */
  public record Edge(int from, int to, int input, boolean pointwise, boolean dealt) {}
}
