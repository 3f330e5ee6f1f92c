package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import java.util.List;

/** Promise 5: an answer holds all that anyone had been told before it was asked for. */
final class ProgressNeverFalls implements Invariant {
  private final Facts facts;

  ProgressNeverFalls(Facts facts) {
    this.facts = facts;
  }

  @Override
  public void shown(RunStatus run, long askedAtMillis) {
    for (Facts.Sight sight : facts.sightsOf(run.run())) {
      RunStatus was = sight.status();
      boolean risen =
          run.passed() >= was.passed()
              && run.failed() >= was.failed()
              && run.inconclusive() >= was.inconclusive()
              && (!was.ended() || was.state() == run.state());
      require(risen || sight.atMillis() >= askedAtMillis, "Progress went back", run.run());
    }
  }

  @Override
  public void listed(RunStatus earlier, List<SavedVerdict> verdicts) {
    require(
        verdicts.size() >= earlier.saved(),
        "Fewer verdicts are listed than were counted",
        earlier.run());
  }

  @Override
  public void kept(RunStatus run, List<SavedVerdict> verdicts, Queries state) {
    require(verdicts.size() == run.saved(), "The counts are not those of the verdicts", run.run());
  }

  private void require(boolean holds, String how, Object what) {
    facts.require(holds, Promise.PROGRESS_NEVER_FALLS, how, what);
  }
}
