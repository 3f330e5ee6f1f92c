package dev.tidemark.query.run;

import org.apache.calcite.rel.RelNode;

/** A step of a plan, with all before it, ready to run any number of times. */
public interface Rows {
  void forEach(Shelf shelf, RowSink out);

  /**
   * @throws IllegalArgumentException if it has a step that nothing here runs
   */
  static Rows of(RelNode plan) {
    return new Steps(plan.getCluster().getRexBuilder()).of(plan, Steps.allOf(plan));
  }
}
