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

/** The workers that could not conclude one seed, each as it stood when it tried. */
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

  long lastAtMillis;

  private final Map<String, Word> byId = new HashMap<>();

  /** One that may be the same machine under its old name is struck off. */
  void add(WorkerState worker, boolean proven, Ending.Kind ending, String reason) {
    byId.values().removeIf(word -> word.worker.mayHaveBecome(worker));
    byId.put(
        worker.id,
        new Word(worker, worker.info, proven, worker.isCredible(), ending, causeIn(reason)));
  }

  /** A reason without its stack and its figures, which differ from seed to seed. */
  private static String causeIn(String reason) {
    return reason.lines().findFirst().orElse("").replaceAll("[0-9]+", "");
  }

  /** Those that saw the same ending as this one of them. */
  Witnesses like(WorkerState worker) {
    Witnesses alike = new Witnesses();
    alike.byId.putAll(byId);
    alike.byId.values().removeIf(word -> word.ending != wordOf(worker).ending);
    return alike;
  }

  /** Whether one of them lacked nothing: the trial ended, and the oracle could not decide. */
  boolean ranToEnd() {
    return byId.values().stream().anyMatch(word -> word.ending.ranToEnd());
  }

  boolean ranToEndOnOtherThan(String id) {
    return byId.values().stream()
        .anyMatch(word -> word.ending.ranToEnd() && !word.worker.id.equals(id));
  }

  /** Those that did not get to the end, if another did. */
  Set<String> fellShort() {
    Set<String> ids = ranToEnd() ? ids() : new HashSet<>();
    byId.values().stream()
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
    return byId.values().stream()
        .allMatch(word -> word.ending == own.ending || FleetSize.givesMore(own.info, word.info));
  }

  private Word wordOf(WorkerState worker) {
    return Objects.requireNonNull(byId.get(worker.id));
  }

  /**
   * Whether another of them gives a trial as much as this worker, and is not known to be broken.
   */
  boolean hasPeerOf(WorkerState worker) {
    return byId.values().stream()
        .anyMatch(
            word ->
                !word.worker.id.equals(worker.id)
                    && !word.worker.hasFallenShort()
                    && !FleetSize.givesMore(worker.info, word.info));
  }

  boolean has(WorkerState worker) {
    return byId.containsKey(worker.id);
  }

  int size() {
    return byId.size();
  }

  Set<String> ids() {
    return new HashSet<>(byId.keySet());
  }

  List<WorkerInfo> workers() {
    return byId.values().stream().map(Word::info).toList();
  }

  long provenAndSpotless() {
    return byId.values().stream().filter(word -> word.proven && word.worker.isSpotless()).count();
  }

  long credible() {
    return byId.values().stream().filter(Word::credible).count();
  }

  long provenOrCredible() {
    return byId.values().stream().filter(word -> word.proven || word.credible).count();
  }

  long spotlessWhoGive(Set<String> causes) {
    return byId.values().stream()
        .filter(word -> word.worker.isSpotless() && causes.contains(word.cause))
        .count();
  }

  /** The cause that most of them give, if there is one. */
  Optional<String> commonCause() {
    List<String> causes = byId.values().stream().map(Word::cause).toList();
    return causes.stream()
        .filter(cause -> 2 * Collections.frequency(causes, cause) > causes.size())
        .findFirst();
  }
}
