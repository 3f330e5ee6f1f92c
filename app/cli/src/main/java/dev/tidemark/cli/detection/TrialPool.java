package dev.tidemark.cli.detection;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.RunnerOptions;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.report.text.ProgressText;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Lifespan;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs series of trials in runner JVMs on this machine, and saves nothing. A runner takes long
 * stretches of one series, because each new series costs it class loading and compiling.
 */
final class TrialPool {
  private static final int STRETCHES_PER_RUNNER = 4;

  private record Stretch(Series series, int from, int to) {}

  @Option(
      names = "--runners",
      paramLabel = "N",
      description = "How many trials run at once. Default: one for each core.")
  @Nullable Integer runners;

  @Mixin RunnerOptions options = new RunnerOptions();

  private final AtomicLongArray outcomes = new AtomicLongArray(Outcome.values().length);

  void run(List<Series> all) throws IOException, InterruptedException {
    try (Scratch scratch = Scratch.create()) {
      int count =
          runners == null
              ? options.fittingRunners()
              : Bounds.require("--runners", runners, 1, 1024);
      Launcher launcher =
          options.launcher(scratch.resolve("runners"), 1, count).withLifespan(Lifespan.SOAK);
      Queue<Stretch> stretches = cut(all, count * STRETCHES_PER_RUNNER);
      List<Slot> slots = Stream.generate(() -> new Slot(launcher)).limit(count).toList();
      ExecutorService threads = Executors.newFixedThreadPool(count);
      try {
        CompletionService<Slot> finished = new ExecutorCompletionService<>(threads);
        for (Slot slot : slots) {
          var unused = finished.submit(() -> drain(stretches, slot));
        }
        await(finished, count, all.stream().mapToLong(series -> series.trials).sum());
      } finally {
        threads.shutdownNow();
        Slot.closeAll(slots);
      }
    }
  }

  private static Queue<Stretch> cut(List<Series> all, int wanted) {
    long trials = all.stream().mapToLong(series -> series.trials).sum();
    long length = Math.max(1, trials / wanted);
    List<Stretch> stretches = new ArrayList<>();
    for (Series series : all) {
      for (long from = 0; from < series.trials; from += length) {
        stretches.add(
            new Stretch(series, (int) from, (int) Math.min(from + length, series.trials)));
      }
    }
    return new ConcurrentLinkedQueue<>(stretches);
  }

  private Slot drain(Queue<Stretch> stretches, Slot slot) throws IOException, InterruptedException {
    for (Stretch stretch = stretches.poll(); stretch != null; stretch = stretches.poll()) {
      Series series = stretch.series();
      slot.open(series.subject);
      for (int index = stretch.from(); index < stretch.to(); index++) {
        long process = slot.prestart();
        long beforeMillis = cpuMillis(process);
        Verdict verdict = slot.run(series.subject, series.firstSeed + index);
        series.add(verdict, Math.max(0, cpuMillis(process) - beforeMillis));
        outcomes.incrementAndGet(verdict.outcome().ordinal());
      }
    }
    return slot;
  }

  private static long cpuMillis(long process) {
    return ProcessHandle.of(process)
        .flatMap(handle -> handle.info().totalCpuDuration())
        .map(Duration::toMillis)
        .orElse(0L);
  }

  private void await(CompletionService<Slot> finished, int slots, long trials)
      throws IOException, InterruptedException {
    ProgressText progress = Console.progress();
    long startNanos = System.nanoTime();
    try {
      for (int running = slots; running > 0; ) {
        Future<Slot> slot = finished.poll(200, TimeUnit.MILLISECONDS);
        if (slot != null) {
          slot.get();
          running--;
        }
        ProgressText.Counts counts =
            new ProgressText.Counts(
                trials, count(Outcome.PASS), count(Outcome.FAIL), count(Outcome.INCONCLUSIVE));
        progress.show(counts, "", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      progress.clear();
    }
  }

  private long count(Outcome outcome) {
    return outcomes.get(outcome.ordinal());
  }
}
