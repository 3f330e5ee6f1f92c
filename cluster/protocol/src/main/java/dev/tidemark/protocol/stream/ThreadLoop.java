package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.http.Threads;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** An {@link EventLoop} on a real thread. */
public final class ThreadLoop implements EventLoop, AutoCloseable {
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("agent"));

  @Override
  public long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The loops deal with their own failures.
  public void after(long millis, Runnable task) {
    try {
      thread.schedule(task, millis, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException stopped) {
      // The worker is closing.
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
