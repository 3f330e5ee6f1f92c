package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Contests;
import dev.tidemark.protocol.message.Report;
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
 * One run's failures that wait for a second witness, since a sick machine fails right jobs too.
 * Once for each <i>claim</i>, which is an exception or a kind of finding, is enough.
 *
 * <p>An exception is withheld until a second worker has seen it, or a new runner has if no other
 * worker can try and none is away. A finding needs the {@link Testimony} of one seed.
 */
final class WithheldFailures {
  /** A worker's withheld result. */
  private record Word(String claim, int process) {}

  private final String harness;
  private final Fleet fleet;
  private final Set<String> confirmed = new HashSet<>();
  private final Map<String, Map<String, WorkerState>> workersByException = new HashMap<>();
  private final Map<String, Set<Long>> seedsByClaim = new HashMap<>();
  private final Map<Long, Map<String, Word>> wordsBySeed = new HashMap<>();
  private final Map<Long, Testimony> testimonies = new HashMap<>();
  private final Map<Long, String> askedForNewRunner = new HashMap<>();

  /** Workers whose exception another did not meet on the same seed. They confirm nothing. */
  private final Set<String> contradicted = new HashSet<>();

  /** Workers that could not take some trial of this run to its end, or begin it. */
  private final Set<String> fellShort = new HashSet<>();

  private String lastWord = "";

  WithheldFailures(String harness, Fleet fleet) {
    this.harness = harness;
    this.fleet = fleet;
  }

  /** The classes of the exception that ended the job, and the place that threw it. */
  private static Optional<String> exceptionOf(Verdict verdict) {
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

  private static Optional<String> findingOf(Verdict verdict) {
    return verdict.findings().stream()
        .findFirst()
        .filter(any -> verdict.outcome() == Outcome.FAIL)
        .map(first -> first.kind().name());
  }

  /** What the result holds against the job, if that takes a witness. */
  static Optional<String> claimOf(Report.Result result) {
    // A trial that diverged is two executions already, and a third that did not would hide the
    // alarm.
    boolean waits = result.provisional() && result.verdict().ending() != Ending.Kind.DIVERGED;
    return exceptionOf(result.verdict()).or(() -> findingOf(result.verdict()).filter(any -> waits));
  }

  static boolean isFinding(Report.Result result) {
    return claimOf(result).isPresent() && exceptionOf(result.verdict()).isEmpty();
  }

  boolean isConfirmed(String claim) {
    return confirmed.contains(claim);
  }

  /** Whether a worker has found a failure in the seed, and it has no result to believe yet. */
  boolean isContested(long seed) {
    Testimony testimony = testimonies.get(seed);
    return testimony != null && !testimony.isSeconded() && !confirmed.contains(testimony.claim);
  }

  boolean wasContested(long seed) {
    return testimonies.containsKey(seed);
  }

  /** One run's count will do, since a worker is asked to be its own witness by one at a time. */
  boolean isSeconded(long seed) {
    Testimony testimony = testimonies.get(seed);
    return testimony != null && testimony.isSeconded();
  }

  /** Whether the seed's next witness is to be a runner that has run other trials. */
  boolean wantsWarmRunner(long seed) {
    return isContested(seed) && Objects.requireNonNull(testimonies.get(seed)).wantsWarmRunner();
  }

  Optional<Scheduler.Dissent> dissentFrom(Verdict believed) {
    return Optional.ofNullable(testimonies.get(believed.seed()))
        .flatMap(believed.outcome() == Outcome.PASS ? Testimony::dissent : Testimony::otherFailure);
  }

  void saved(Verdict verdict) {
    exceptionOf(verdict).or(() -> findingOf(verdict)).ifPresent(confirmed::add);
  }

  /** Takes a worker's word on a needed seed, and returns whether it bears on a claim. */
  boolean seen(WorkerState agent, Report.Result result, long nowMillis) {
    Verdict verdict = result.verdict();
    long seed = verdict.seed();
    Optional<String> exception = exceptionOf(verdict);
    if (exception.isPresent()) {
      threw(agent, verdict, exception.get(), result.process());
      return true;
    }

    claimOf(result)
        .filter(claim -> !confirmed.contains(claim) && !isContested(seed))
        .ifPresent(claim -> testimonies.put(seed, new Testimony(claim, agent, nowMillis)));
    boolean bears = verdict.outcome() != Outcome.INCONCLUSIVE && isContested(seed);
    if (bears) {
      testify(agent, result, Objects.requireNonNull(testimonies.get(seed)));
    }
    return bears;
  }

  /** The same, from the state. A finder whose wait for others was not timed runs the seed again. */
  boolean recall(Contests.Finding finding, long nowMillis) {
    WorkerState finder = WorkerState.recalled(finding.worker(), finding.upMillis());
    boolean bears = seen(finder, finding.result(), nowMillis);
    if (bears && finding.upMillis() == 0 && fleet.usual().workers() > 1) {
      forgetWords(finding.result().verdict().seed());
    }
    return bears;
  }

  private void testify(WorkerState agent, Report.Result result, Testimony testimony) {
    long seed = result.verdict().seed();
    keep(agent, seed, new Word(testimony.claim, result.process()));
    testimony.add(agent, result, agent.id.equals(askedForNewRunner.get(seed)));
    if (testimony.isSeconded()) {
      saved(result.verdict());
    }
    lastWord =
        testimony.isDivided()
            ? "Seed %d fails on %s, and its executions disagree. A machine is sick, or the job does not replay"
                .formatted(seed, String.join(", ", testimony.outvoted(Outcome.PASS)))
            : "Seed %d fails on worker %s, and no worker that could confirm that is here"
                .formatted(seed, agent.id);
  }

  /** Returns the worker's former word on the seed. */
  private @Nullable Word keep(WorkerState agent, long seed, Word word) {
    Word before = wordsBySeed.computeIfAbsent(seed, any -> new HashMap<>()).put(agent.id, word);
    if (before != null && !before.claim.equals(word.claim)) {
      seedsOf(before).remove(seed);
      askedForNewRunner.remove(seed, agent.id);
    }
    seedsOf(word).add(seed);
    return before;
  }

  private void threw(WorkerState agent, Verdict verdict, String exception, int process) {
    long seed = verdict.seed();
    lastWord =
        "Seed %d throws on worker %s, and no worker that could confirm that is here: %s"
            .formatted(
                seed, agent.id, String.valueOf(verdict.reason()).lines().findFirst().orElse(""));
    Word before = keep(agent, seed, new Word(exception, process));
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
            && before.claim.equals(exception)
            && agent.id.equals(askedForNewRunner.get(seed));
    if (inNewRunner || onAnotherMachine) {
      confirmed.add(exception);
    }
  }

  /** Takes a result that is believed, and returns the other workers whose word it contradicts. */
  List<String> concluded(WorkerState agent, Verdict verdict) {
    Optional<String> actual = exceptionOf(verdict);
    Testimony testimony = testimonies.get(verdict.seed());
    List<String> wrong =
        wordsBySeed.getOrDefault(verdict.seed(), Map.of()).entrySet().stream()
            .filter(word -> !word.getKey().equals(agent.id))
            .filter(
                word ->
                    testimony != null && word.getValue().claim.equals(testimony.claim)
                        ? testimony.outvoted(verdict.outcome()).contains(word.getKey())
                        : !actual.equals(Optional.of(word.getValue().claim)))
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
    askedForNewRunner.remove(seed);
    testimonies.remove(seed);
    forgetWords(seed);
  }

  private void forgetWords(long seed) {
    Map<String, Word> words = wordsBySeed.remove(seed);
    if (words != null) {
      words.values().forEach(word -> seedsOf(word).remove(seed));
    }
  }

  /** Whether the worker's result for this seed still lacks a second witness. */
  boolean awaitsWitness(WorkerState agent, long seed) {
    return openWord(agent, seed) != null;
  }

  /** The seeds that lack a second witness. */
  Stream<Long> openSeeds() {
    return seedsByClaim.entrySet().stream()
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
    if (word == null || contradicted.contains(agent.id)) {
      return false;
    }
    Testimony testimony = testimonies.get(seed);
    return testimony != null && word.claim.equals(testimony.claim)
        ? testimony.mayTryAgain(agent, nowMillis)
            && (testimony.hasWaitedEnough(agent, nowMillis) || awaitsNobody(agent, nowMillis))
        : !isDisputed(seed, word) && awaitsNobody(agent, nowMillis);
  }

  private boolean awaitsNobody(WorkerState agent, long nowMillis) {
    return fleet.allHeardSince(agent.joinedAtMillis)
        && fleet.everyMachineHas(harness)
        && fleet.all().stream().noneMatch(agent::isOtherLifeOf)
        && fleet.all().stream()
            .filter(other -> other.info.harness().equals(harness) && !other.equals(agent))
            .allMatch(other -> other.setAside(nowMillis) == null || fellShort.contains(other.id));
  }

  /** Whether more of its results would only wait with those that it has given. */
  boolean hasEnoughFrom(WorkerState agent) {
    return fillItsSlots(agent, openSeeds());
  }

  /** The same, of findings alone. */
  boolean hasEnoughFindingsFrom(WorkerState agent) {
    return !testimonies.isEmpty() && fillItsSlots(agent, openSeeds().filter(this::isContested));
  }

  private boolean fillItsSlots(WorkerState agent, Stream<Long> seeds) {
    int slots = agent.info.slots();
    return seeds.filter(seed -> awaitsWitness(agent, seed)).limit(slots).count() == slots;
  }

  /**
   * A new runner is dear, so of the seeds with one claim only the oldest that may have one gets
   * one.
   */
  boolean isNextToRetry(WorkerState agent, long seed, Predicate<Long> mayRetry) {
    Word word = openWord(agent, seed);
    return word != null
        && mayRetry.test(seed)
        && seedsOf(word).stream().filter(mayRetry).findFirst().orElse(seed) == seed;
  }

  /** Whether a worker that nobody has contradicted saw the seed throw something else. */
  private boolean isDisputed(long seed, Word word) {
    return wordsBySeed.getOrDefault(seed, Map.of()).entrySet().stream()
        .anyMatch(
            other ->
                !contradicted.contains(other.getKey())
                    && !other.getValue().claim.equals(word.claim));
  }

  /** Notes that the worker is to be its own witness, and returns its former runner. */
  int retry(WorkerState agent, long seed) {
    askedForNewRunner.put(seed, agent.id);
    return Objects.requireNonNull(openWord(agent, seed)).process;
  }

  private Set<Long> seedsOf(Word word) {
    return seedsByClaim.computeIfAbsent(word.claim, any -> new LinkedHashSet<>());
  }

  private @Nullable Word openWord(WorkerState agent, long seed) {
    Word word = wordsBySeed.getOrDefault(seed, Map.of()).get(agent.id);
    return word == null || confirmed.contains(word.claim) ? null : word;
  }
}
