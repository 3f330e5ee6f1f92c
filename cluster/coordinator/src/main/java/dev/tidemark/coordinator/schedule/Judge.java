package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.confirmation.Claim;
import dev.tidemark.coordinator.confirmation.Confirmation;
import dev.tidemark.coordinator.confirmation.Word;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rules on each result. A pass that nobody disputes is saved at once. A failure goes by its {@link
 * Confirmation}, and an inconclusive result by the {@link InconclusiveQuorum}.
 */
final class Judge {
  private static final Logger LOG = LoggerFactory.getLogger(Judge.class);

  private final ActiveRuns active;
  private final Fleet fleet;
  private final NodeClock clock;

  Judge(ActiveRuns active, Fleet fleet, NodeClock clock) {
    this.active = active;
    this.fleet = fleet;
    this.clock = clock;
  }

  Ruling rule(WorkerState agent, Report.Result result) {
    Verdict verdict = result.verdict();
    TrialId trial = new TrialId(result.commit(), verdict.seed());
    WorkerState.Hold hold = agent.holds.get(trial);
    active.claims.land(trial, 1);
    if (!result.locating()) {
      active.letGo(agent, trial);
      agent.results++;
    }
    if (agent.distrusted) {
      return new Ruling.Withhold(null);
    }
    OpenFindings findings = active.findingsOf(trial.commit());
    boolean isOpen = findings.isOpen(trial.seed());
    if (!result.locating()) {
      runsOf(trial).forEach(queue -> queue.clean.ran(result));
    }
    if (needsWitness(result) || (isOpen && verdict.outcome() == Outcome.PASS)) {
      return weigh(agent, result, hold, findings);
    }
    if (result.locating()) {
      return new Ruling.Save(false, false, true);
    }
    Ruling.Save save = count(agent, result, hold, null);
    // A trial that its machine cut short, or that diverged, says nothing against a failure.
    boolean outvotes = save.confirmed() && verdict.ending().repeatable();
    return isOpen && (verdict.outcome() == Outcome.FAIL || outvotes)
        ? new Ruling.Save(save.confirmed(), save.alone(), save.locating(), Ruling.Decision.ALONE)
        : save;
  }

  /** A program that reports without a lease cannot be asked again, so its findings are believed. */
  private static boolean needsWitness(Report.Result result) {
    return Claim.of(result.verdict())
        .filter(claim -> result.provisional() || claim.thrown())
        .isPresent();
  }

  private Ruling weigh(
      WorkerState agent,
      Report.Result result,
      WorkerState.@Nullable Hold hold,
      OpenFindings findings) {
    Word word =
        Word.of(
            agent.machine(),
            result.process(),
            result.sharedRunner(),
            result.verdict(),
            result.difference());
    Confirmation known = findings.with(word);
    boolean isOpen = findings.isOpen(word.verdict().seed());
    if (!known.believes(word) || (isOpen && result.locating())) {
      // A worker that still looks for where two traces part sends its result again, which decides.
      active.hear(result.commit(), word);
      noteWithheld(agent, result);
      return new Ruling.Withhold(word);
    }
    if (result.locating()) {
      return new Ruling.Save(false, false, true);
    }
    if (!isOpen) {
      return count(agent, result, hold, null);
    }
    List<String> outvoted = known.outvotedBy(word);
    var decision =
        new Ruling.Decision(known.beside(word), known.state() == Confirmation.State.ERRATIC);
    active.hear(result.commit(), word);
    if (!outvoted.isEmpty()) {
      LOG.warn(
          "Seed {} of {} ended otherwise on {} than on {}",
          word.verdict().seed(),
          result.commit(),
          outvoted,
          agent.machine());
      fleet.all().stream()
          .filter(other -> outvoted.contains(other.machine()))
          .forEach(other -> strike(other, "Other machines contradict its results"));
    }
    return count(agent, result, hold, decision);
  }

  private void noteWithheld(WorkerState agent, Report.Result result) {
    long seed = result.verdict().seed();
    for (RunQueue queue : runsOf(new TrialId(result.commit(), seed))) {
      queue.roster.heard(agent);
      queue.impasse.testified(agent, clock.monotonicMillis());
      if (result.verdict().ending().ranToEnd()) {
        queue.roster.concluded(agent);
        queue.loops.concluded(seed);
      }
    }
  }

  /** Tells the runs of a result that is not withheld. */
  private Ruling.Save count(
      WorkerState agent,
      Report.Result result,
      WorkerState.@Nullable Hold hold,
      Ruling.@Nullable Decision decision) {
    Verdict verdict = result.verdict();
    long seed = verdict.seed();
    boolean conclusive = verdict.outcome() != Outcome.INCONCLUSIVE;
    boolean gotFar = conclusive || verdict.ending().ranToEnd();
    boolean recheck = hold != null && hold.recheck;
    boolean alone = recheck;
    boolean confirmed = false;
    boolean locating = decision != null && decision.erratic();
    // With no run to say whether the seed is owed a clean recheck, the next one must decide.
    locating |= runsOf(new TrialId(result.commit(), seed)).isEmpty() && result.sharedRunner();
    Set<String> fellShort = new HashSet<>();
    for (RunQueue queue : runsOf(new TrialId(result.commit(), seed))) {
      queue.stragglers.ended(agent, result, clock.monotonicMillis());
      queue.timed(agent, result, hold, clock.epochMillis());
      locating |= result.sharedRunner() && queue.needed.awaitsClean(seed);
      alone |= queue.earlyRechecks.hadOneMachine(seed);
      if (gotFar) {
        queue.loops.concluded(seed);
      } else {
        queue.loops.endedEarly(seed, verdict.ending());
      }
      if (conclusive) {
        queue.findings.saved(verdict);
        fellShort.addAll(queue.quorum.concluded(agent, seed));
        locating |= !recheck && hold != null && queue.earlyRechecks.disagrees(verdict);
      } else if (isToBlame(queue, agent, verdict)) {
        confirmed = true;
        fellShort.addAll(queue.quorum.fellShort(seed));
      }
    }
    if (gotFar) {
      agent.concluded(result.wallMillis());
    }
    fellShort.stream()
        .map(fleet::get)
        .filter(Objects::nonNull)
        .forEach(
            other -> strike(other, "Its trials are inconclusive, but other workers conclude them"));
    return new Ruling.Save(confirmed, alone, locating, decision);
  }

  /** Whether the trial, and not the machine, is the cause of an inconclusive result. */
  private boolean isToBlame(RunQueue queue, WorkerState agent, Verdict verdict) {
    long nowMillis = clock.monotonicMillis();
    if (verdict.ending() == Ending.Kind.DIVERGED) {
      // It is two executions already, and a third that passed would hide the alarm.
      return true;
    }
    if (agent.onProbation() && !verdict.ending().ranToEnd()) {
      // Even with every healthy worker gone, it must not become the only witness.
      queue.impasse.unconfirmed(agent, verdict, nowMillis);
      strike(agent, "Its trials are still inconclusive");
    } else if (queue.needed.needs(verdict.seed())) {
      queue.doubts.add(verdict.seed());
      if (queue.quorum.doubted(agent, verdict, nowMillis)) {
        return true;
      }
      queue.impasse.unconfirmed(agent, verdict, nowMillis);
    }
    return false;
  }

  private List<RunQueue> runsOf(TrialId trial) {
    return active.of(trial.commit()).stream()
        .filter(queue -> queue.plan.seeds().indexOf(trial.seed()) >= 0)
        .toList();
  }

  void strike(WorkerState agent, String why) {
    if (agent.strike(why, clock.monotonicMillis())) {
      LOG.warn("Worker {} is set aside: {}", agent.id, why);
      active.letGo(agent, trial -> true);
    }
  }
}
