package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;

import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.flink.connector.base.source.reader.RecordsWithSplitIds;
import org.apache.flink.connector.base.source.reader.SourceReaderBase;
import org.apache.flink.connector.base.source.reader.fetcher.SplitFetcher;
import org.apache.flink.connector.base.source.reader.synchronization.FutureCompletingBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of a reader's fetcher threads. Such a thread repeats {@code runOnce}, which waits
 * if it has no work or if the reader's queue is full. Here the task calls that whenever it would
 * not wait.
 */
public final class Fetchers extends AbstractExecutorService {
  private static final Method RUN_ONCE = runOnce();

  private static final class Fetcher {
    final SplitFetcher<?, ?> own;
    final Collection<?> tasks;
    final Map<?, ?> splits;

    /** A change of splits can leave something to report, such as that one is empty. */
    boolean owesAFetch;

    /** Whether it has fetched the end of a split, and is slow to hand that over. */
    boolean stalled;

    Fetcher(SplitFetcher<?, ?> own) {
      this.own = own;
      tasks = get(own, "taskQueue");
      splits = get(own, "assignedSplits");
    }
  }

  private final List<Fetcher> running = new ArrayList<>();
  private final FutureCompletingBlockingQueue<?> queue;
  private @Nullable Consumer<Runnable> stalls;
  private boolean shutDown;

  /** Call it before the reader is given a split. */
  public Fetchers(SourceReaderBase<?, ?, ?, ?> reader) {
    Object manager = get(reader, "splitFetcherManager");
    queue = get(reader, "elementsQueue");
    Reflection.set(manager, "executors", this);
  }

  private static Method runOnce() {
    try {
      Method method = SplitFetcher.class.getDeclaredMethod("runOnce");
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new EngineFailure("This Flink's fetchers cannot be run in steps.", e);
    }
  }

  /**
   * From now on, a fetcher stalls between fetching the end of a split and putting that into the
   * queue, as a thread does while the queue is full. Its client has then let go of the split, but
   * the reader does not know that yet. Like that thread, it still does its tasks.
   *
   * @param later runs what ends a stall
   */
  public void stallAtEnds(Consumer<Runnable> later) {
    stalls = later;
  }

  public boolean anyIsStalled() {
    return running.stream().anyMatch(fetcher -> fetcher.stalled);
  }

  /**
   * Lets each fetcher do its tasks, and fetch until the queue is full.
   *
   * @param hasNews whether a fetch would return without waiting
   * @return whether the reader has anything new to look at
   */
  public boolean step(BooleanSupplier hasNews) {
    return stepEach(fetcher -> fetcher.owesAFetch || hasNews.getAsBoolean());
  }

  /** Lets each fetcher do its tasks, such as a commit, and fetch nothing. */
  public void runTasks() {
    stepEach(any -> false);
  }

  private boolean stepEach(Predicate<Fetcher> fetches) {
    boolean worked = false;
    for (int i = running.size() - 1; i >= 0; i--) {
      Fetcher fetcher = running.get(i);
      try {
        worked |= work(fetcher, fetches);
      } catch (RuntimeException | IOException e) {
        Reflection.<Consumer<Throwable>>get(fetcher.own, "errorHandler").accept(e);
        fetcher.own.shutdown();
      }
      if (isClosed(fetcher)) {
        end(running.remove(i));
        worked = true;
      }
    }
    return worked || !queue.isEmpty();
  }

  private boolean work(Fetcher fetcher, Predicate<Fetcher> fetches) throws IOException {
    boolean worked = false;
    while (!isClosed(fetcher) && !Reflection.<Boolean>get(fetcher.own, "paused")) {
      if (!fetcher.tasks.isEmpty()) {
        fetcher.owesAFetch = true;
      } else if (!fetcher.splits.isEmpty()
          && !fetcher.stalled
          && queue.remainingCapacity() > 0
          && fetches.test(fetcher)) {
        fetcher.owesAFetch = false;
        if (beginsAStall(fetcher)) {
          continue;
        }
      } else {
        break;
      }
      Reflection.invoke(RUN_ONCE, fetcher.own);
      worked = true;
    }
    return worked;
  }

  /** Flink's task keeps a batch that it could not put, and puts it when it next runs. */
  private boolean beginsAStall(Fetcher fetcher) throws IOException {
    Object task = get(fetcher.own, "fetchTask");
    if (stalls == null || get(task, "lastRecords") != null) {
      return false;
    }
    RecordsWithSplitIds<?> batch = fetcher.own.getSplitReader().fetch();
    Reflection.set(task, "lastRecords", batch);
    fetcher.stalled = !batch.finishedSplits().isEmpty();
    if (fetcher.stalled) {
      stalls.accept(
          () -> {
            fetcher.stalled = false;
            fetcher.owesAFetch = true;
          });
    }
    return fetcher.stalled;
  }

  private static boolean isClosed(Fetcher fetcher) {
    return Reflection.<Boolean>get(fetcher.own, "closed");
  }

  /**
   * Runs the end of the thread. From Flink 2 on, that would first wait for the reader to have
   * emitted all records, which here are copies that outlive the client.
   */
  private static void end(Fetcher fetcher) {
    fetcher.own.shutdown();
    fetcher.own.run();
  }

  /** Flink 2 also hands over work that waits for the fetchers to end, when it closes. */
  @Override
  public Future<?> submit(Runnable work) {
    execute(work);
    return new CompletableFuture<>();
  }

  @Override
  public void execute(Runnable work) {
    if (work instanceof SplitFetcher<?, ?> fetcher) {
      running.add(new Fetcher(fetcher));
    }
  }

  @Override
  public void shutdown() {
    shutDown = true;
    running.forEach(Fetchers::end);
    running.clear();
  }

  @Override
  public List<Runnable> shutdownNow() {
    shutdown();
    return List.of();
  }

  @Override
  public boolean isShutdown() {
    return shutDown;
  }

  @Override
  public boolean isTerminated() {
    return shutDown;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return shutDown;
  }
}
