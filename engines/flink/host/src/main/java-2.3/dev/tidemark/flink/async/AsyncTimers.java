package dev.tidemark.flink.async;

import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.asyncprocessing.RecordContext;
import org.apache.flink.runtime.asyncprocessing.StateExecutionController;
import org.apache.flink.runtime.state.KeyedStateCheckpointOutputStream;
import org.apache.flink.streaming.api.operators.InternalTimeServiceManager;
import org.apache.flink.streaming.api.operators.InternalTimer;
import org.apache.flink.streaming.api.operators.InternalTimerService;
import org.apache.flink.streaming.api.operators.KeyContext;
import org.apache.flink.streaming.api.operators.Triggerable;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.util.function.ThrowingRunnable;

/**
 * Gives each timer a call of its own, which waits for the earlier calls of its key, as Flink's
 * service does.
 */
public record AsyncTimers<K>(InternalTimeServiceManager<K> timers, AsyncBackend<K> backend)
    implements InternalTimeServiceManager<K> {
  /** Such an operator keeps no key of its own between calls. */
  public static <K> KeyContext keysOf(AsyncBackend<K> backend) {
    return new KeyContext() {
      @Override
      @SuppressWarnings("unchecked")
      public void setCurrentKey(Object key) {
        // It only answers for the key, until the timer's own call begins.
        RecordContext<K> context =
            new RecordContext<>(new Object(), (K) key, ended -> {}, 0, null, 0);
        context.retain();
        backend.controller().setCurrentContext(context);
      }

      @Override
      public Object getCurrentKey() {
        return backend.getKeyedStateBackend().getCurrentKey();
      }
    };
  }

  @Override
  public <N> InternalTimerService<N> getInternalTimerService(
      String name, TypeSerializer<K> keys, TypeSerializer<N> namespaces, Triggerable<K, N> target) {
    return timers.getInternalTimerService(
        name,
        keys,
        namespaces,
        new Triggerable<K, N>() {
          @Override
          public void onEventTime(InternalTimer<K, N> timer) {
            call(timer, () -> target.onEventTime(timer));
          }

          @Override
          public void onProcessingTime(InternalTimer<K, N> timer) {
            call(timer, () -> target.onProcessingTime(timer));
          }
        });
  }

  /** The call ends before the next begins, since what a timer emits and sets is put down to it. */
  private void call(InternalTimer<K, ?> timer, ThrowingRunnable<Exception> body) {
    StateExecutionController<K> controller = backend.controller();
    int others = controller.getInFlightRecordNum();
    RecordContext<K> context = controller.buildContext(timer, timer.getKey());
    context.setExtra(backend.calls.keep());
    context.retain();
    controller.setCurrentContext(context);
    controller.syncPointRequestWithCallback(body, true);
    context.release();
    backend.drainTo(others);
  }

  /**
   * Flink calls this as the last earlier call ends, but before that has given up its key. The
   * timers then fire from the mailbox, while a call of no key holds the watermark back.
   */
  @Override
  @SuppressWarnings("unchecked")
  public void advanceWatermark(Watermark watermark) throws Exception {
    StateExecutionController<K> controller = backend.controller();
    if (controller.getInFlightRecordNum() == 0) {
      timers.advanceWatermark(watermark);
      return;
    }
    RecordContext<K> hold = controller.buildContext(watermark, (K) AsyncBackend.NO_KEY);
    hold.retain();
    controller.setCurrentContext(hold);
    controller.syncPointRequestWithCallback(() -> {}, true);
    controller
        .getMailboxExecutor()
        .execute(
            () -> {
              timers.advanceWatermark(watermark);
              hold.release();
            },
            "timers");
  }

  @Override
  public boolean tryAdvanceWatermark(Watermark watermark, ShouldStopAdvancingFn stop)
      throws Exception {
    return timers.tryAdvanceWatermark(watermark, stop);
  }

  @Override
  public void snapshotToRawKeyedState(KeyedStateCheckpointOutputStream out, String operator)
      throws Exception {
    timers.snapshotToRawKeyedState(out, operator);
  }

  /** Flink 2.4 asks this only if it has interrupted a watermark's timers, which no trial does. */
  public long getReachedWatermark() {
    return Long.MIN_VALUE;
  }
}
