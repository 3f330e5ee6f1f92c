package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.FleetSize;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Ending;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** The machines that could not conclude one seed, each with the worker that last tried it. */
final class Witnesses {
  /** The sizes of the quorums, which {@link InconclusiveQuorum} explains. */
  static final int UNPROVEN = 3;

  static final int SOUND = 5;
  static final int CERTAIN = 10;

  private record Word(
      WorkerState worker,
      WorkerInfo info,
      boolean proven,
      boolean credible,
      Ending.Kind ending,
      String cause) {}

  final long seed;
  long lastAtMillis;

  private final Map<String, Word> byMachine = new HashMap<>();

  Witnesses(long seed) {
    this.seed = seed;
  }

  void add(WorkerState worker, boolean proven, Ending.Kind ending, String reason) {
    byMachine.put(
        worker.machine(),
        new Word(worker, worker.info, proven, worker.isCredible(), ending, causeIn(reason)));
  }

  /** A reason without its stack and its figures, which differ from seed to seed. */
  private static String causeIn(String reason) {
    return reason.lines().findFirst().orElse("").replaceAll("[0-9]+", "");
  }

  /** Those that saw the same ending as this one of them. */
  Witnesses like(WorkerState worker) {
    Witnesses alike = new Witnesses(seed);
    alike.byMachine.putAll(byMachine);
    alike.byMachine.values().removeIf(word -> word.ending != wordOf(worker).ending);
    return alike;
  }

  /** Whether one of them lacked nothing: the trial ended, and the oracle could not decide. */
  boolean ranToEnd() {
    return byMachine.values().stream().anyMatch(word -> word.ending.ranToEnd());
  }

  /** Those that did not get to the end, if another did. */
  Set<String> fellShort() {
    Set<String> ids = ranToEnd() ? ids() : new HashSet<>();
    byMachine.values().stream()
        .filter(word -> word.ending.ranToEnd())
        .forEach(word -> ids.remove(word.worker.id));
    return ids;
  }

  /** Whether most of them give one cause, and this one of them another. */
  boolean isOutvoted(WorkerState worker) {
    return commonCause().filter(cause -> !cause.equals(wordOf(worker).cause)).isPresent();
  }

  boolean onlySmallerDifferFrom(WorkerState worker) {
    Word own = wordOf(worker);
    return byMachine.values().stream()
        .allMatch(word -> word.ending == own.ending || FleetSize.givesMore(own.info, word.info));
  }

  private Word wordOf(WorkerState worker) {
    return Objects.requireNonNull(byMachine.get(worker.machine()));
  }

  boolean has(WorkerState worker) {
    return byMachine.containsKey(worker.machine());
  }

  int size() {
    return byMachine.size();
  }

  /** Of the workers. */
  Set<String> ids() {
    return new HashSet<>(byMachine.values().stream().map(word -> word.worker.id).toList());
  }

  List<WorkerInfo> workers() {
    return byMachine.values().stream().map(Word::info).toList();
  }

  long provenAndSpotless() {
    return byMachine.values().stream()
        .filter(word -> word.proven && word.worker.isSpotless())
        .count();
  }

  long credible() {
    return byMachine.values().stream().filter(Word::credible).count();
  }

  long provenOrCredible() {
    return byMachine.values().stream().filter(word -> word.proven || word.credible).count();
  }

  long spotlessWhoGive(Set<String> causes) {
    return byMachine.values().stream()
        .filter(word -> word.worker.isSpotless() && causes.contains(word.cause))
        .count();
  }

  /** The cause that most of them give, if there is one. */
  Optional<String> commonCause() {
    List<String> causes = byMachine.values().stream().map(Word::cause).toList();
    return causes.stream()
        .filter(cause -> 2 * Collections.frequency(causes, cause) > causes.size())
        .findFirst();
  }
}
