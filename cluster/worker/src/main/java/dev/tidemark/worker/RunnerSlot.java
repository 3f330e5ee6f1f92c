package dev.tidemark.worker;

import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Divergence;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A slot whose trials run in real runner JVMs. */
record RunnerSlot(Slot slot) implements TrialSlot {
  @Override
  public List<String> open(Subject subject) throws IOException, InterruptedException {
    return slot.open(subject);
  }

  @Override
  public Verdict run(Subject subject, long seed) throws IOException, InterruptedException {
    return slot.run(subject, seed);
  }

  @Override
  public String locateDivergence(Subject subject, long seed)
      throws IOException, InterruptedException {
    return Divergence.locate(slot, subject, seed);
  }

  @Override
  public int process() {
    return slot.process();
  }

  @Override
  public int lastProcess() {
    return slot.lastProcess();
  }

  @Override
  public @Nullable Reads lastReads() {
    return slot.lastReads();
  }

  @Override
  public long steps() {
    return slot.steps();
  }

  @Override
  public void retire() {
    slot.retire();
  }

  @Override
  public void cancel(long seed) {
    slot.cancel(seed);
  }

  @Override
  public void interrupt() {
    slot.interrupt();
  }

  @Override
  public void isolate(Subject subject) {
    slot.isolate(subject);
  }

  @Override
  public void rejoin() {
    slot.rejoin();
  }

  @Override
  public boolean lastWasShared() {
    return slot.lastWasShared();
  }
}
