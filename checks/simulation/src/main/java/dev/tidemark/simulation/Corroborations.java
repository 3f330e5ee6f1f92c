package dev.tidemark.simulation;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds a conclusion that stayed unconfirmed although another machine had told the same leader the
 * same. Only a warm failure that a clean pass disputes may wait longer, and that pass.
 */
final class Corroborations {
  /**
   * @param epoch changes with each leader, new run and fault, which may begin the count again
   * @param undisturbed no worker can have just come back, and so be taken for another under a new
   *     name
   */
  record Execution(
      Pipeline pipeline,
      Verdict verdict,
      String machine,
      boolean warm,
      long atMillis,
      long epoch,
      boolean undisturbed) {
    boolean fails() {
      return verdict.outcome() == Outcome.FAIL;
    }
  }

  private record Withheld(Execution execution, String commit, long atMillis) {}

  private record Pair(Withheld first, Withheld second) {}

  private final IdentityHashMap<Verdict, Execution> executions = new IdentityHashMap<>();
  private final List<Withheld> withheld = new ArrayList<>();
  private final List<Pair> unheeded = new ArrayList<>();

  void executed(Execution execution) {
    executions.put(execution.verdict, execution);
  }

  void unconfirmed(String commit, Verdict verdict, long nowMillis, long epoch) {
    Withheld second =
        new Withheld(Objects.requireNonNull(executions.get(verdict)), commit, nowMillis);
    for (Withheld first : withheld) {
      if (first.commit.equals(commit)
          && first.execution.verdict.agreesWith(verdict)
          && !first.execution.machine.equals(second.execution.machine)
          && first.atMillis < second.execution.atMillis
          && first.execution.epoch == epoch
          && first.execution.undisturbed
          && !(suggestsLeak(first.execution) && suggestsLeak(second.execution))) {
        unheeded.add(new Pair(first, second));
      }
    }
    withheld.add(second);
  }

  private boolean suggestsLeak(Execution one) {
    return one.warm == one.fails()
        && executions.values().stream()
            .anyMatch(
                other ->
                    other.pipeline.equals(one.pipeline)
                        && other.verdict.seed() == one.verdict.seed()
                        && other.warm != one.warm
                        && other.fails() != one.fails());
  }

  /** One that this run needed: it was seen running before the two, and after them. */
  Optional<Verdict> droppedBy(RunStatus running, long fromMillis, long untilMillis) {
    return unheeded.stream()
        .filter(pair -> pair.first.commit.equals(running.commitId()))
        .filter(
            pair ->
                fromMillis < pair.first.execution.atMillis && pair.second.atMillis < untilMillis)
        .map(pair -> pair.second.execution.verdict)
        .filter(verdict -> Promises.seedsOf(running).contains(verdict.seed()))
        .findFirst();
  }
}
