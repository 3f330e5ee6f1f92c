package dev.tidemark.coordinator.state;

import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rules of outcomes, with no tables, links or bounds: it keeps every execution that went wrong,
 * and holds each run to all of them. Its jars and trials are those of a {@link ReuseFixture}.
 */
final class FailureModel {
  record Tested(String commit, String jar, String size) {}

  record Execution(Tested of, long seed, String machine) {
    boolean isAlike(Tested other, int entries) {
      return of.jar.regionMatches(0, other.jar, 0, entries);
    }

    boolean wouldGoSoWith(Tested other) {
      return isAlike(other, ReuseFixture.entriesReadBy(seed));
    }
  }

  final List<Execution> failures = new ArrayList<>();
  final List<Execution> unconfirmed = new ArrayList<>();

  /** Passes with another trace than the true one. */
  final List<Execution> oddPasses = new ArrayList<>();

  final List<Execution> passes = new ArrayList<>();
  final Set<String> submittedWithHosts = new HashSet<>();
  private final Set<TrialId> executed = new HashSet<>();
  private final Set<String> expired = new HashSet<>();
  private final Set<String> distrusted = new HashSet<>();

  /** The machine gave the seed's true result, and it is believed. */
  void concluded(Tested of, long seed, String machine) {
    executed.add(new TrialId(of.commit, seed));
    unconfirmed.removeIf(each -> each.of.equals(of) && each.seed == seed);
    if (ReuseFixture.trial(of.jar, seed).outcome() == Outcome.FAIL) {
      failures.add(new Execution(of, seed, machine));
    } else {
      passes.add(new Execution(of, seed, machine));
    }
  }

  void distrust(String machine) {
    distrusted.add(machine);
    unconfirmed.removeIf(each -> each.machine.equals(machine));
  }

  /** Returns the commit's failures. */
  List<Execution> expire(String commit) {
    List<Execution> gone = failures.stream().filter(each -> each.of.commit.equals(commit)).toList();
    expired.add(commit);
    Stream.of(failures, unconfirmed)
        .forEach(all -> all.removeIf(each -> each.of.commit.equals(commit)));
    return gone;
  }

  /**
   * There are two beside an alarm, which counts by all that its commit has read, and where a
   * distrusted machine gave a pass that only another commit has had confirmed.
   *
   * @param ofItsBuild all runs with the same jar, at any size
   */
  Set<Result> outcomesOf(Run run, Tested tested, List<Run> ofItsBuild) {
    if (run.running()) {
      return Set.of(Result.RUNNING);
    }
    if (ofItsBuild.stream().anyMatch(Run::hasFailure)
        || (hasKnownHosts(tested)
            && failures.stream()
                .anyMatch(each -> each.wouldGoSoWith(tested) && !isDistrusted(each)))) {
      return Set.of(Result.FAIL);
    }
    if (!run.everySeedPassed()
        || seedsOf(run).anyMatch(seed -> among(passes, tested, seed).allMatch(this::isDistrusted))
        || ofItsBuild.stream().anyMatch(Run::isSpoilt)
        || unconfirmed.stream()
            .anyMatch(each -> each.wouldGoSoWith(tested) && !isDecidedBy(run, tested, each))
        || mayBeAlarms().filter(this::isSurelyAnAlarm).anyMatch(each -> each.isAlike(tested, 2))) {
      return Set.of(Result.INCONCLUSIVE);
    }
    boolean isOpen =
        mayBeAlarms().anyMatch(each -> each.wouldGoSoWith(tested))
            || seedsOf(run).anyMatch(seed -> mayLackAWord(run, tested, seed));
    return isOpen ? Set.of(Result.PASS, Result.INCONCLUSIVE) : Set.of(Result.PASS);
  }

  /** An alarm takes two executions that are trusted. */
  private Stream<Execution> mayBeAlarms() {
    return oddPasses.stream()
        .filter(odd -> !isDistrusted(odd) && !expired.contains(odd.of.commit))
        .filter(odd -> !among(passes, odd.of, odd.seed).allMatch(this::isDistrusted));
  }

  /** Otherwise the commit may have only a distrusted machine's pass, of its own or lent. */
  private boolean isSurelyAnAlarm(Execution odd) {
    List<Execution> others = among(passes, odd.of, odd.seed).toList();
    return others.stream().noneMatch(this::isDistrusted)
        || others.stream().anyMatch(each -> each.of.equals(odd.of) && !isDistrusted(each));
  }

  /** Its submit tells them, or else its first verdict. */
  private boolean hasKnownHosts(Tested tested) {
    return submittedWithHosts.contains(tested.commit)
        || executed.stream().anyMatch(each -> each.commit().equals(tested.commit));
  }

  private boolean mayLackAWord(Run run, Tested tested, long seed) {
    return passesOf(tested, seed).anyMatch(this::isDistrusted)
        && among(passes, tested, seed)
            .noneMatch(each -> each.of.commit.equals(run.source().commit()) && !isDistrusted(each));
  }

  private static Stream<Long> seedsOf(Run run) {
    return IntStream.range(0, run.plan.seeds().size()).mapToObj(run.plan.seeds()::at);
  }

  private Stream<Execution> passesOf(Tested tested, long seed) {
    return Stream.concat(among(passes, tested, seed), among(oddPasses, tested, seed));
  }

  private static Stream<Execution> among(List<Execution> some, Tested tested, long seed) {
    return some.stream()
        .filter(
            each ->
                each.seed == seed
                    && each.of.size.equals(tested.size)
                    && each.wouldGoSoWith(tested));
  }

  private boolean isDistrusted(Execution execution) {
    return distrusted.contains(execution.machine);
  }

  private boolean isDecidedBy(Run run, Tested tested, Execution failure) {
    String source = run.source().commit();
    return failure.of.size.equals(tested.size)
        && !failure.of.jar.equals(tested.jar)
        && !failure.of.commit.equals(source)
        && run.plan.seeds().indexOf(failure.seed) >= 0
        && executed.contains(new TrialId(source, failure.seed));
  }
}
