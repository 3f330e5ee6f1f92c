package dev.tidemark.worker;

import dev.tidemark.worker.runner.Request;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one slot does: takes a held trial, runs it, and hands the result in. */
final class SlotLoop {
  private static final Logger LOG = LoggerFactory.getLogger(SlotLoop.class);

  private final Slot slot;
  private final HeldTrials held;
  private final Explainer explainer;

  private final TrialSlot trialSlot;
  private final Executions executions;
  private final IdleRunners idle;
  private boolean hasWarmedUp;

  SlotLoop(Slot slot, HeldTrials held, Explainer explainer, IdleRunners idle) {
    this.slot = slot;
    this.idle = idle;
    trialSlot = new RunnerSlot(slot);
    executions = new Executions(trialSlot, held, () -> System.nanoTime() / 1_000_000);
    this.held = held;
    this.explainer = explainer;
  }

  void runOne() throws InterruptedException {
    boolean explains = explainer.hasUrgentWork();
    HeldTrials.Task task = explains ? null : next();
    if (task == null && !explains && !explainer.hasWork()) {
      warmUp();
      return;
    }
    idle.workHasCome();
    hasWarmedUp = false;
    if (task == null) {
      explainer.explainIn(slot);
      executions.forgetOpenCommit();
      return;
    }
    slot.setAwaited(true);
    int restMillis = executions.run(task);

    if (restMillis > 0) {
      Thread.sleep(restMillis);
    }
  }

  private HeldTrials.@Nullable Task next() throws InterruptedException {
    HeldTrials.Task task = held.poll(trialSlot);
    slot.setAwaited(task != null || held.hasWaitingTrials());
    try {
      if (task == null) {
        slot.prestart();
      }

    } catch (IOException | RuntimeException failure) {
      LOG.warn("A runner could not be made ready: {}", failure.toString());
    }
    return task == null ? held.take(trialSlot, () -> explainer.hasWork() || shouldWarmUp()) : task;
  }

  private boolean shouldWarmUp() {
    return !hasWarmedUp && idle.jobsIfItIsTime().isPresent();
  }

  private void warmUp() {
    Optional<Request.WarmUp> jobs = idle.jobsIfItIsTime();
    if (jobs.isEmpty()) {
      return;
    }
    hasWarmedUp = true;
    executions.forgetOpenCommit();
    try {
      slot.warmUp(jobs.get());
      idle.warmUpHasBegun();
    } catch (IOException failure) {
      LOG.warn("A runner could not be warmed up: {}", failure.toString());
    }
  }
}
