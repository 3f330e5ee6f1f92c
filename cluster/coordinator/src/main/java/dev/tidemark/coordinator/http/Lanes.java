package dev.tidemark.coordinator.http;

import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few of the workers' calls compute at once. After an election, all of them come
 * together. They would take every thread from people, from their own answers and from the log.
 *
 * <p>A call that finds a lane free runs on its own thread, since waking another costs as much as a
 * heartbeat.
 */
final class Lanes {
  private static final long WAITING_BYTES = 64 << 20;
  private static final int BYTES_PER_CALL = 1 << 10;

  private record Waiting(Runnable task, int bytes) {}

  private final Executor threads;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private int free;

  Lanes(int count, Executor threads) {
    free = count;
    this.threads = threads;
  }

  /** For a call with a body of that size. Its tasks must not throw. */
  Executor carrying(int bytes) {
    return task -> {
      if (enter(new Waiting(task, bytes + BYTES_PER_CALL))) {
        task.run();
        Runnable next = nextOrLeave();
        if (next != null) {
          threads.execute(() -> drain(next));
        }
      }
    };
  }

  private synchronized boolean enter(Waiting call) {
    if (free > 0) {
      free--;
      return true;
    }
    if (waitingBytes > WAITING_BYTES) {
      throw new ApiException(ApiError.Code.OVERLOADED, "Too many workers' calls are waiting");
    }
    waiting.add(call);
    waitingBytes += call.bytes;
    return false;
  }

  private void drain(Runnable first) {
    for (Runnable task = first; task != null; task = nextOrLeave()) {
      task.run();
    }
  }

  private synchronized @Nullable Runnable nextOrLeave() {
    Waiting next = waiting.poll();
    if (next == null) {
      free++;
      return null;
    }
    waitingBytes -= next.bytes;
    return next.task;
  }
}
