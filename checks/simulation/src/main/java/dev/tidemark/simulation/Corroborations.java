package dev.tidemark.simulation;

import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;

/** Holds what became of unconfirmed results against all that the machines really executed. */
final class Corroborations {
  private record Withheld(Execution execution, String commit, long atMillis) {}

  private record Pair(Withheld first, Withheld second) {}

  private final IdentityHashMap<Verdict, Execution> byVerdict = new IdentityHashMap<>();
  private final List<Execution> executions = new ArrayList<>();
  private final List<Withheld> withheld = new ArrayList<>();
  private final List<Withheld> rightFailures = new ArrayList<>();
  private final List<Pair> unheeded = new ArrayList<>();

  void executed(Execution execution) {
    byVerdict.put(execution.verdict(), execution);
    executions.add(execution);
  }

  /** A result that is still being located decides nothing, and must do so when it is sent again. */
  void unconfirmed(Report.Result result, long nowMillis) {
    String commit = result.commit();
    Verdict verdict = result.verdict();
    Execution execution = Objects.requireNonNull(byVerdict.get(verdict));
    Withheld second = new Withheld(execution, commit, nowMillis);
    for (Withheld first : withheld) {
      if (!result.locating()
          && first.commit.equals(commit)
          && first.execution.verdict().agreesWith(verdict)
          && !first.execution.machine().equals(execution.machine())
          && first.atMillis < execution.atMillis()
          && !(first.execution.warm() && execution.warm())
          && !isAlarming(execution.pipeline(), verdict.seed())) {
        unheeded.add(new Pair(first, second));
      }
    }
    withheld.add(second);
    if (execution.fails() && !execution.wrong()) {
      rightFailures.add(second);
    }
  }

  /** The count begins again for a seed that has been decided. */
  void decided(String commit, long seed) {
    withheld.removeIf(
        each -> each.commit.equals(commit) && each.execution.verdict().seed() == seed);
  }

  /**
   * A conclusion that stayed unconfirmed although another machine had given the same, one of them
   * in a new JVM. This run needed it: it was seen running before the two, and after them.
   */
  Optional<Verdict> droppedBy(RunStatus running, long fromMillis, long untilMillis) {
    return unheeded.stream()
        .filter(pair -> pair.first.commit.equals(running.commitId()))
        .filter(
            pair ->
                fromMillis < pair.first.execution.atMillis() && pair.second.atMillis < untilMillis)
        .map(pair -> pair.second.execution.verdict())
        .filter(verdict -> Promises.seedsOf(running).contains(verdict.seed()))
        .findFirst();
  }

  /** A failure of the job's own that had been acknowledged by then, if only as unconfirmed. */
  Optional<Verdict> rightFailureOf(
      String commit, long beforeMillis, Predicate<String> isDistrusted) {
    return rightFailures.stream()
        .filter(each -> !isDistrusted.test(each.execution.machine()))
        .filter(each -> each.commit.equals(commit) && each.atMillis < beforeMillis)
        .map(each -> each.execution.verdict())
        .findFirst();
  }

  /** Whether a machine has disagreed with itself on the seed, or two have been wrong. */
  boolean isAlarming(Pipeline pipeline, long seed) {
    List<Execution> all = of(pipeline, seed);
    return liars(pipeline, seed).size() > 1
        || all.stream()
            .anyMatch(
                one ->
                    all.stream()
                        .anyMatch(
                            other ->
                                one.machine().equals(other.machine())
                                    && !one.verdict().agreesWith(other.verdict())));
  }

  /** The machines that have given a wrong result for the seed. */
  List<String> liars(Pipeline pipeline, long seed) {
    return of(pipeline, seed).stream()
        .filter(Execution::wrong)
        .map(Execution::machine)
        .distinct()
        .toList();
  }

  boolean hasLied(String machine) {
    return executions.stream().anyMatch(each -> each.wrong() && each.machine().equals(machine));
  }

  private List<Execution> of(Pipeline pipeline, long seed) {
    return executions.stream()
        .filter(each -> each.pipeline().equals(pipeline) && each.verdict().seed() == seed)
        .filter(Execution::isConclusive)
        .toList();
  }
}
