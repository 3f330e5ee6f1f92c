package dev.tidemark.flink.release;

import dev.tidemark.sim.spi.RestartStrategy;
import java.util.Optional;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.functions.AbstractRichFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.WrappingFunction;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.asyncprocessing.operators.AbstractAsyncStateStreamOperator;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.InternalTimerService;
import org.apache.flink.streaming.runtime.operators.asyncprocessing.AsyncKeyOrderedProcessingOperator;

/** The calls that Flink 2 spells in its own way. They also run on the jars of 2.1, 2.2 and 2.4. */
public final class Release {
  /** Whether state can be restored into a version that turns its time to live on or off. */
  public static final boolean MIGRATES_TIME_TO_LIVE = true;

  /** Whether an operator whose two inputs are idle takes the higher of their watermarks. */
  public static final boolean ADVANCES_WHILE_ALL_INPUTS_ARE_IDLE =
      !EnvironmentInformation.getVersion().startsWith("2.1.");

  private Release() {}

  /** Turns off what only this release has, and a trial lacks. */
  public static void adapt(Configuration job) {
    // A thread would watch it. A trial answers all requests by the end of each step.
    job.setString("execution.async-state.active-buffer-timeout", "0");
    job.setString("taskmanager.network.adaptive-partitioner.enabled", "false");
  }

  /** This release has no time characteristic. */
  public static boolean usesIngestionTime(StreamExecutionEnvironment job) {
    return false;
  }

  /** This release takes a restart strategy only from the configuration. */
  public static Optional<RestartStrategy> restartStrategyIn(ExecutionConfig job) {
    return Optional.empty();
  }

  public static void initializeWatermark(InternalTimerService<?> timers, long watermark) {
    timers.initializeWatermark(watermark);
  }

  /**
   * Whether an operator orders its calls by key in another way than Flink's own with asynchronous
   * state.
   */
  public static boolean isAsynchronousInItsOwnWay(Class<?> operator) {
    return AsyncKeyOrderedProcessingOperator.class.isAssignableFrom(operator)
        && !AbstractAsyncStateStreamOperator.class.isAssignableFrom(operator);
  }

  /** A function for Flink 1 links, and then runs with its state never set up. */
  public static boolean isNeverOpened(Object function) {
    if (function instanceof WrappingFunction<?> wrapper) {
      return isNeverOpened(wrapper.getWrappedFunction());
    }
    try {
      function.getClass().getMethod("open", Configuration.class);
      return function.getClass().getMethod("open", OpenContext.class).getDeclaringClass()
          == AbstractRichFunction.class;
    } catch (NoSuchMethodException e) {
      return false;
    }
  }
}
