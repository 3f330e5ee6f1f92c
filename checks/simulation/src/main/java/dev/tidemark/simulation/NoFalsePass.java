package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Promise 4: a pass is earned, no right failure lapses, and no machine's fault becomes a verdict.
 */
final class NoFalsePass implements Invariant {
  private final Facts facts;
  private final Testimony testimony;

  private record Failure(Execution execution, boolean saved, long atMillis) {}

  /** By commit, the failures that have been acknowledged, if only as unconfirmed. */
  private final Map<String, List<Failure>> failures = new HashMap<>();

  NoFalsePass(Facts facts, Testimony testimony) {
    this.facts = facts;
    this.testimony = testimony;
  }

  @Override
  public void acknowledged(Report.Result result, Receipt.Fate fate) {
    Execution execution = facts.executionOf(result);
    if (!execution.fails()) {
      return;
    }
    boolean saved = fate != Receipt.Fate.UNCONFIRMED;
    failuresOf(result.commit()).add(new Failure(execution, saved, facts.nowMillis()));
    require(
        !saved || execution.pipeline().mayFail(),
        "A machine's finding was saved against a right job",
        result.verdict());
    require(
        !saved || facts.cluster.workers.size() >= facts.cluster.operator.fewestWitnesses(),
        "A failure was saved with fewer witnesses than the cluster asks for",
        result.verdict());
  }

  @Override
  public void shownAsSaved(Pipeline pipeline, Verdict verdict) {
    require(
        verdict.outcome() != Outcome.INCONCLUSIVE
            || facts.cluster.cannotConclude(pipeline, verdict.seed()),
        "A machine's lack became a verdict",
        verdict);
    require(
        verdict.ending() != Ending.Kind.CRASH_LOOP
            || Facts.same(verdict, pipeline.thrown(verdict.seed(), Pipeline.THE_JOB)),
        "A machine's exception became a verdict",
        verdict);
  }

  @Override
  public void shown(RunStatus run, long askedAtMillis) {
    long sinceMillis = Math.min(askedAtMillis, facts.nowMillis());
    for (var failure : run.unconfirmed()) {
      require(
          testimony.hasFailure(new TrialId(run.commitId(), failure.example().seed()), sinceMillis),
          "A run shows an unconfirmed failure that no trusted machine has waiting",
          run.run());
    }
    if (run.outcome() == RunStatus.Result.PASS) {
      requireEarned(run, askedAtMillis);
      requireNoFailure(run, askedAtMillis);
    } else if (run.state() == RunStatus.State.COMPLETE) {
      require(
          facts.pipelineOf(run.commitId()).mayFail()
              || facts.hasInconclusiveSeed(run)
              || !run.unconfirmed().isEmpty()
              || mayRestOnADistrustedMachine(run),
          "Machines kept a correct commit from passing",
          run.reason() + " in " + run.run());
    }
  }

  /** A run that had completed before the distrust then waits to be submitted again. */
  private boolean mayRestOnADistrustedMachine(RunStatus run) {
    return String.valueOf(run.reason()).startsWith("A distrusted machine")
        && facts.lacksATrustedWord(run);
  }

  private void requireEarned(RunStatus run, long askedAtMillis) {
    int rechecked = 0;
    boolean clean = false;
    for (long seed : Facts.seedsOf(run)) {
      Facts.Trial trial = facts.trial(run.commitId(), seed);
      List<Execution> concluded = trial.executed.stream().filter(Execution::isConclusive).toList();
      require(
          !concluded.stream().allMatch(Execution::fails),
          "A run passes with a seed that never did",
          seed);
      require(
          !facts.wasContradicted(trial, askedAtMillis), "A run passes after a disagreement", seed);
      if (concluded.stream().map(Execution::runner).distinct().count() > 1) {
        rechecked++;
        clean |= !concluded.stream().allMatch(Execution::warm);
      }
    }
    require(clean, "A run passes with no clean recheck", run.run());
    double share = requireNonNull(facts.accepted.get(run.run())).options().recheck();
    require(rechecked >= share * run.trials(), "A run passes without its rechecks", run.run());
  }

  private void requireNoFailure(RunStatus run, long askedAtMillis) {
    for (Failure failure : failuresOf(run.commitId())) {
      if (failure.atMillis < askedAtMillis) {
        Execution execution = failure.execution;
        require(!failure.saved, "A run passes though its commit has a saved failure", run.run());
        require(
            execution.wrong() || facts.cluster.operator.mayDiscount(execution),
            "A finding has lapsed",
            execution.verdict());
      }
    }
  }

  @Override
  public void kept(RunStatus run, List<SavedVerdict> verdicts, Queries state) {
    boolean fails =
        verdicts.stream()
            .flatMap(each -> Stream.concat(Stream.of(each.verdict()), each.beside().stream()))
            .anyMatch(each -> each.outcome() == Outcome.FAIL);
    require(
        !fails || !run.ended() || run.outcome() == RunStatus.Result.FAIL,
        "A fail does not fail its run",
        run.run());
  }

  private List<Failure> failuresOf(String commit) {
    return failures.computeIfAbsent(commit, any -> new ArrayList<>());
  }

  private void require(boolean holds, String how, Object what) {
    facts.require(holds, Promise.NO_FALSE_PASS, how, what);
  }
}
