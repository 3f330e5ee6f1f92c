package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.Report;
import dev.tidemark.verdict.Agreement;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The executions of one seed since a worker found a failure in it. None outranks another: a pass
 * needs a second witness as the failure does, or one sick machine could pass a wrong job.
 */
final class Testimony {
  /** By one worker. */
  private static final int MOST_TRIES = 6;

  /**
   * A job that fails so often, and on each worker that has tried, is wrong whatever its digests.
   */
  private static final int ENOUGH_FAILURES = 4;

  /** After so long, a new runner's equal digests do in place of a worker that is away. */
  private static final long PATIENCE_MILLIS = 60_000;

  private record Execution(WorkerState worker, int process, Verdict verdict) {
    boolean backs(Verdict other) {
      return Agreement.of(verdict, other) != Agreement.CONTRADICTION;
    }

    boolean fails() {
      return verdict.outcome() == Outcome.FAIL;
    }

    boolean isBy(WorkerState agent) {
      return worker.id.equals(agent.id) || worker.mayHaveBecome(agent);
    }
  }

  /** What the first of them found. */
  final String claim;

  private final long sinceMillis;
  private final List<Execution> executions = new ArrayList<>();

  /** Whether the latest has its second witness. */
  private boolean seconded;

  Testimony(String claim, long nowMillis) {
    this.claim = claim;
    sinceMillis = nowMillis;
  }

  /**
   * @param alone whether the worker was asked to be its own witness
   */
  void add(WorkerState agent, Report.Result result, boolean alone) {
    Verdict verdict = result.verdict();
    // A report may come twice.
    executions.removeIf(
        each -> each.isBy(agent) && each.process == result.process() && each.backs(verdict));
    boolean ownWordCounts = alone && !isDenied(agent, verdict);
    seconded =
        executions.stream()
            .anyMatch(each -> each.backs(verdict) && (ownWordCounts || !each.isBy(agent)));
    executions.add(new Execution(agent, result.process(), verdict));
    seconded |=
        keepsFailing()
            && (alone || by(agent).count() < executions.size())
            && verdict.outcome() == Outcome.FAIL;
  }

  private boolean keepsFailing() {
    return executions.stream().filter(Execution::fails).count() >= ENOUGH_FAILURES
        && executions.stream().allMatch(each -> by(each.worker).anyMatch(Execution::fails));
  }

  boolean isSeconded() {
    return seconded;
  }

  /** Whether another worker, which has never wavered, gives something else. */
  private boolean isDenied(WorkerState agent, Verdict verdict) {
    return executions.stream()
        .filter(each -> !each.isBy(agent) && !each.backs(verdict))
        .anyMatch(each -> by(each.worker).allMatch(own -> own.backs(each.verdict)));
  }

  boolean mayTryAgain(WorkerState agent) {
    return by(agent).count() < MOST_TRIES;
  }

  boolean hasWaitedEnough(long nowMillis) {
    return nowMillis - sinceMillis >= PATIENCE_MILLIS;
  }

  boolean isDivided() {
    return !executions.stream().allMatch(each -> each.backs(executions.get(0).verdict));
  }

  /** The workers that gave another outcome than the one which is believed. */
  List<String> outvoted(Outcome believed) {
    return executions.stream()
        .filter(each -> each.verdict.outcome() != believed)
        .map(each -> each.worker.id)
        .distinct()
        .toList();
  }

  private Stream<Execution> by(WorkerState agent) {
    return executions.stream().filter(each -> each.isBy(agent));
  }
}
