package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.verdict.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Promise 2: a seed has one verdict, a label one content, and a submission one complete run. */
final class OneVerdictPerSeed implements Invariant {
  private final Facts facts;
  private final Testimony testimony;
  private final Set<Facts.Trial> calledSaved = new HashSet<>();
  private final Map<String, Pipeline> byLabel = new HashMap<>();
  private final Map<List<Object>, String> completed = new HashMap<>();

  /** Runs that were accepted while a seed was open, and the commit had no failure or no run. */
  private final Set<String> retaking = new HashSet<>();

  OneVerdictPerSeed(Facts facts, Testimony testimony) {
    this.facts = facts;
    this.testimony = testimony;
  }

  @Override
  public void acknowledged(Report.Result result, Receipt.Fate fate) {
    Facts.Trial trial = facts.trial(result.commit(), result.verdict().seed());
    require(
        fate != Receipt.Fate.SAVED || calledSaved.add(trial),
        "A seed was saved twice",
        result.verdict());
  }

  @Override
  public void shownAsSaved(Pipeline pipeline, Verdict verdict) {
    Verdict saved = facts.trial(pipeline, verdict.seed()).saved;
    require(saved == null || Facts.same(saved, verdict), "A seed has a second verdict", verdict);
  }

  /**
   * A run may answer a submission a second time only to take up an open seed. The cluster must say
   * that it has one, and a trusted machine's failure must really be waiting.
   *
   * @param all the runs so far, with this one, just after the entry that began it
   */
  void begun(RunStatus run, List<RunStatus> all, Queries state) {
    List<RunStatus> ofCommit =
        all.stream().filter(other -> other.commitId().equals(run.commitId())).toList();
    boolean hasFailed =
        ofCommit.stream().anyMatch(other -> other.failed() + other.failedReruns() > 0);
    boolean isAlone =
        ofCommit.stream().allMatch(other -> other.run().equals(run.run()) || other.ended());
    boolean claimsOpenSeed =
        hasFailed
            ? isAlone && !state.findings(state.run(run.run()).plan()).isEmpty()
            : !run.unconfirmed().isEmpty();
    if ((claimsOpenSeed && testimony.hasFailureOf(run.commitId()))
        || ofCommit.stream().anyMatch(other -> awaitsAWord(other, state))) {
      retaking.add(run.run());
    }
  }

  /** A run may also follow one that has completed, and that lacks a trusted word. */
  private boolean awaitsAWord(RunStatus run, Queries state) {
    return run.state() == RunStatus.State.COMPLETE
        && state.awaitsAWord(run.run())
        && facts.lacksATrustedWord(run);
  }

  void accepted(Pipeline pipeline, RunStatus run) {
    require(
        byLabel.computeIfAbsent(run.commit(), label -> pipeline).equals(pipeline),
        "A label took other content",
        run.commit());
  }

  @Override
  public void refused(String label, Pipeline pipeline, ApiException refusal) {
    require(
        refusal.code() == ApiError.Code.CONFLICT && !pipeline.equals(byLabel.get(label)),
        "A label's own content was refused",
        refusal);
  }

  @Override
  public void kept(RunStatus run, List<SavedVerdict> verdicts, Queries state) {
    int trials = requireNonNull(facts.accepted.get(run.run())).options().trials();
    require(
        run.state() != RunStatus.State.COMPLETE
            || retaking.contains(run.run())
            || completed.put(List.of(run.commit(), trials), run.run()) == null,
        "One submission completed as two runs",
        run.run());
    for (long seed : Facts.seedsOf(run)) {
      require(
          run.alarmCount() > 0
              || !facts.wasContradicted(facts.trial(run.commitId(), seed), Long.MAX_VALUE),
          "A disagreement raised no alarm",
          seed);
    }
  }

  private void require(boolean holds, String how, Object what) {
    facts.require(holds, Promise.ONE_VERDICT_PER_SEED, how, what);
  }
}
