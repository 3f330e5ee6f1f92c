package dev.tidemark.coordinator.schedule;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.tidemark.coordinator.confirmation.Claim;
import dev.tidemark.coordinator.confirmation.Confirmation;
import dev.tidemark.coordinator.confirmation.Word;
import dev.tidemark.coordinator.state.Findings;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The leader's copy of one commit's {@link Findings}, for the seeds of its unfinished runs. A word
 * comes in when it is reported, so that the next report is judged with it. A seed goes out only
 * once the state has closed it, since the entry that does so may fail.
 */
final class OpenFindings {
  private final Fleet fleet;
  private final Map<Long, List<Word>> wordsBySeed = new LinkedHashMap<>();
  private final Map<String, Set<Long>> failedSeedsByMachine = new HashMap<>();
  private Set<Claim> confirmed = Set.of();

  /** Every idle worker is held against every open seed ten times a second. */
  private final Map<Long, Confirmation> decided = new HashMap<>();

  OpenFindings(Fleet fleet) {
    this.fleet = fleet;
  }

  boolean isOpen(long seed) {
    return wordsBySeed.containsKey(seed);
  }

  /** Oldest first. */
  Stream<Long> seeds() {
    return wordsBySeed.keySet().stream();
  }

  /** The seed must be open. */
  Confirmation of(long seed) {
    Confirmation known = decided.get(seed);
    if (known == null || known.witnesses() != fleet.witnesses()) {
      known = over(Objects.requireNonNull(wordsBySeed.get(seed)));
      decided.put(seed, known);
    }
    return known;
  }

  /** What follows once this word is added. */
  Confirmation with(Word word) {
    return over(plus(word));
  }

  private Confirmation over(List<Word> words) {
    return new Confirmation(words, fleet.witnesses(), confirmed);
  }

  /** A word that repeats another adds at most the difference that the other lacked. */
  private List<Word> plus(Word word) {
    List<Word> words = new ArrayList<>(wordsBySeed.getOrDefault(word.verdict().seed(), List.of()));
    if (words.stream().anyMatch(word::repeats)) {
      words.replaceAll(known -> known.repeats(word) && word.difference() != null ? word : known);
    } else if (words.size() < Findings.MOST_WORDS) {
      words.add(word);
    }
    return words;
  }

  /** Only a failure opens a seed. */
  void add(Word word) {
    long seed = word.verdict().seed();
    if (word.fails() || isOpen(seed)) {
      wordsBySeed.put(seed, plus(word));
      decided.remove(seed);
    }
    if (word.fails()) {
      failedSeedsByMachine.computeIfAbsent(word.machine(), any -> new LinkedHashSet<>()).add(seed);
    }
  }

  void close(long seed) {
    for (Word word : wordsBySeed.getOrDefault(seed, List.of())) {
      failedSeedsByMachine.computeIfPresent(
          word.machine(), (machine, seeds) -> seeds.remove(seed) && seeds.isEmpty() ? null : seeds);
    }
    wordsBySeed.remove(seed);
    decided.remove(seed);
  }

  /** Returns the seeds that are left without a failure, and so are closed. */
  List<Long> drop(Set<String> machines) {
    List<Long> closed = new ArrayList<>();
    for (long seed : seeds().toList()) {
      List<Word> words = of(seed).words();
      List<Word> kept = words.stream().filter(word -> !machines.contains(word.machine())).toList();
      if (kept.stream().anyMatch(Word::fails)) {
        wordsBySeed.put(seed, kept);
        decided.remove(seed);
      } else {
        close(seed);
        closed.add(seed);
      }
    }
    failedSeedsByMachine.keySet().removeAll(machines);
    return closed;
  }

  void saved(Verdict verdict) {
    Claim claim = Claim.of(verdict).orElse(null);
    if (claim != null && !confirmed.contains(claim)) {
      confirmed = Stream.concat(confirmed.stream(), Stream.of(claim)).collect(toUnmodifiableSet());
      decided.clear();
    }
  }

  boolean hasWordOf(WorkerState agent, long seed) {
    return isOpen(seed) && !of(seed).wordsOf(agent.machine()).isEmpty();
  }

  /** Whether the worker's machine has given all that it can to an open seed. */
  boolean isDoneWith(WorkerState agent, long seed) {
    return isOpen(seed)
        && !of(seed).needs(agent.machine())
        && !(of(seed).couldRepeat(agent.machine()) && fleet.nobodyIsAway());
  }

  /** Whether more of the worker's failures would only wait with those that it has found. */
  boolean hasEnoughFrom(WorkerState agent) {
    int slots = agent.info.slots();
    return undecidedOf(agent).limit(slots).count() == slots;
  }

  /**
   * A new JVM is dear, and one confirmed failure does for all with its claim. So of a machine's own
   * failures, it runs again only the oldest of each claim that it may run.
   */
  boolean isNextToRepeat(WorkerState agent, long seed, LongPredicate mayRun) {
    List<Claim> claims = claimsOf(agent, seed);
    return undecidedOf(agent)
            .filter(other -> claimsOf(agent, other).equals(claims) && mayRun.test(other))
            .findFirst()
            .orElse(seed)
        == seed;
  }

  private List<Claim> claimsOf(WorkerState agent, long seed) {
    return of(seed).wordsOf(agent.machine()).stream().filter(Word::fails).map(Word::claim).toList();
  }

  private Stream<Long> undecidedOf(WorkerState agent) {
    return failedSeedsByMachine.getOrDefault(agent.machine(), Set.of()).stream()
        .filter(this::isUndecided);
  }

  /** Otherwise any execution that agrees is saved. */
  boolean isUndecided(long seed) {
    if (!isOpen(seed)) {
      return false;
    }
    Confirmation.State state = of(seed).state();
    return state == Confirmation.State.WAITS || state == Confirmation.State.ALARM;
  }
}
