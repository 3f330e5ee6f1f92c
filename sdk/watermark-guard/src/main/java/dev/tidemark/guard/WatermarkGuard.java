package dev.tidemark.guard;

import java.util.function.Consumer;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Keeps the watermark across a restore, which Flink does not. Without it, a window operator starts
 * again from the minimum watermark, takes a too-late event for a new one, reopens a window that it
 * had purged, and commits a second, partial total.
 *
 * <pre>{@code
 * WatermarkGuard.of(payments.keyBy(Payment::card)).window(...)
 * }</pre>
 *
 * <p>Put the window directly after it, at the same parallelism. Behind another shuffle, an event on
 * one channel can overtake the saved watermark on another. The guard and the window always run in
 * one task, also where chaining is off, so that an autoscaler cannot scale them apart. An operator
 * with two inputs reads the guard through a shuffle, and is not protected.
 *
 * <p>It restores no watermark after a drain, for inputs that may have changed, or if the watermark
 * had run far ahead of the records. It refuses a restore that hands it another operator's state. A
 * new deployment whose records are all behind the watermark restarts once, without it.
 *
 * <p>Barriers are always aligned on the shuffles above the guard, even if its checkpoints are
 * unaligned. A barrier that overtook records would leave each subtask with a different watermark,
 * and after a rescale no single one would be right for all of a subtask's keys.
 */
public final class WatermarkGuard {
  private WatermarkGuard() {}

  /** Returns the same records under the same keys, with a watermark that survives a restore. */
  public static <T, K> KeyedStream<T, K> of(KeyedStream<T, K> stream) {
    return of(stream, guard -> {});
  }

  /** As {@link #of(KeyedStream)}, with the uid under which savepoints hold the watermark. */
  public static <T, K> KeyedStream<T, K> of(KeyedStream<T, K> stream, String uid) {
    return of(stream, guard -> guard.uid(uid));
  }

  /**
   * As {@link #of(KeyedStream)}, for a window that has a parallelism, a maximum parallelism or a
   * slot sharing group of its own. The guard needs the same, since no shuffle lies between them.
   *
   * <pre>{@code
   * WatermarkGuard.of(keyed, guard -> guard.uid("guard").setParallelism(8))
   * }</pre>
   */
  public static <T, K> KeyedStream<T, K> of(
      KeyedStream<T, K> stream, Consumer<SingleOutputStreamOperator<T>> settings) {
    StreamExecutionEnvironment job = stream.getExecutionEnvironment();
    GuardOperator<T> operator = new GuardOperator<>(Inputs.of(stream));
    Shuffles shuffles = Shuffles.alignAbove(stream.getTransformation());
    operator.whenTranslated(
        () -> {
          shuffles.requireStillWanted();
          Chains.settle(job);
        });
    // Flink keeps only the last of two partitionings in a row. So this adds no shuffle, and the
    // stream's other readers keep their own partitioner.
    SingleOutputStreamOperator<T> guard =
        aligned(stream.keyBy(stream.getKeySelector(), stream.getKeyType()))
            .transform("guard", stream.getType(), operator);
    settings.accept(guard);
    Chains.prepare(job);
    return aligned(new GuardedStream<>(guard, stream));
  }

  private static <T, K> KeyedStream<T, K> aligned(KeyedStream<T, K> shuffle) {
    Shuffles.align(shuffle.getTransformation());
    return shuffle;
  }
}
