package dev.tidemark.guard;

import static dev.tidemark.guard.Fields.field;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.windowing.assigners.MergingWindowAssigner;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;

/** When the operators behind a guard take a record for too late. Its windows decide, if any. */
final class Lateness implements Serializable {
  /** Where no window reads the guard: as soon as the record is behind the watermark. */
  static final Lateness NONE = new Lateness();

  private static final long serialVersionUID = 2;

  private static final long SESSIONS_SLACK_MILLIS = 900_000;

  private final ArrayList<Windows> readers = new ArrayList<>();

  private Lateness() {}

  /** Flink's window operators and their factories have no common type, but these two fields. */
  @SuppressWarnings("unchecked")
  static Lateness of(List<StreamOperatorFactory<?>> factories) {
    Lateness lateness = new Lateness();
    for (StreamOperatorFactory<?> factory : factories) {
      Object window =
          factory instanceof SimpleOperatorFactory
              ? ((SimpleOperatorFactory<?>) factory).getOperator()
              : factory;
      Object assigner = field(window, "windowAssigner");
      Object allowed = field(window, "allowedLateness");
      if (assigner instanceof WindowAssigner && allowed instanceof Long) {
        lateness.readers.add(new Windows((WindowAssigner<Object, ?>) assigner, (Long) allowed));
      }
    }
    return lateness;
  }

  /** Whether a reader drops the record by the restored watermark, and not by the received one. */
  boolean isTooLateOnlyBy(long restored, long received, Object value, long time) {
    if (readers.isEmpty()) {
      return time <= restored && time > received;
    }
    return readers.stream()
        .anyMatch(
            reader ->
                reader.isFarBehind(time, restored)
                    && reader.drop(value, time, restored)
                    && !reader.drop(value, time, received));
  }

  /** The windows of one operator. */
  private static final class Windows implements Serializable {
    private static final long serialVersionUID = 1;

    private final WindowAssigner<Object, ?> assigner;
    private final long allowedMillis;

    Windows(WindowAssigner<Object, ?> assigner, long allowedMillis) {
      this.assigner = assigner;
      this.allowedMillis = allowedMillis;
    }

    /** An open session may yet take a record, and a short gap makes any backlog look too late. */
    boolean isFarBehind(long time, long watermark) {
      return !(assigner instanceof MergingWindowAssigner)
          || (double) time + SESSIONS_SLACK_MILLIS <= watermark;
    }

    boolean drop(Object value, long time, long watermark) {
      return assigner.isEventTime()
          && assigner.assignWindows(value, time, new Clock()).stream()
              .allMatch(window -> (double) window.maxTimestamp() + allowedMillis <= watermark);
    }
  }

  private static final class Clock extends WindowAssigner.WindowAssignerContext {
    @Override
    public long getCurrentProcessingTime() {
      return System.currentTimeMillis();
    }
  }
}
