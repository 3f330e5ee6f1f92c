package dev.tidemark.guard;

import static dev.tidemark.guard.Fields.field;

import java.io.Serializable;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.jspecify.annotations.Nullable;

/** When the operator behind a guard takes a record for too late. */
final class Lateness implements Serializable {
  /** Of an operator that is no window: as soon as the record is behind the watermark. */
  static final Lateness NONE = new Lateness(null, 0);

  private static final long serialVersionUID = 1;

  private final @Nullable WindowAssigner<Object, ?> assigner;
  private final long allowedMillis;

  private Lateness(@Nullable WindowAssigner<Object, ?> assigner, long allowedMillis) {
    this.assigner = assigner;
    this.allowedMillis = allowedMillis;
  }

  /** Flink's window operators and their factories have no common type, but these two fields. */
  @SuppressWarnings("unchecked")
  static Lateness of(StreamOperatorFactory<?> factory) {
    Object window =
        factory instanceof SimpleOperatorFactory
            ? ((SimpleOperatorFactory<?>) factory).getOperator()
            : factory;
    Object assigner = field(window, "windowAssigner");
    Object allowed = field(window, "allowedLateness");
    return assigner instanceof WindowAssigner && allowed instanceof Long
        ? new Lateness((WindowAssigner<Object, ?>) assigner, (Long) allowed)
        : NONE;
  }

  boolean isTooLate(Object value, long time, long watermark) {
    if (assigner == null) {
      return time <= watermark;
    }
    return assigner.isEventTime()
        && assigner.assignWindows(value, time, new Clock()).stream()
            .allMatch(window -> (double) window.maxTimestamp() + allowedMillis <= watermark);
  }

  private static final class Clock extends WindowAssigner.WindowAssignerContext {
    @Override
    public long getCurrentProcessingTime() {
      return System.currentTimeMillis();
    }
  }
}
