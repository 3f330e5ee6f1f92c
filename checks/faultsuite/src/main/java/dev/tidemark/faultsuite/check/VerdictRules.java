package dev.tidemark.faultsuite.check;

import static dev.tidemark.faultsuite.history.Promise.NO_FALSE_PASS;
import static dev.tidemark.faultsuite.history.Promise.ONE_VERDICT;
import static dev.tidemark.faultsuite.history.Promise.SAVED_IS_SAFE;

import dev.tidemark.faultsuite.check.Trial.Attempt;
import dev.tidemark.faultsuite.check.Trial.Sighting;
import dev.tidemark.faultsuite.history.Event;
import dev.tidemark.faultsuite.history.Execution;
import dev.tidemark.faultsuite.history.Promise;
import dev.tidemark.faultsuite.history.Span;
import dev.tidemark.protocol.message.Receipt.Fate;
import dev.tidemark.verdict.Outcome;
import java.util.List;

/** One (commit, seed) is a register that is written once, with a set of reruns that only grows. */
record VerdictRules(Trial trial, boolean sendsKnown, Violations violations) {
  void check() {
    long saves = trial.attempts.stream().filter(attempt -> attempt.met(Fate.SAVED)).count();
    require(saves <= 1, ONE_VERDICT, "a seed is saved once");
    for (Attempt attempt : trial.attempts) {
      require(
          !attempt.met(Fate.UNCONFIRMED)
              || !attempt.execution().conclusive()
              || bearsOnAFailure(attempt),
          SAVED_IS_SAFE,
          "a conclusive result needs no confirmation");
    }
    Event.Row last = trial.settledRow();
    if (last == null) {
      require(
          trial.knownSavedMicros() == Long.MAX_VALUE,
          SAVED_IS_SAFE,
          "a saved verdict is there at the end");
      return;
    }
    trial.sightings.forEach(sighting -> checkSighting(sighting, last));
    trial.attempts.forEach(attempt -> checkReceipt(attempt, last));
    if (sendsKnown && !last.saved().conclusive()) {
      long witnesses =
          trial.attempts.stream()
              .filter(attempt -> !attempt.execution().conclusive())
              .filter(attempt -> attempt.span().startMicros() < trial.knownSavedMicros())
              .map(Attempt::worker)
              .distinct()
              .count();
      require(witnesses >= 2, NO_FALSE_PASS, "one worker alone makes no trial inconclusive");
    }
  }

  /**
   * An exception or a provisional finding waits for a witness, as does a pass that disputes the
   * latter.
   */
  private boolean bearsOnAFailure(Attempt attempt) {
    return attempt.sent().thrown()
        || trial.attempts.stream()
            .anyMatch(
                other ->
                    other.execution().outcome() == Outcome.FAIL
                        && other.sent().provisional()
                        && !other.sent().thrown()
                        && !attempt.span().precedes(other.span()));
  }

  /**
   * A finding that nobody disputes needs one witness. The leader may take a worker that has just
   * joined for the finder under a new name, so the limit is the third worker.
   *
   * @param running a time throughout which a run of the seed went on
   */
  void checkWait(Span running) {
    List<Attempt> conclusive =
        trial.attempts.stream().filter(attempt -> attempt.execution().conclusive()).toList();
    if (conclusive.stream().map(attempt -> attempt.execution().result()).distinct().count() > 1) {
      return;
    }
    List<Attempt> withheld =
        conclusive.stream()
            .filter(attempt -> attempt.met(Fate.UNCONFIRMED) && !attempt.sent().thrown())
            .filter(attempt -> running.startMicros() < attempt.span().startMicros())
            .filter(attempt -> attempt.span().endMicros() < running.endMicros())
            .toList();
    require(
        withheld.stream().map(Attempt::worker).distinct().count() < 3,
        SAVED_IS_SAFE,
        "a finding on which three workers agree waits no longer");
  }

  private void checkSighting(Sighting sighting, Event.Row last) {
    Event.Row row = sighting.row();
    require(row.saved().equals(last.saved()), ONE_VERDICT, "a saved verdict never changes");
    require(last.beside().containsAll(row.beside()), SAVED_IS_SAFE, "a rerun that was shown stays");
    List<Execution> sent =
        trial.attempts.stream()
            .filter(attempt -> !sighting.span().precedes(attempt.span()))
            .map(Attempt::execution)
            .toList();
    require(
        !sendsKnown || (sent.contains(row.saved()) && sent.containsAll(row.beside())),
        ONE_VERDICT,
        "what is shown is what a worker sent");
    for (Attempt attempt : trial.attempts) {
      if (attempt.met(Fate.BESIDE) && attempt.span().precedes(sighting.span())) {
        require(keeps(row, attempt.execution()), ONE_VERDICT, "a rerun that disagrees is kept");
      }
    }
  }

  private static boolean keeps(Event.Row row, Execution rerun) {
    return row.beside().stream().anyMatch(kept -> kept.result() == rerun.result());
  }

  private void checkReceipt(Attempt attempt, Event.Row last) {
    boolean agrees = attempt.execution().result() == last.saved().result();
    if (attempt.met(Fate.SAVED)) {
      require(
          attempt.execution().equals(last.saved()),
          SAVED_IS_SAFE,
          "the verdict is the one that was acknowledged");
    } else if (attempt.sent().acknowledged()) {
      require(
          agrees == attempt.met(Fate.AGREED),
          ONE_VERDICT,
          "a receipt says truly whether a rerun agrees");
    }
  }

  private void require(boolean holds, Promise promise, String rule) {
    violations.require(holds, promise, rule, trial::toString);
  }
}
