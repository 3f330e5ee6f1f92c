package dev.tidemark.query.run;

import java.util.List;
import org.apache.calcite.rel.RelNode;

/** All the steps of one query. */
public final class Plan implements Rows {
  final List<CommonStep> common;
  private final Rows rows;

  /**
   * @throws IllegalArgumentException if it has a step that nothing here runs
   */
  public Plan(RelNode last) {
    Steps steps = new Steps(last.getCluster().getRexBuilder());
    rows = steps.of(last, Steps.allOf(last));
    common = List.copyOf(steps.common);
  }

  @Override
  public void forEach(Shelf shelf, RowSink out) {
    rows.forEach(shelf, out);
  }
}
