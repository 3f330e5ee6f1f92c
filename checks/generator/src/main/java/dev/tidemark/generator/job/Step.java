package dev.tidemark.generator.job;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step of a job, in each of the languages that can state it. */
public interface Step {
  /** The line that makes the DataStream job take this step. Its first word names the step. */
  String terms(Job job);

  /** A {@code SELECT} with these rows, or null if SQL cannot state it. */
  default @Nullable String select(Relation from) {
    return null;
  }

  /** Its entry under {@code contract.stages}, or null if no stage can state it. */
  default @Nullable Map<String, Object> stage(Job job, List<Column> given) {
    return null;
  }

  /** Adds itself to a contract with one {@code window}, unless that cannot state it. */
  default boolean addTo(WindowForm form) {
    return false;
  }

  default List<Column> columnsAfter(List<Column> given) {
    return given;
  }

  /** The same step with a boundary moved, or another mistake of its own. */
  default List<Variant> variants(Job job) {
    return List.of();
  }

  /** A wrong twin of a step. */
  record Variant(String name, Boundary boundary, Step step) {}

  /** What tells a twin from its step. */
  enum Boundary {
    /** Nothing that trials must aim at. The twin is wrong only where it has changed a row. */
    NONE,
    /** A threshold or a tie, which some trial must meet if the contract shows it. */
    VALUE,
    /** A duration, which some trial must outlast. */
    DURATION
  }
}
