package dev.tidemark.workload.aim;

import dev.tidemark.spec.stages.Graph;
import dev.tidemark.workload.draw.Needs;
import java.util.List;
import java.util.Map;

/**
 * A query as stages, as far as those can say it.
 *
 * @param frames the window stages that stand for an {@code OVER}, each with the most rows of its
 *     frame. Such a stage has a window for each record, which reaches back by its size.
 * @param unseen the comparisons and roundings that the stages lack
 */
public record QuerySketch(
    Graph graph, Map<String, Integer> frames, List<String> unseen, Needs needs) {
  /**
   * In place of a frame's rows: the stage keeps the one record that has its minimum or maximum. One
   * without a key may have a multiple of this, and keeps so many.
   */
  public static final int FOREMOST = -1;
}
