package dev.tidemark.protocol.stream;

import java.util.concurrent.Executor;

/** One thread and its clock. Whatever runs here must not block. */
public interface EventLoop extends Executor {
  /** Monotonic. */
  long nowMillis();

  /** May be called from any thread. Does nothing once the loop has stopped. */
  void after(long millis, Runnable task);

  @Override
  default void execute(Runnable task) {
    after(0, task);
  }
}
