package dev.tidemark.flink.coordinator;

import dev.tidemark.sim.spi.EngineFailure;
import java.util.List;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Callable;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands in for one of a coordinator's thread pools, and only passes its work on. */
final class EventLoop extends AbstractExecutorService implements ScheduledExecutorService {
  /** Work that is due at one time, and again after each period. */
  record Periodic(Runnable work, long delayMillis, long periodMillis) {}

  private final Consumer<Runnable> once;
  private final Consumer<Periodic> periodic;

  EventLoop(Consumer<Runnable> once, Consumer<Periodic> periodic) {
    this.once = once;
    this.periodic = periodic;
  }

  @Override
  public void execute(Runnable work) {
    once.accept(work);
  }

  /** Flink never cancels such work, and drops the future. */
  @Override
  public @Nullable ScheduledFuture<?> scheduleAtFixedRate(
      Runnable work, long delay, long period, TimeUnit unit) {
    periodic.accept(new Periodic(work, unit.toMillis(delay), Math.max(1, unit.toMillis(period))));
    return null;
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable work, long delay, long period, TimeUnit unit) {
    throw unknownTimer();
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable work, long delay, TimeUnit unit) {
    throw unknownTimer();
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> work, long delay, TimeUnit unit) {
    throw unknownTimer();
  }

  private static EngineFailure unknownTimer() {
    return new EngineFailure("This Flink's source coordinator sets a timer that is not hosted.");
  }

  @Override
  public void shutdown() {}

  @Override
  public List<Runnable> shutdownNow() {
    return List.of();
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return true;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return true;
  }
}
