package dev.tidemark.simulation;

import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds a conclusion that stayed unconfirmed although another machine had given the same. */
final class Corroborations {
  private record Withheld(Execution execution, TrialId trial, long atMillis) {}

  private record Pair(Withheld first, Withheld second) {}

  private final Facts facts;
  private final Testimony testimony;
  private final List<Withheld> withheld = new ArrayList<>();
  private final List<Pair> unheeded = new ArrayList<>();

  Corroborations(Facts facts, Testimony testimony) {
    this.facts = facts;
    this.testimony = testimony;
  }

  /** A result that is still being located decides nothing, and must do so when it is sent again. */
  void unconfirmed(Report.Result result) {
    Withheld second =
        new Withheld(facts.executionOf(result), Testimony.trialOf(result), facts.nowMillis());
    for (Withheld first : withheld) {
      if (!result.locating() && corroborates(second, first) && !mayWait(first, second)) {
        unheeded.add(new Pair(first, second));
      }
    }
    withheld.add(second);
  }

  private boolean corroborates(Withheld second, Withheld first) {
    return first.trial.equals(second.trial)
        && first.execution.verdict().agreesWith(second.execution.verdict())
        && !first.execution.machine().equals(second.execution.machine())
        && first.atMillis < second.execution.atMillis()
        && !facts.cluster.operator.mayDiscount(first.execution);
  }

  /**
   * Two machines' failure is saved even under an alarm, while their pass is not. Two warm JVMs may
   * share a leak, which no replay would give. So they may wait, but only if the leader could not
   * know that it needed a new JVM, or looks for that very leak.
   */
  private boolean mayWait(Withheld first, Withheld second) {
    Execution latest = second.execution;
    if (!latest.fails() && testimony.isAlarming(second.trial, latest.atMillis())) {
      return true;
    }
    boolean suggestsLeak =
        latest.fails()
            && testimony.since(second.trial, latest.leasedAtMillis()).stream()
                .anyMatch(other -> !other.warm() && !other.fails());
    return first.execution.warm()
        && latest.warm()
        && (latest.leasedAtMillis() <= first.atMillis || suggestsLeak);
  }

  /** The count begins again for a seed that has been decided. */
  void decided(TrialId trial) {
    withheld.removeIf(each -> each.trial.equals(trial));
  }

  /** One that this run needed: it was seen running before the two, and after them. */
  Optional<Verdict> droppedBy(RunStatus running, long fromMillis, long untilMillis) {
    return unheeded.stream()
        .filter(pair -> pair.first.trial.commit().equals(running.commitId()))
        .filter(
            pair ->
                fromMillis < pair.first.execution.atMillis() && pair.second.atMillis < untilMillis)
        .map(pair -> pair.second.execution.verdict())
        .filter(verdict -> Facts.seedsOf(running).contains(verdict.seed()))
        .findFirst();
  }
}
