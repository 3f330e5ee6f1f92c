package dev.tidemark.worker;

import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.MachineException;
import dev.tidemark.worker.supervision.MemoryTakenException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the trials that one slot takes, and hands in the result or the trouble of each. */
public final class Executions {
  private static final Logger LOG = LoggerFactory.getLogger(Executions.class);

  /** After this many failures of the machine in a row, the trials go to other workers. */
  private static final int MAX_FAILURES = 3;

  private static final int REST_MILLIS = 1_000;

  private static final String CLEAN = "The recheck ran in a JVM that had run no other trial. ";

  private final TrialSlot slot;
  private final HeldTrials held;
  private final LongSupplier clockMillis;

  /** Finding where two executions part costs three more, so it is done once for a commit. */
  private @Nullable String lastDiverged;

  private @Nullable String openCommit;
  private int failures;

  public Executions(TrialSlot slot, HeldTrials held, LongSupplier clockMillis) {
    this.slot = slot;
    this.held = held;
    this.clockMillis = clockMillis;
  }

  /** Returns for how many milliseconds the slot should rest. */
  public int run(HeldTrials.Task task) throws InterruptedException {
    TrialId id = task.trial().id();
    try {
      held.finish(id, execute(task));
      failures = 0;
    } catch (BadInputException refusal) {
      held.putBack(task.trial());
      held.giveUp(new Report.Problem(id.commit(), true, String.valueOf(refusal.getMessage())));
    } catch (IOException | RuntimeException failure) {
      if (held.putBack(task.trial())) {
        LOG.warn("Seed {} of {} must run again: {}", id.seed(), id.commit(), failure.toString());
        // Each try would fill every heap again, and hold up the worker's other trials.
        if (++failures >= MAX_FAILURES || failure instanceof MemoryTakenException) {
          held.giveUp(
              new Report.Problem(
                  id.commit(),
                  false,
                  failure instanceof MachineException
                      ? String.valueOf(failure.getMessage())
                      : failure.toString()));
          return REST_MILLIS;
        }
      }
    }
    return 0;
  }

  /** The slot has run something else, so the next trial opens its commit again. */
  void forgetOpenCommit() {
    openCommit = null;
  }

  private Report.Result execute(HeldTrials.Task task) throws IOException, InterruptedException {
    Lease.Recheck recheck = task.trial().recheck();
    boolean clean = task.trial().clean() || (recheck != null && recheck.wantsNewRunner());
    Report.Result result = clean ? runClean(task) : runHere(task);
    if (!disagrees(recheck, result.verdict())) {
      return result;
    }
    // The search is slow. Meanwhile a copy of this recheck could agree, and the run would pass.
    held.forewarn(result.located(null, true));
    String difference = difference(task);
    return result.located(
        task.trial().clean() && difference != null ? CLEAN + difference : difference, false);
  }

  private Report.Result runClean(HeldTrials.Task task) throws IOException, InterruptedException {
    slot.isolate(task.subject());
    try {
      return runHere(task);
    } finally {
      slot.rejoin();
      forgetOpenCommit();
    }
  }

  private Report.Result runHere(HeldTrials.Task task) throws IOException, InterruptedException {
    TrialId id = task.trial().id();

    if (!id.commit().equals(openCommit)) {
      held.describe(new Report.Loaded(id.commit(), open(task.subject())));
      openCommit = id.commit();
      LOG.debug("Opened {}", openCommit);
    }
    if (HeldTrials.avoids(task.trial(), slot)) {
      slot.retire();
    }
    long startMillis = clockMillis.getAsLong();
    Verdict verdict = slot.run(task.subject(), id.seed());
    long wallMillis = clockMillis.getAsLong() - startMillis;
    LOG.debug("Ran seed {} of {} in {} ms", id.seed(), id.commit(), wallMillis);
    return new Report.Result(
        id.commit(),
        verdict,
        slot.lastProcess(),
        wallMillis,
        null,
        false,
        slot.lastWasShared(),
        true,
        Runtime.version().feature(),
        slot.lastReads());
  }

  /** A refusal ends the run, so one runner's word is not enough. */
  private List<String> open(Subject subject) throws IOException, InterruptedException {
    try {
      return slot.open(subject);
    } catch (BadInputException unconfirmed) {
      slot.retire();
      return slot.open(subject);
    }
  }

  private static boolean disagrees(Lease.@Nullable Recheck saved, Verdict verdict) {
    return saved != null
        && saved.traceSha256() != null
        && verdict.outcome() != Outcome.INCONCLUSIVE
        && !(Objects.equals(saved.traceSha256(), verdict.traceSha256())
            && Objects.equals(saved.outputSha256(), verdict.outputSha256()));
  }

  /** The disagreement must be reported, whatever becomes of the search for its place. */
  private @Nullable String difference(HeldTrials.Task task) throws InterruptedException {
    TrialId id = task.trial().id();
    if (id.commit().equals(lastDiverged)) {
      return null;
    }
    lastDiverged = id.commit();
    try {
      return slot.locateDivergence(task.subject(), id.seed());
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Could not compare two traces of seed {}", id.seed(), failure);
      return null;
    }
  }
}
