package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.taps.JobTimers;
import dev.tidemark.taps.TimerTimes;
import dev.tidemark.verdict.FindingKind;
import java.util.Comparator;

/**
 * Holds one operator's timers to those of its model, which is exact where a {@link Deadline} goes
 * by checkpoints. It has the same {@link Patience}.
 */
public final class ModelTimers {
  private final TimerTimes models = new TimerTimes();
  private final TimerTimes jobs = new TimerTimes();
  private long longestMillis;

  /** A timer of the model has given a row. */
  public void gave(long time) {
    models.add(time);
  }

  /** The operator's timer of this time has emitted a record that was due then. */
  public void emitted(long due, long timer) {
    jobs.add(timer);
    if (timer != Long.MAX_VALUE && timer > due) {
      longestMillis = Math.max(longestMillis, timer - due);
    }
  }

  void report(String stage, Patience patience, Reporter reporter) {
    report(stage, jobs, patience, reporter);
  }

  /** If the operator is unknown, it is the one whose timers emit first. Others may be unchecked. */
  void report(JobTimers timers, Patience patience, Reporter reporter) {
    timers.eventTimes().stream()
        .min(Comparator.comparingLong(operator -> operator.emitting().first()))
        .filter(operator -> !operator.builtIn() && operator.emitting().first() != Long.MAX_VALUE)
        .ifPresent(first -> report(first.operator(), first.emitting(), patience, reporter));
  }

  private void report(String operator, TimerTimes own, Patience patience, Reporter reporter) {
    long steady = own.steadyDelayAfter(models).orElse(0);
    if (steady > patience.steadyMillis() || longestMillis > patience.millis()) {
      reporter.add(
          FindingKind.STALLED_RESULT,
          operator,
          () ->
              new Evidence(
                      "Records that a timer of the model gave came from a later timer of \"%s\". Check the time of the job's timer. If the wait is meant, the model must wait too, or the output needs a 'max-delay'."
                          .formatted(operator))
                  .expected("the time of the model's timer")
                  .actual(Quantities.spellDuration(Math.max(steady, longestMillis)) + " later"));
    }
  }
}
