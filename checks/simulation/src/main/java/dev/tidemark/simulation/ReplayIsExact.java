package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.Verdict;
import java.util.List;

/** Promise 3: saved digests are those of an execution of that seed, and a commit reads back. */
final class ReplayIsExact implements Invariant {
  private final Facts facts;

  ReplayIsExact(Facts facts) {
    this.facts = facts;
  }

  @Override
  public void shownAsSaved(Pipeline pipeline, Verdict verdict) {
    require(
        facts.trial(pipeline, verdict.seed()).gave(verdict),
        "No execution of that commit and seed gave the saved digests",
        verdict);
  }

  /** Whether a jar gave this verdict whose trial read the same as this one's would. */
  boolean wasExecutedAlike(Pipeline pipeline, Verdict verdict) {
    long seed = verdict.seed();
    return facts.cluster.pipelines.values().stream()
        .filter(other -> other.readBy(seed).equals(pipeline.readBy(seed)))
        .anyMatch(other -> facts.trial(other, seed).gave(verdict));
  }

  @Override
  public void kept(RunStatus run, List<SavedVerdict> verdicts, Queries state) {
    Submission submission = requireNonNull(facts.accepted.get(run.run()));
    Commit commit = state.commit(run.commitId());
    require(
        commit.spec().equals(submission.spec())
            && commit.jars().equals(submission.jars())
            && commit.harness().equals(submission.harness()),
        "A commit is not what was submitted",
        commit);
  }

  private void require(boolean holds, String how, Object what) {
    facts.require(holds, Promise.REPLAY_IS_EXACT, how, what);
  }
}
