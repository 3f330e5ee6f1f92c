package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.stream.Stream;

/** Promise 1: what was acknowledged or shown stays, and no result of a leased trial is dropped. */
final class SavedIsDurable implements Invariant {
  private final Facts facts;
  private final Testimony testimony;
  private final Corroborations corroborations;

  SavedIsDurable(Facts facts, Testimony testimony) {
    this.facts = facts;
    this.testimony = testimony;
    corroborations = new Corroborations(facts, testimony);
  }

  @Override
  public void acknowledged(Report.Result result, Receipt.Fate fate) {
    Execution execution = facts.executionOf(result);
    require(fate != Receipt.Fate.UNWANTED, "A leased trial's result was dropped", result.verdict());
    if (fate != Receipt.Fate.UNCONFIRMED) {
      corroborations.decided(Testimony.trialOf(result));
    } else if (execution.isConclusive() && !facts.cluster.operator.mayDiscount(execution)) {
      require(
          testimony.hasFailure(Testimony.trialOf(result), execution.atMillis()),
          "A conclusion was dropped",
          result.verdict());
      corroborations.unconfirmed(result);
    }
  }

  @Override
  public void shown(RunStatus run, long askedAtMillis) {
    List<Facts.Sight> earlier = facts.sightsOf(run.run());
    if (!run.ended() && !earlier.isEmpty()) {
      corroborations
          .droppedBy(run, earlier.get(0).atMillis(), askedAtMillis)
          .ifPresent(verdict -> require(false, "Two machines' conclusion was dropped", verdict));
    }
  }

  @Override
  public void refused(String label, Pipeline pipeline, ApiException refusal) {
    require(refusal.code() != ApiError.Code.NOT_FOUND, "An accepted run is gone", refusal);
  }

  @Override
  public void kept(RunStatus run, List<SavedVerdict> verdicts, Queries state) {
    boolean wasToldComplete =
        facts.sightsOf(run.run()).stream()
            .anyMatch(sight -> sight.status().state() == RunStatus.State.COMPLETE);
    require(
        !wasToldComplete || state.toConclude(run.run()).isEmpty(),
        "An outcome that was told is left to the next leader's release",
        run.run());
    for (long seed : Facts.seedsOf(run)) {
      Facts.Trial trial = facts.trial(run.commitId(), seed);
      List<Verdict> here =
          verdicts.stream()
              .filter(each -> each.verdict().seed() == seed)
              .flatMap(each -> Stream.concat(Stream.of(each.verdict()), each.beside().stream()))
              .toList();
      require(trial.saved == null || !here.isEmpty(), "A saved verdict is gone", seed);
      for (Facts.Acknowledged each : trial.acknowledged) {
        Verdict verdict = each.execution().verdict();
        require(
            here.stream().anyMatch(other -> Facts.same(other, verdict)),
            "An acknowledged result is gone",
            verdict);
      }
    }
  }

  private void require(boolean holds, String how, Object what) {
    facts.require(holds, Promise.SAVED_IS_DURABLE, how, what);
  }
}
