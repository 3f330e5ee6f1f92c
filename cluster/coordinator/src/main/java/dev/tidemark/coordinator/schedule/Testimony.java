package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Agreement;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The executions of one seed since a worker found a failure in it. None outranks another: a pass
 * needs a second witness as the failure does, or one sick machine could pass a wrong job.
 *
 * <p>If they disagree, a machine is sick or the job does not replay. The job is blamed once no
 * single machine can account for it.
 */
final class Testimony {
  /** By one worker. It has one more once the others have been waited for. */
  private static final int MOST_TRIES = 6;

  /**
   * A job that fails so often, and on each worker that has tried, is wrong whatever its digests.
   */
  private static final int ENOUGH_FAILURES = 4;

  /** A worker that is asked for a warm runner may have none. */
  private static final int ENOUGH_CLEAN_PASSES = 4;

  /** After so long, a new runner's equal digests do in place of a worker that is away. */
  private static final long PATIENCE_MILLIS = 60_000;

  private final class Execution {
    final WorkerState worker;
    final Report.Result result;

    Execution(WorkerState worker, Report.Result result) {
      this.worker = worker;
      this.result = result;
    }

    boolean backs(Execution other) {
      return Agreement.of(result.verdict(), other.result.verdict()) != Agreement.CONTRADICTION;
    }

    boolean fails() {
      return result.verdict().outcome() == Outcome.FAIL;
    }

    boolean passes() {
      return !fails();
    }

    boolean isWarm() {
      return result.sharedRunner();
    }

    boolean isBy(WorkerState agent) {
      return worker.id.equals(agent.id)
          || (worker.mayHaveBecome(agent) && !apart.contains(Set.of(worker.id, agent.id)));
    }
  }

  /** What the first of them found. */
  final String claim;

  private final long sinceMillis;
  private final WorkerInfo finder;

  /** 0 if no heartbeat had told it yet. */
  private final long finderUpMillis;

  private final List<Execution> reports = new ArrayList<>();

  /** The reports, but for repeats. */
  private final List<Execution> executions = new ArrayList<>();

  /** Pairs of names that were there together. They stay two if they fall silent and join anew. */
  private final Set<Set<String>> apart = new HashSet<>();

  /** Whether the latest is believed. */
  private boolean seconded;

  private boolean failureRecurred;
  private boolean erratic;

  Testimony(String claim, WorkerState finder, long nowMillis) {
    this.finder = finder.info;
    finderUpMillis = finder.upMillis;
    this.claim = claim;
    sinceMillis = nowMillis;
  }

  /**
   * @param alone whether the worker was asked to be its own witness
   */
  void add(WorkerState agent, Report.Result result, boolean alone) {
    for (Execution each : reports) {
      if (!each.worker.mayHaveBecome(agent) && !agent.mayHaveBecome(each.worker)) {
        apart.add(Set.of(each.worker.id, agent.id));
      }
    }
    Execution latest = new Execution(agent, result);
    executions.removeIf(
        each ->
            each.isBy(agent) && each.result.process() == result.process() && each.backs(latest));
    boolean ownWordCounts = alone && !isDenied(latest);
    boolean backed = any(each -> each.backs(latest) && (ownWordCounts || !each.isBy(agent)));
    reports.add(latest);
    executions.add(latest);

    failureRecurred |= backed && latest.fails();
    erratic = differ(those(Execution::passes)) && noMachineExplains(agent, alone);
    boolean believed =
        latest.passes()
            ? backed && !wantsWarmRunner()
            : (backed && !mayLeak())
                || (keepsFailing() && (alone || any(each -> !each.isBy(agent))));
    seconded = believed || erratic;
  }

  private boolean noMachineExplains(WorkerState agent, boolean alone) {
    return (alone && (!any(each -> !each.isBy(agent)) || triesOf(agent) > MOST_TRIES))
        || executions.stream()
            .allMatch(suspect -> differ(those(each -> !each.isBy(suspect.worker))));
  }

  /** Whether it has failed in all the warm runners, and passed in all the clean ones. */
  private boolean mayLeak() {
    return any(Execution::passes) && !any(each -> each.fails() != each.isWarm());
  }

  /** Clean runners alone would outvote a failure that earlier trials cause, and hide the leak. */
  boolean wantsWarmRunner() {
    return mayLeak() && !failureRecurred && those(Execution::passes).size() < ENOUGH_CLEAN_PASSES;
  }

  private boolean keepsFailing() {
    return those(Execution::fails).size() >= ENOUGH_FAILURES
        && executions.stream().allMatch(each -> any(own -> own.isBy(each.worker) && own.fails()));
  }

  boolean isSeconded() {
    return seconded;
  }

  /** The failure to save beside the pass that is believed, if the job is to blame for it. */
  Optional<Scheduler.Dissent> dissent() {
    boolean leaks = mayLeak() && failureRecurred;
    String difference =
        erratic
            ? "It failed once, and its passes differ from each other too."
            : "It fails in runners that have run other trials, and passes in a JVM that has run none.";
    return those(Execution::fails).stream()
        .findFirst()
        .filter(failure -> seconded && (erratic || leaks))
        .map(
            failure ->
                new Scheduler.Dissent(
                    failure.worker.id, failure.result.located(difference, false)));
  }

  /**
   * A failure to save beside the one that is believed, if none was backed by another. The recheck
   * is still to come, and finds where they part, but alone it might agree by chance.
   */
  Optional<Scheduler.Dissent> otherFailure() {
    return those(Execution::fails).stream()
        .filter(failure -> keepsFailing() && !failureRecurred)
        .filter(failure -> !failure.backs(reports.get(reports.size() - 1)))
        .findFirst()
        .map(
            failure ->
                new Scheduler.Dissent(failure.worker.id, failure.result.located(null, true)));
  }

  /** Whether another worker, which has never wavered, gives something else. */
  private boolean isDenied(Execution word) {
    return any(
        each ->
            !each.isBy(word.worker)
                && !each.backs(word)
                && !any(own -> own.isBy(each.worker) && !own.backs(each)));
  }

  boolean mayTryAgain(WorkerState agent, long nowMillis) {
    return triesOf(agent) < MOST_TRIES + (hasWaitedEnough(agent, nowMillis) ? 1 : 0);
  }

  /** The finder's own clock runs on through elections. */
  boolean hasWaitedEnough(WorkerState agent, long nowMillis) {
    return nowMillis - sinceMillis >= PATIENCE_MILLIS
        || (agent.info.equals(finder)
            && finderUpMillis > 0
            && agent.upMillis - finderUpMillis >= PATIENCE_MILLIS);
  }

  boolean isDivided() {
    return differ(executions);
  }

  /** The workers that are to blame for another outcome than the one which is believed. */
  List<String> outvoted(Outcome believed) {
    return those(each -> each.result.verdict().outcome() != believed && dissent().isEmpty())
        .stream()
        .map(each -> each.worker.id)
        .distinct()
        .toList();
  }

  private long triesOf(WorkerState agent) {
    return reports.stream().filter(each -> each.isBy(agent)).count();
  }

  private static boolean differ(List<Execution> some) {
    return !some.stream().allMatch(each -> each.backs(some.get(0)));
  }

  private boolean any(Predicate<Execution> test) {
    return executions.stream().anyMatch(test);
  }

  private List<Execution> those(Predicate<Execution> test) {
    return executions.stream().filter(test).toList();
  }
}
