package dev.tidemark.flink.internals;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks into the job's own copy of {@code WatermarkGuard}, which may be of any release. */
public final class GuardInternals {
  public static final String OPERATOR = "dev.tidemark.guard.GuardOperator";

  private GuardInternals() {}

  /** What keeps a guard from trusting its watermark in the next deployment. */
  public static Set<String> unknownInputs(@Nullable Object operator) {
    if (operator == null
        || !operator.getClass().getName().equals(OPERATOR)
        || Stream.of(operator.getClass().getDeclaredFields())
            .noneMatch(field -> field.getType().getName().equals("dev.tidemark.guard.Inputs"))) {
      return Set.of();
    }
    Object inputs = Reflection.get(operator, "inputs");
    return Reflection.get(inputs, "unknown");
  }
}
