package dev.tidemark.generator.sweep;

import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Lifespan;
import dev.tidemark.worker.supervision.Limits;
import dev.tidemark.worker.supervision.RunnerMemory;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Examines the cases of many jobs, each job in one of a few runners. */
public final class Sweep {
  private static final int HEAP_MEBIBYTES = 1024;

  private Sweep() {}

  /**
   * A job's mutants are examined under a contract only if the job itself has passed under it: any
   * verdict on them would otherwise mean nothing.
   *
   * @param jobs the cases of each job
   * @param report is given each result at once, on any thread
   */
  public static List<Result> run(
      List<List<Case>> jobs, Folder folder, int runners, Consumer<Result> report)
      throws InterruptedException, ExecutionException {
    return inRunners(
        jobs, folder, runners, (slot, cases) -> examine(new Examiner(slot, folder), cases, report));
  }

  /** Examines one job in a runner. */
  interface Work<J, R> {
    List<R> on(Slot slot, J job) throws IOException, InterruptedException;
  }

  static <J, R> List<R> inRunners(List<J> jobs, Folder folder, int runners, Work<J, R> each)
      throws InterruptedException, ExecutionException {
    Launcher launcher =
        new Launcher(
                folder.path.resolve("runners"),
                folder.path.resolve("cache"),
                RunnerMemory.fixed(HEAP_MEBIBYTES),
                Limits.DEFAULT.stallSeconds())
            .withLifespan(Lifespan.BRIEF);
    Queue<J> waiting = new ConcurrentLinkedQueue<>(jobs);
    Callable<List<R>> work = () -> drain(waiting, launcher, each);
    ExecutorService threads = Executors.newFixedThreadPool(runners);
    try {
      List<R> results = new ArrayList<>();
      for (Future<List<R>> part : threads.invokeAll(Collections.nCopies(runners, work))) {
        results.addAll(part.get());
      }
      return results;
    } finally {
      threads.shutdownNow();
    }
  }

  private static <J, R> List<R> drain(Queue<J> waiting, Launcher launcher, Work<J, R> each)
      throws IOException, InterruptedException {
    List<R> results = new ArrayList<>();
    try (Slot slot = Slot.forVariants(launcher)) {
      for (J job = waiting.poll(); job != null; job = waiting.poll()) {
        results.addAll(each.on(slot, job));
      }
    }
    return results;
  }

  private static List<Result> examine(Examiner examiner, List<Case> cases, Consumer<Result> report)
      throws IOException, InterruptedException {
    List<Result> results = new ArrayList<>();
    boolean controlPassed = false;
    for (Case each : cases) {
      if (each.mutant() == null || controlPassed) {
        Result result = examiner.examine(each);
        controlPassed = each.mutant() != null || result.isRight();
        report.accept(result);
        results.add(result);
      }
    }
    return results;
  }
}
