package dev.tidemark.oracle.claims;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.oracle.findings.Words;
import dev.tidemark.oracle.model.Inputs;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.taps.OperatorTime;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.workload.Scenario;
import dev.tidemark.workload.events.Event;
import dev.tidemark.workload.events.EventIds;
import dev.tidemark.workload.events.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the operators whose event time stood still until the input ended, under any contract. The
 * final watermark then fires their timers, and all rows look right. Production never sends it.
 *
 * <p>A watermark may rightly lag, and a sparse partition may rightly hold it. So an operator is
 * blamed only if its watermark did not move at all in the second half of the input, though the job
 * was up, and the true events of every partition let it pass one of its timers.
 *
 * <p>A comparison does not hold sources to their watermarks. There, an operator is also blamed if
 * none of its timers fired, and no operator got as far in the whole trial as the true events of the
 * first half allowed.
 */
public final class Standstills {
  /** With fewer, a subtask that makes watermarks may have gone without records by chance. */
  private static final long MANY_RECORDS = 1_000;

  /** How many checkpoints a watermark may take from the log to the operator. */
  private static final int CHECKPOINTS_ON_THE_WAY = 2;

  private static final String NO_RECORDS =
      "Some subtask before it that makes watermarks has no records and no idleness, or sends no watermark.";

  private static final String SPARE_READERS =
      "A rescale has left a source's reader with no partition and no idleness. Use withIdleness, or rule such rescales out with assume: {%s: true}."
          .formatted(Assumption.NO_SPARE_READERS);

  private final Workload workload;
  private final Inputs inputs;
  private final int consumers;
  private final List<Boolean> preloaded;
  private final long endMillis;
  private final List<OperatorTime> operators;

  /** By operator, how far the events let a watermark come that stood still. */
  private final Map<OperatorTime, Long> owed = new LinkedHashMap<>();

  public Standstills(
      Spec spec, Scenario scenario, List<Happening> timeline, List<OperatorTime> operators) {
    this.operators = operators;
    workload = scenario.workload();
    inputs = new Inputs(spec, scenario);
    consumers = spec.pipeline().consumers().size();
    preloaded = spec.contract().inputs().keySet().stream().map(spec.workload()::preloads).toList();
    endMillis = workload.endBeginsAtMillis();
    boolean compared = spec.contract().basis() == Contract.Basis.FAULT_FREE;
    long highest = operators.stream().mapToLong(OperatorTime::watermark).max().orElse(0);
    for (OperatorTime operator : operators) {
      if (stoodStill(operator) && operator.firstTimerLeft() != Long.MAX_VALUE) {
        noteOwed(
            operator,
            operator.watermark(),
            checkpointsByAttempt(timeline, operator.roseAtMillis(), endMillis));
      } else if (compared && operator.wasSilent()) {
        noteOwed(operator, highest, checkpointsByAttempt(timeline, 0, endMillis / 2));
      }
    }
  }

  private void noteOwed(OperatorTime operator, long reached, List<List<Long>> attempts) {
    attempts.stream()
        .filter(times -> times.size() > CHECKPOINTS_ON_THE_WAY + 1)
        .map(this::owedOver)
        .filter(due -> due > Math.max(reached, operator.firstTimerLeft()))
        .forEach(due -> owed.put(operator, due));
  }

  private boolean stoodStill(OperatorTime operator) {
    return operator.roseAtMillis() < endMillis / 2;
  }

  /** When checkpoints completed, between two times. */
  private static List<List<Long>> checkpointsByAttempt(
      List<Happening> timeline, long fromMillis, long toMillis) {
    List<List<Long>> attempts = new ArrayList<>(List.of(new ArrayList<>()));
    for (Happening step : timeline) {
      if (step.kind() == Happening.Kind.RESTORE) {
        attempts.add(new ArrayList<>());
      } else if (step.kind() == Happening.Kind.COMPLETE
          && step.atMillis() > fromMillis
          && step.atMillis() < toMillis) {
        attempts.get(attempts.size() - 1).add(step.atMillis());
      }
    }
    return attempts;
  }

  /** The watermark that every operator is owed by the last of one attempt's checkpoints. */
  private long owedOver(List<Long> checkpoints) {
    long fromMillis = checkpoints.get(0);
    long toMillis = checkpoints.get(checkpoints.size() - 1 - CHECKPOINTS_ON_THE_WAY);
    long lastMillis = checkpoints.get(checkpoints.size() - 1);
    long lowest = Long.MAX_VALUE;
    for (int input = 0; input < inputs.count(); input++) {
      Contract.Watermarks rule = inputs.get(input).watermarks();
      long readByMillis =
          Math.min(toMillis, fromMillis + SourceClaims.spareMillis(lastMillis - fromMillis, rule));
      for (int partition = 0;
          !preloaded.get(input) && partition < workload.partitions(input);
          partition++) {
        lowest =
            Math.min(lowest, allowedBy(input, partition, fromMillis, readByMillis, lastMillis));
      }
      // Preloaded rules hold nothing back, once they have had the time to go idle.
      if (preloaded.get(input)
          && readByMillis - fromMillis < Math.max(2 * rule.idlenessMillis(), endMillis / 4)) {
        return Long.MIN_VALUE;
      }
    }
    return lowest == Long.MAX_VALUE ? Long.MIN_VALUE : lowest;
  }

  private long allowedBy(
      int input, int partition, long fromMillis, long toMillis, long lastMillis) {
    Contract.Watermarks rule = inputs.get(input).watermarks();
    int first = workload.appendedBy(input, partition, fromMillis);
    boolean ended =
        workload.appendedAtMillis(input, partition, workload.length(input, partition)) < fromMillis;
    boolean idle =
        rule.idlenessMillis() > 0
            && toMillis - fromMillis >= 2 * rule.idlenessMillis()
            && first == workload.appendedBy(input, partition, lastMillis);
    if (ended || idle) {
      return Long.MAX_VALUE;
    }
    Event event = workload.newEvent();
    long allowed = Long.MIN_VALUE;
    for (int offset = first, end = workload.appendedBy(input, partition, toMillis);
        offset < end;
        offset++) {
      workload.load(EventIds.of(input, partition, offset), event);
      if (workload.admits(event)
          && IntStream.range(0, consumers).allMatch(consumer -> inputs.readable(event, consumer))) {
        allowed = Math.max(allowed, event.time - rule.disorderMillis() - 1);
      }
    }
    return allowed;
  }

  /**
   * Reports the standstills that many records saw.
   *
   * @param spareReaders whether a source has more readers than partitions, so that no standstill is
   *     by chance
   */
  public void report(Findings findings, boolean spareReaders) {
    owed.forEach(
        (operator, due) -> {
          long records = stoodStill(operator) ? operator.recordsSince() : operator.records();
          if (records >= MANY_RECORDS || (spareReaders && stoodStill(operator))) {
            findings.add(FindingKind.BAD_WATERMARK, () -> evidence(operator, due, spareReaders));
          }
        });
  }

  private Evidence evidence(OperatorTime operator, long due, boolean spareReaders) {
    String message =
        stoodStill(operator)
            ? "Event time stood still at \"%s\" from %s on, so its timers fired only because a trial's input ends. %s"
                .formatted(
                    operator.operator(),
                    Happening.clock(operator.roseAtMillis()),
                    spareReaders ? SPARE_READERS : NO_RECORDS)
            : "Event time at \"%s\" was over half a trial behind what the input's 'watermarks' allow, so its timers fired only because a trial's input ends. Check the job's bound on disorder, and that its timestamps are in milliseconds."
                .formatted(operator.operator());
    return new Evidence(message)
        .at(endMillis)
        .expected("at least " + Words.time(due))
        .actual(Words.time(operator.watermark()));
  }

  /** Whether some operator's timers waited for a watermark that stood still, rightly or not. */
  public boolean anyHeldATimer() {
    return operators.stream()
        .anyMatch(operator -> stoodStill(operator) && operator.firstTimerLeft() != Long.MAX_VALUE);
  }

  /** By the name of each operator of which the trial can tell, whether its event time moved. */
  public Map<String, Boolean> moved() {
    Map<String, Boolean> moved = new TreeMap<>();
    for (OperatorTime operator : operators) {
      if (owed.containsKey(operator)
          || (!stoodStill(operator) && operator.firstTimerLeft() != Long.MAX_VALUE)) {
        moved.merge(operator.operator(), !owed.containsKey(operator), Boolean::logicalAnd);
      }
    }
    return moved;
  }

  /**
   * Whether a window got its watermarks, and was only too long to fire before the end. It explains
   * no rows that timers of the job's own held meanwhile.
   */
  public boolean anyWindowOutlastsTrial() {
    List<OperatorTime> silent = operators.stream().filter(OperatorTime::wasSilent).toList();
    return silent.stream()
            .anyMatch(
                operator ->
                    operator.builtIn()
                        && !stoodStill(operator)
                        && operator.firstTimerLeft() > allowedAtHalfTime())
        && silent.stream().noneMatch(Standstills::heldRowsItself);
  }

  private static boolean heldRowsItself(OperatorTime operator) {
    return !operator.builtIn() && operator.longestWaitMillis() > 0 && operator.emittedAtTheEnd();
  }

  /** The lowest watermark of the partitions that had an event by then, by their last. */
  private long allowedAtHalfTime() {
    Event event = workload.newEvent();
    long lowest = Long.MAX_VALUE;
    for (int input = 0; input < inputs.count(); input++) {
      for (int partition = 0;
          !preloaded.get(input) && partition < workload.partitions(input);
          partition++) {
        int appended = workload.appendedBy(input, partition, endMillis / 2);
        if (appended > 0) {
          workload.load(EventIds.of(input, partition, appended - 1), event);
          lowest = Math.min(lowest, event.time - inputs.get(input).watermarks().disorderMillis());
        }
      }
    }
    return lowest == Long.MAX_VALUE ? Long.MIN_VALUE : lowest;
  }
}
