package dev.tidemark.cli.strength;

import dev.tidemark.cli.support.RunnerOptions;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.strength.Fate;
import dev.tidemark.strength.reach.Reach;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Launcher;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** Runner JVMs on this machine. Nothing is saved. */
final class LocalArena implements Arena, AutoCloseable {
  private final List<Slot> slots;
  private final BlockingQueue<Slot> free;

  LocalArena(RunnerOptions options, Path scratch, int runners) {
    Launcher launcher = options.launcher(scratch, 1, runners);
    slots = Stream.generate(() -> new Slot(launcher)).limit(runners).toList();
    free = new LinkedBlockingQueue<>(slots);
  }

  @Override
  public int width() {
    return slots.size();
  }

  @Override
  public Fate run(LoadedSpec job, long firstSeed, int trials)
      throws IOException, InterruptedException {
    Subject subject = Subject.of(job);
    Slot slot = free.take();
    try {
      slot.open(subject);
      Fate fate = Fate.NO_TRIAL;
      for (int i = 0; i < trials && fate.passed(); i++) {
        fate = fate.and(Fate.of(slot.run(subject, firstSeed + i)));
      }
      return fate;
    } finally {
      free.add(slot);
    }
  }

  /** Runs one seed of a job that {@link Reach#probed} has made. */
  void probe(LoadedSpec probed, long seed, Reach reach) throws IOException, InterruptedException {
    Slot slot = free.take();
    try {
      slot.open(Subject.of(probed));
      reach.add(slot.lab(Subject.of(probed), seed).probes(probed.spec()));
    } finally {
      free.add(slot);
    }
  }

  @Override
  public void close() {
    Slot.closeAll(slots);
  }
}
