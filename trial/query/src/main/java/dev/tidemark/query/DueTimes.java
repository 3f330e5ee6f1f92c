package dev.tidemark.query;

import dev.tidemark.query.sql.Program;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.tools.RelBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The watermarks at which rows of a plan with {@link ClosedWindows} or {@link EventRows} become
 * final.
 */
final class DueTimes {
  /** Beyond so many, only the earliest and the last are kept, which are compared with timers. */
  private static final int MOST = 50_000;

  private DueTimes() {}

  static Program programOf(RelNode plan) {
    return new Program(boundsOf(plan));
  }

  static Program programOf(EventRows plan) {
    RelBuilder rows = RelFactories.LOGICAL_BUILDER.create(plan.rows().getCluster(), null);
    return new Program(rows.push(plan.rows()).project(plan.time(), rows.literal(0L)).build());
  }

  /** Adds the time that a row of that program tells. */
  static void add(List<@Nullable Object> row, NavigableSet<Long> times) {
    if (row.get(0) instanceof LocalDateTime bound && row.get(1) instanceof Number wait) {
      times.add(bound.toInstant(ZoneOffset.UTC).toEpochMilli() + wait.longValue());
    }
    if (times.size() > MOST) {
      times.headSet(times.last(), false).pollLast();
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
