package dev.tidemark.flink.plan;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.determinism.hooks.ParsedSql;
import dev.tidemark.flink.internals.SavedSteps;
import dev.tidemark.spec.PipelineSpec;
import java.lang.ref.WeakReference;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TimeZone;
import java.util.function.Supplier;

/**
 * The plans of the latest scripts, which last from one execution to the next. A plan is made apart
 * from the seed, and even its first execution runs a copy. So no trial can tell who made it.
 */
final class ScriptPlans {
  /** Seeds choose among thirty machines. */
  private static final int MOST = 64;

  private record Kept(
      WeakReference<ClassLoader> userCode, List<Object> givens, Optional<SavedSteps> plan) {}

  private static final Deque<Kept> LATEST = new ArrayDeque<>();

  private ScriptPlans() {}

  /** Empty if the plan cannot be saved. */
  static Optional<SavedSteps> of(
      PipelineSpec pipeline, ClassLoader userCode, Supplier<Optional<SavedSteps>> planner) {
    List<Object> givens =
        List.of(
            pipeline.files(),
            ParsedSql.replacements(),
            pipeline.configuration(),
            pipeline.environment(),
            pipeline.parallelism(),
            TimeZone.getDefault().getID(),
            Locale.getDefault(),
            Charset.defaultCharset());
    return Sandbox.inOtherProcess(
        () -> {
          for (Kept each : LATEST) {
            if (each.userCode.refersTo(userCode) && each.givens.equals(givens)) {
              return each.plan;
            }
          }
          Optional<SavedSteps> plan = planner.get();
          // A trial that reused the plan would not meet the refusal.
          if (!Sandbox.hasRefused()) {
            LATEST.addFirst(new Kept(new WeakReference<>(userCode), givens, plan));
          }
          if (LATEST.size() > MOST) {
            LATEST.removeLast();
          }
          return plan;
        });
  }
}
