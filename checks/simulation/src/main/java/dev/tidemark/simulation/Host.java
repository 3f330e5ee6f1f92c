package dev.tidemark.simulation;

import dev.tidemark.protocol.stream.EventLoop;
import org.jspecify.annotations.Nullable;

/** A machine that runs one process at a time, which can be paused or killed. */
final class Host {
  /** What a process has scheduled waits while it is paused, and dies with it. */
  private final class Life implements EventLoop {
    @Override
    public long nowMillis() {
      return events.nowMillis() + clockOffsetMillis;
    }

    @Override
    public void after(long millis, Runnable task) {
      events.after(millis, () -> run(task));
    }

    private void run(Runnable task) {
      if (!equals(process)) {
        return;
      }
      if (isRunning()) {
        task.run();
      } else {
        after(pausedUntilMillis - events.nowMillis(), task);
      }
    }
  }

  final String name;
  private final Events events;
  private @Nullable EventLoop process;
  private long pausedUntilMillis;
  private long clockOffsetMillis;

  Host(String name, Events events) {
    this.name = name;
    this.events = events;
  }

  /** A monotonic clock starts anywhere, also below zero. */
  EventLoop start() {
    pausedUntilMillis = 0;
    clockOffsetMillis = events.between(-1_000_000_000, 1_000_000_000);
    process = new Life();
    return process;
  }

  void kill() {
    process = null;
  }

  void pause(long millis) {
    pausedUntilMillis = Math.max(pausedUntilMillis, events.nowMillis() + millis);
  }

  @Nullable EventLoop process() {
    return process;
  }

  boolean isRunning() {
    return process != null && events.nowMillis() >= pausedUntilMillis;
  }
}
