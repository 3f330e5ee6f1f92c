package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.Obstacles;
import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.verdict.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some executions of one commit that went wrong in one way, and that had read the same. They would
 * go just so with any jars that are alike in those reads.
 *
 * @param number rises with each row of the pipeline
 * @param run one that has the first of the seeds
 * @param sign null for an alarm, and in a row of {@link EarlierFailures}, which is for all of a
 *     run's
 * @param withoutPrevious whether the commit has a previous release, which took no part
 * @param reads the digest under which those are stored
 * @param machines the hashes of those that saw it; empty if they are not known
 */
record FailureRow(
    long number,
    String commit,
    long run,
    Kind kind,
    Obstacles.@Nullable Sign sign,
    boolean withoutPrevious,
    String reads,
    int questions,
    List<Long> seeds,
    List<Integer> machines) {
  /** A list that is full stands for any number more. */
  static final int MOST_LISTED = 100;

  enum Kind {
    FAILURE,
    /** A failure that waits for a witness. */
    UNCONFIRMED,
    /**
     * A failure that was saved on one machine's word, and reaches further than any before it. It
     * counts once another machine has seen its seed fail.
     */
    FURTHER,
    ALARM
  }

  /** Returns whether that was news. */
  boolean add(long seed, int machine) {
    boolean newSeed = addTo(seeds, seed);
    return (!machines.isEmpty() && addTo(machines, machine)) || newSeed;
  }

  private static <T> boolean addTo(List<T> list, T value) {
    return list.size() < MOST_LISTED && !list.contains(value) && list.add(value);
  }

  boolean wasSeenByOneNotAmong(Set<Integer> distrusted) {
    return machines.isEmpty()
        || machines.size() == MOST_LISTED
        || !distrusted.containsAll(machines);
  }

  /** Those that still wait for a witness. */
  Stream<Long> openSeeds(Rows rows) {
    long number = Book.of(rows, commit).number();
    return seeds.size() == MOST_LISTED
        ? Findings.seedsOf(rows, number).stream()
        : seeds.stream().filter(seed -> Findings.isOpen(rows, number, seed));
  }

  /** Of a {@link Kind#FURTHER} row, the one seed. */
  Saved savedSeed(Rows rows) {
    return requireNonNull(Saved.load(rows, Book.of(rows, commit).number(), seeds.get(0)));
  }

  /** An alarm is no longer waiting: it is for an operator to settle. */
  boolean awaitsAWitness(Rows rows) {
    if (kind != Kind.FURTHER || machines.size() >= TrustRule.load(rows).witnesses()) {
      return false;
    }
    Saved saved = savedSeed(rows);
    return saved.verdict().outcome() == Outcome.FAIL
        && !saved.has(Saved.ALARM)
        && wasSeenByOneNotAmong(ReuseRule.distrusted(rows));
  }

  /** One whose alarm has not been lifted. */
  Optional<Long> alarmedSeed(Rows rows) {
    long number = Book.of(rows, commit).number();
    return seeds.size() == MOST_LISTED
        ? Sharing.runsOf(rows, commit).flatMap(each -> each.tally.alarms.seeds.stream()).findFirst()
        : seeds.stream()
            .filter(seed -> requireNonNull(Saved.load(rows, number, seed)).has(Saved.ALARM))
            .findFirst();
  }

  /** A run of its commit that has the seed. */
  Plan runWith(Rows rows, long seed) {
    Plan first = requireNonNull(Run.load(rows, run)).plan;
    return first.seeds().indexOf(seed) >= 0
        ? first
        : Sharing.runsOf(rows, commit)
            .map(Run::plan)
            .filter(plan -> plan.seeds().indexOf(seed) >= 0)
            .findFirst()
            .orElse(first);
  }

  /** Empty once the row has been dropped. */
  Optional<Reads> readsIn(Rows rows) {
    return Optional.ofNullable(Book.find(rows, commit))
        .map(book -> rows.get(Key.failedReads(book.number(), reads), Reads.class));
  }
}
