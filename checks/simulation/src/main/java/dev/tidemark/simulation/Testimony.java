package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.TrialId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The results that the cluster may be weighing. It is kept from the reports that reach a leader,
 * and never from the cluster's own list of findings. A result stands from its arrival until its
 * seed is decided or its machine is distrusted. Only such a result can excuse a seed that waits.
 */
final class Testimony {
  private static final class Word {
    final Execution execution;

    /** Numbers the report that brought it. */
    final long arrival;

    long endedAtMillis = Long.MAX_VALUE;

    Word(Execution execution, long arrival) {
      this.execution = execution;
      this.arrival = arrival;
    }
  }

  private final Facts facts;
  private final Map<TrialId, List<Word>> words = new HashMap<>();
  private final Set<String> distrusted = new HashSet<>();
  private final Set<String> runs = new HashSet<>();
  private long arrivals;

  Testimony(Facts facts) {
    this.facts = facts;
  }

  void begun(String run) {
    runs.add(run);
  }

  /** A leader takes the report up. Returns what must be told of its receipt, if it makes one. */
  Consumer<Receipt> heard(Report report, Queries state) {
    long arrival = ++arrivals;
    List<Boolean> wouldDecide = new ArrayList<>();
    for (Report.Result result : report.results()) {
      Execution execution = facts.executionOf(result);
      TrialId trial = trialOf(result);
      // With no run at work on the seed, a pass is saved beside the failures and decides nothing.
      wouldDecide.add(
          execution.isConclusive()
              && !result.locating()
              && hasFailure(trial, facts.nowMillis())
              && isRunning(trial, state));
      if (execution.isConclusive() && !distrusted.contains(execution.machine())) {
        wordsOf(trial).add(new Word(execution, arrival));
      }
    }
    return receipt -> {
      for (int i = 0; i < wouldDecide.size(); i++) {
        if (receipt.fates().get(i) != Receipt.Fate.UNCONFIRMED) {
          Report.Result result = report.results().get(i);
          Execution saved = facts.executionOf(result);
          boolean decides = wouldDecide.get(i);
          end(
              wordsOf(trialOf(result)).stream()
                  .filter(
                      word ->
                          word.arrival == arrival
                              ? word.execution.equals(saved)
                              : decides && word.arrival < arrival));
        }
      }
    };
  }

  private boolean isRunning(TrialId trial, Queries state) {
    return runs.stream()
        .flatMap(run -> statusOf(run, state).stream())
        .filter(run -> !run.ended() && run.commitId().equals(trial.commit()))
        .anyMatch(run -> Facts.seedsOf(run).contains(trial.seed()));
  }

  /** A leader that has been deposed may not have applied the run. */
  private static Optional<RunStatus> statusOf(String run, Queries state) {
    try {
      return Optional.of(state.status(run, any -> Optional.empty()));
    } catch (ApiException unknown) {
      return Optional.empty();
    }
  }

  /** The cluster has told the operator that it is done. */
  void distrusted(String machine) {
    distrusted.add(machine);
    end(
        words.values().stream()
            .flatMap(List::stream)
            .filter(word -> word.execution.machine().equals(machine)));
  }

  /** The operator is about to ask for it. */
  void mayBeRestored(String machine) {
    distrusted.remove(machine);
  }

  private void end(Stream<Word> some) {
    some.forEach(word -> word.endedAtMillis = Math.min(word.endedAtMillis, facts.nowMillis()));
  }

  /** The results that have stood at any time since then. */
  List<Execution> since(TrialId trial, long millis) {
    return wordsOf(trial).stream()
        .filter(word -> word.endedAtMillis >= millis)
        .map(word -> word.execution)
        .toList();
  }

  boolean hasFailure(TrialId trial, long sinceMillis) {
    return since(trial, sinceMillis).stream().anyMatch(Execution::fails);
  }

  boolean hasFailureOf(String commit) {
    return List.copyOf(words.keySet()).stream()
        .anyMatch(trial -> trial.commit().equals(commit) && hasFailure(trial, facts.nowMillis()));
  }

  /** Whether a machine has disagreed with itself on the seed, or two have been wrong. */
  boolean isAlarming(TrialId trial, long sinceMillis) {
    List<Execution> all = since(trial, sinceMillis);
    return liars(trial, sinceMillis).size() > 1
        || all.stream()
            .anyMatch(
                one ->
                    all.stream()
                        .anyMatch(
                            other ->
                                one.machine().equals(other.machine())
                                    && !one.verdict().agreesWith(other.verdict())));
  }

  List<String> liars(TrialId trial, long sinceMillis) {
    return since(trial, sinceMillis).stream()
        .filter(Execution::wrong)
        .map(Execution::machine)
        .distinct()
        .toList();
  }

  private List<Word> wordsOf(TrialId trial) {
    return words.computeIfAbsent(trial, any -> new ArrayList<>());
  }

  static TrialId trialOf(Report.Result result) {
    return new TrialId(result.commit(), result.verdict().seed());
  }
}
