package dev.tidemark.coordinator.schedule;

import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run's failures that rest on a thrown exception. A sick machine throws too, so such a result
 * is withheld until a second worker has seen the same exception, or a new runner has if no other
 * worker can try and none is away. Once for each exception is enough.
 */
final class ThrownFailures {
  /** A worker's withheld result. */
  private record Word(String exception, int process) {}

  private final String harness;
  private final Fleet fleet;
  private final Set<String> confirmed = new HashSet<>();
  private final Map<String, Map<String, WorkerState>> workersByException = new HashMap<>();
  private final Map<String, Set<Long>> seedsByException = new HashMap<>();
  private final Map<Long, Map<String, Word>> wordsBySeed = new HashMap<>();
  private final Map<Long, String> askedForNewRunner = new HashMap<>();

  /** Workers whose exception another did not meet on the same seed. They confirm nothing. */
  private final Set<String> contradicted = new HashSet<>();

  /** Workers that could not take some trial of this run to its end, or begin it. */
  private final Set<String> fellShort = new HashSet<>();

  private String lastWord = "";

  ThrownFailures(String harness, Fleet fleet) {
    this.harness = harness;
    this.fleet = fleet;
  }

  /** The classes of the exception that ended the job, and the place that threw it. */
  static Optional<String> exceptionOf(Verdict verdict) {
    if (verdict.outcome() != Outcome.FAIL
        || (verdict.ending() != Ending.Kind.CRASH_LOOP
            && verdict.ending() != Ending.Kind.NOT_RESTARTED)) {
      return Optional.empty();
    }
    return verdict.faults().stream()
        .filter(step -> step.kind() == Happening.Kind.EXCEPTION)
        .reduce((earlier, later) -> later)
        .map(last -> last.thrown() + " " + firstFrame(last.detail() + "\n" + verdict.reason()))
        .or(
            () ->
                verdict.ending() == Ending.Kind.CRASH_LOOP
                    ? Optional.of(firstFrame(String.valueOf(verdict.reason())))
                    : Optional.empty());
  }

  private static String firstFrame(String text) {
    return text.lines()
        .map(String::strip)
        .filter(line -> line.startsWith("at "))
        .findFirst()
        .orElse("");
  }

  boolean isConfirmed(String exception) {
    return confirmed.contains(exception);
  }

  void saved(Verdict verdict) {
    exceptionOf(verdict).ifPresent(confirmed::add);
  }

  /** Takes a worker's word that a needed seed ends so. */
  void seen(WorkerState agent, Verdict verdict, String exception, int process) {
    long seed = verdict.seed();
    lastWord =
        "Seed %d throws on worker %s, and no worker that could confirm that is here: %s"
            .formatted(
                seed, agent.id, String.valueOf(verdict.reason()).lines().findFirst().orElse(""));
    Word before =
        wordsBySeed
            .computeIfAbsent(seed, any -> new HashMap<>())
            .put(agent.id, new Word(exception, process));
    if (before != null) {
      seedsOf(before).remove(seed);
    }
    seedsByException.computeIfAbsent(exception, any -> new LinkedHashSet<>()).add(seed);
    Map<String, WorkerState> workers =
        workersByException.computeIfAbsent(exception, any -> new HashMap<>());
    workers.put(agent.id, agent);
    workers.keySet().removeAll(contradicted);
    boolean onAnotherMachine =
        workers.containsKey(agent.id)
            && workers.values().stream()
                .anyMatch(other -> !other.equals(agent) && !other.mayHaveBecome(agent));
    boolean inNewRunner =
        before != null
            && before.process != process
            && before.exception.equals(exception)
            && agent.id.equals(askedForNewRunner.get(seed));
    if (inNewRunner || onAnotherMachine) {
      confirmed.add(exception);
    }
  }

  /** Takes a result that is believed, and returns the other workers whose word it contradicts. */
  List<String> concluded(WorkerState agent, Verdict verdict) {
    Optional<String> actual = exceptionOf(verdict);
    List<String> wrong =
        wordsBySeed.getOrDefault(verdict.seed(), Map.of()).entrySet().stream()
            .filter(word -> !word.getKey().equals(agent.id))
            .filter(word -> !actual.equals(Optional.of(word.getValue().exception)))
            .map(Map.Entry::getKey)
            .toList();
    contradicted.addAll(wrong);
    close(verdict.seed());
    return wrong;
  }

  /** Returns those of the workers with a word on this seed that another has contradicted. */
  List<WorkerState> contradict(long seed, Predicate<String> isContradicted) {
    List<String> wrong =
        wordsBySeed.getOrDefault(seed, Map.of()).keySet().stream().filter(isContradicted).toList();
    contradicted.addAll(wrong);
    return wrong.stream().map(fleet::get).filter(Objects::nonNull).toList();
  }

  void fellShort(WorkerState agent) {
    fellShort.add(agent.id);
  }

  void close(long seed) {
    Map<String, Word> words = wordsBySeed.remove(seed);
    if (words != null) {
      askedForNewRunner.remove(seed);
      words.values().forEach(word -> seedsOf(word).remove(seed));
    }
  }

  /** Whether the worker's result for this seed still lacks a second witness. */
  boolean awaitsWitness(WorkerState agent, long seed) {
    return openWord(agent, seed) != null;
  }

  /** The seeds that lack a second witness. */
  Stream<Long> openSeeds() {
    return seedsByException.entrySet().stream()
        .filter(each -> !confirmed.contains(each.getKey()))
        .flatMap(each -> each.getValue().stream());
  }

  Optional<String> obstacle() {
    return openSeeds().findAny().map(seed -> lastWord);
  }

  /**
   * A sick machine is sick in every runner. So any other is worth waiting for: one that is away,
   * has yet to start this harness, or was set aside over some other commit.
   */
  boolean mayConfirmItself(WorkerState agent, long seed, long nowMillis) {
    Word word = openWord(agent, seed);
    return word != null
        && !isDisputed(seed, word)
        && !contradicted.contains(agent.id)
        && fleet.allHeardSince(agent.joinedAtMillis)
        && fleet.everyMachineHas(harness)
        && fleet.all().stream().noneMatch(agent::isOtherLifeOf)
        && fleet.all().stream()
            .filter(other -> other.info.harness().equals(harness) && !other.equals(agent))
            .allMatch(other -> other.setAside(nowMillis) == null || fellShort.contains(other.id));
  }

  /** Whether more of its results would only wait with those that it has given. */
  boolean hasEnoughFrom(WorkerState agent) {
    int slots = agent.info.slots();
    return openSeeds().filter(seed -> awaitsWitness(agent, seed)).limit(slots).count() == slots;
  }

  /** A new runner is dear, so of the seeds with one exception only the oldest gets one. */
  boolean isNextToRetry(WorkerState agent, long seed) {
    Word word = openWord(agent, seed);
    return word != null && seedsOf(word).stream().findFirst().orElse(seed) == seed;
  }

  /** Whether a worker that nobody has contradicted saw the seed throw something else. */
  private boolean isDisputed(long seed, Word word) {
    return wordsBySeed.getOrDefault(seed, Map.of()).entrySet().stream()
        .anyMatch(
            other ->
                !contradicted.contains(other.getKey())
                    && !other.getValue().exception.equals(word.exception));
  }

  /** Notes that the worker is to run the seed in a new runner, and returns its former one. */
  int retry(WorkerState agent, long seed) {
    askedForNewRunner.put(seed, agent.id);
    return Objects.requireNonNull(openWord(agent, seed)).process;
  }

  private Set<Long> seedsOf(Word word) {
    return seedsByException.computeIfAbsent(word.exception, any -> new LinkedHashSet<>());
  }

  private @Nullable Word openWord(WorkerState agent, long seed) {
    Word word = wordsBySeed.getOrDefault(seed, Map.of()).get(agent.id);
    return word == null || confirmed.contains(word.exception) ? null : word;
  }
}
