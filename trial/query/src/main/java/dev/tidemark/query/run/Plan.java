package dev.tidemark.query.run;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    recurring(common, CommonStep::outline)
        .flatMap(alike -> recurring(alike, step -> step.meaning.get()))
        .forEach(
            places -> {
              Recurrence once = new Recurrence(places);
              places.forEach(step -> step.recurrence = once);
            });
  }

  private static Stream<List<CommonStep>> recurring(
      List<CommonStep> steps, Function<CommonStep, Object> key) {
    return steps.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(alike -> alike.size() > 1);
  }

  @Override
  public void forEach(Shelf shelf, RowSink out) {
    rows.forEach(shelf, out);
  }
}
