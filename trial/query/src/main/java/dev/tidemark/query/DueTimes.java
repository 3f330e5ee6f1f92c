package dev.tidemark.query;

import dev.tidemark.query.sql.Program;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.tools.RelBuilder;
import org.jspecify.annotations.Nullable;

/** The watermarks at which rows of a plan with {@link ClosedWindows} become final. */
final class DueTimes {
  private DueTimes() {}

  static Program programOf(RelNode plan) {
    return new Program(boundsOf(plan));
  }

  /** Adds the time that a row of that program tells. */
  static void add(List<@Nullable Object> row, Set<Long> times) {
    if (row.get(0) instanceof LocalDateTime bound && row.get(1) instanceof Number wait) {
      times.add(bound.toInstant(ZoneOffset.UTC).toEpochMilli() + wait.longValue());
    }
  }

  /** A bound and its milliseconds, from the last steps that still have one. */
  private static RelNode boundsOf(RelNode step) {
    RelBuilder rows = RelFactories.LOGICAL_BUILDER.create(step.getCluster(), null);
    Map<Integer, Long> bounds = ClosedWindows.bounds(step).orElse(Map.of());
    if (bounds.isEmpty()) {
      step.getInputs().forEach(input -> rows.push(boundsOf(input)));
      return rows.union(true, step.getInputs().size()).build();
    }
    var bound = Collections.max(bounds.entrySet(), Map.Entry.comparingByKey());
    return rows.push(step)
        .project(rows.field(bound.getKey()), rows.literal(bound.getValue()))
        .build();
  }
}
