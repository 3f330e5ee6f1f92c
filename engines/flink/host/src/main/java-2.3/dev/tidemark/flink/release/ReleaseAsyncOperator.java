package dev.tidemark.flink.release;

import dev.tidemark.flink.internals.AsyncSettings;
import java.util.concurrent.CompletableFuture;
import org.apache.flink.api.common.operators.MailboxExecutor;
import org.apache.flink.runtime.io.AvailabilityProvider;
import org.apache.flink.streaming.api.functions.async.AsyncFunction;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperator;
import org.apache.flink.streaming.runtime.tasks.ProcessingTimeService;

/** The asynchronous operator, made and set up as Flink 2.3 does it. */
public abstract class ReleaseAsyncOperator extends AsyncWaitOperator<Object, Object> {
  private static final long serialVersionUID = 1;

  protected ReleaseAsyncOperator(
      StreamOperatorParameters<Object> parameters,
      AsyncFunction<Object, Object> function,
      AsyncSettings settings,
      ProcessingTimeService time,
      MailboxExecutor mailbox) {
    super(
        parameters,
        function,
        settings.timeoutMillis(),
        settings.capacity(),
        settings.order(),
        settings.retries(),
        time,
        mailbox);
  }

  /**
   * From 2.4 on, a full queue would make the task leave its input unread. A step must read what it
   * is given, so the operator waits for room when it gets the record, as it does in 2.3.
   */
  public CompletableFuture<?> getAvailableFuture() {
    return AvailabilityProvider.AVAILABLE;
  }
}
