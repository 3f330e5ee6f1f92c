package dev.tidemark.guard;

import static dev.tidemark.guard.Fields.field;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.transformations.SideOutputTransformation;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.jspecify.annotations.Nullable;

/**
 * Under a named timeline, a replay that nobody announced is too late. So each of Flink's operators
 * that would drop it must have a late output which the job reads.
 */
final class LateOutputs {
  /** Windows and patterns have the first of these fields, and interval joins the other two. */
  private static final List<String> TAGS =
      List.of("lateDataOutputTag", "leftLateDataOutputTag", "rightLateDataOutputTag");

  private LateOutputs() {}

  /** Only the first such operator on each path from the guard counts. No replay gets past it. */
  static Optional<Transformation<?>> firstWithout(
      Transformation<?> guard, Set<Transformation<?>> steps) {
    Set<Transformation<?>> seen = new HashSet<>();
    Deque<Transformation<?>> writers = new ArrayDeque<>(List.of(guard));
    while (!writers.isEmpty()) {
      for (Transformation<?> reader : readers(writers.remove(), steps)) {
        Object operator = operatorOf(reader);
        List<String> tags = lateTagsOf(operator);
        if (!tags.stream().allMatch(tag -> isRead(reader, field(operator, tag), steps))) {
          return Optional.of(reader);
        }
        if (tags.isEmpty() && seen.add(reader)) {
          writers.add(reader);
        }
      }
    }
    return Optional.empty();
  }

  private static List<Transformation<?>> readers(
      Transformation<?> writer, Set<Transformation<?>> steps) {
    return steps.stream()
        .filter(step -> step.getInputs().contains(writer))
        .collect(Collectors.toList());
  }

  /** A window may be an operator or a factory, with the same fields. */
  private static @Nullable Object operatorOf(Transformation<?> step) {
    Object factory = field(step, "operatorFactory");
    return factory instanceof SimpleOperatorFactory
        ? ((SimpleOperatorFactory<?>) factory).getOperator()
        : factory;
  }

  private static List<String> lateTagsOf(@Nullable Object operator) {
    Object assigner = field(operator, "windowAssigner");
    boolean byTheClock =
        Boolean.TRUE.equals(field(operator, "isProcessingTime"))
            || (assigner instanceof WindowAssigner
                && !((WindowAssigner<?, ?>) assigner).isEventTime());
    return (byTheClock ? Stream.<String>empty() : TAGS.stream())
        .filter(tag -> Fields.has(operator, tag))
        .collect(Collectors.toList());
  }

  /** A side output is among the job's steps only if an operator or a sink reads it. */
  private static boolean isRead(
      Transformation<?> writer, @Nullable Object tag, Set<Transformation<?>> steps) {
    return readers(writer, steps).stream()
        .filter(SideOutputTransformation.class::isInstance)
        .anyMatch(side -> ((SideOutputTransformation<?>) side).getOutputTag().equals(tag));
  }

  static IllegalStateException refusal(Transformation<?> reader) {
    return new IllegalStateException(
        "WatermarkGuard has a named timeline, but \""
            + reader.getName()
            + "\" has no late output that the job reads. If a deployment read old events under"
            + " the same name, it would drop them all. Call sideOutputLateData, and write that"
            + " output somewhere. Or accept the risk with Flink's option `"
            + Timeline.DROP_LATE.key()
            + ": true`.");
  }
}
