package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.Obstacles;
import dev.tidemark.protocol.reuse.Reads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table of {@link FailureRow}s, for each pipeline and harness. Every commit is held to all of
 * them, through its {@link Holding}. An instance adds to the rows of one commit, in one command.
 */
final class FailureRows {
  /** So many witnessed executions with one sign get rows, if their reads differ at all. */
  private static final int REPEATS = 4;

  /**
   * Warm runners have each read something else. After so many rows for one sign, only an execution
   * that read less than all before it gets another, as one in a new JVM does.
   */
  private static final int MOST_OF_A_SIGN = 16;

  /** Reads that are whole, with their digest. */
  record Read(Reads reads, String digest) {
    static Read of(Reads reads) {
      return new Read(reads, Digests.of(List.of(reads.hosts(), reads.asked().digest())));
    }
  }

  /** How an execution of that run went wrong. */
  record Way(
      Plan run, FailureRow.Kind kind, Obstacles.@Nullable Sign sign, boolean withoutPrevious) {
    private boolean isThatOf(FailureRow row) {
      return (row.kind() == FailureRow.Kind.FURTHER ? FailureRow.Kind.FAILURE : row.kind()) == kind
          && Objects.equals(row.sign(), sign)
          && row.withoutPrevious() == withoutPrevious;
    }
  }

  private final Change change;
  private final Plan anyRun;
  private final List<FailureRow> own;
  private final Map<String, Reads> readsByDigest = new HashMap<>();

  FailureRows(Change change, Plan anyRun) {
    this.change = change;
    this.anyRun = anyRun;
    own = of(change, anyRun);
  }

  /** Those of the run's commit, oldest first. */
  static List<FailureRow> of(Rows rows, Plan run) {
    long[] numbers = rows.get(Key.failureRowsOf(run.commitNumber()), long[].class);
    List<FailureRow> own = new ArrayList<>();
    for (long number : numbers == null ? new long[0] : numbers) {
      find(rows, run, number).ifPresent(own::add);
    }
    return own;
  }

  /** The failed seeds of the run's commit that count for no other until they have a witness. */
  static Stream<Long> seedsToWitness(Rows rows, Plan run) {
    return of(rows, run).stream()
        .filter(row -> row.awaitsAWitness(rows))
        .map(row -> row.seeds().get(0));
  }

  /** Of the run's pipeline and harness. */
  static Optional<FailureRow> find(Rows rows, Plan run, long number) {
    return Optional.ofNullable(rows.get(keyOf(run, number), FailureRow.class));
  }

  /** Visits those of the run's pipeline and harness in order, until the visitor returns false. */
  static void scanAfter(Rows rows, Plan run, long number, Predicate<FailureRow> visitor) {
    rows.scan(
        Key.failureRows(run.pipeline(), run.harness()),
        keyOf(run, number + 1),
        (key, value) -> visitor.test(Documents.read(value, FailureRow.class)));
  }

  private static byte[] keyOf(Plan run, long number) {
    return Key.then(Key.failureRows(run.pipeline(), run.harness()), number);
  }

  /** What an earlier execution of the seed with this sign had read. */
  Optional<Read> readBy(long seed, Obstacles.Sign sign) {
    return own.stream()
        .filter(row -> sign.equals(row.sign()) && row.seeds().contains(seed))
        .min(Comparator.comparing(row -> row.kind() == FailureRow.Kind.UNCONFIRMED))
        .map(row -> new Read(row.readsIn(change).orElseThrow(), row.reads()));
  }

  /**
   * @param witnessed false for a failure that was saved on one machine's word, since its kind had
   *     been confirmed. That may be a sick machine's, so it counts for no further commit until it
   *     has a witness
   * @return whether the seed is to run again for that reason
   */
  boolean add(Way way, Read read, long seed, int machine, boolean witnessed) {
    List<FailureRow> repeated = own.stream().filter(way::isThatOf).toList();
    repeated.stream()
        .filter(
            row -> witnessed && row.kind() == FailureRow.Kind.FURTHER && row.seeds().get(0) == seed)
        .forEach(row -> join(row, seed, machine));
    Set<Integer> distrusted = ReuseRule.distrusted(change);
    List<FailureRow> standing =
        repeated.stream()
            .filter(row -> row.wasSeenByOneNotAmong(distrusted))
            .filter(row -> row.kind() == way.kind || !row.savedSeed(change).has(Saved.ALARM))
            .toList();
    List<FailureRow> sure = repeated.stream().filter(row -> row.kind() == way.kind).toList();
    FailureRow same =
        sure.stream().filter(row -> row.reads().equals(read.digest)).findFirst().orElse(null);
    if (same != null) {
      join(same, seed, machine);
      return false;
    }
    FailureRow wider =
        standing.stream()
            .filter(row -> !(witnessed && row.awaitsAWitness(change)) && reachesAsFar(row, read))
            .findFirst()
            .orElse(null);
    boolean hasRoom =
        standing.isEmpty()
            || repeated.size() < (wider == null ? MOST_OF_A_SIGN : REPEATS)
            || repeated.stream().allMatch(row -> row.questions() > read.reads.asked().size());
    if (witnessed && hasRoom) {
      begin(way, read, List.of(seed), List.of(machine));
    } else if (wider == null && hasRoom) {
      var further = new Way(way.run, FailureRow.Kind.FURTHER, way.sign, way.withoutPrevious);
      begin(further, read, List.of(seed), List.of(machine));
      return true;
    } else if (wider != null && wider.kind() == way.kind) {
      join(wider, seed, machine);
    } else if (!sure.isEmpty()) {
      join(sure.get(sure.size() - 1), seed, machine);
    }
    return false;
  }

  private void join(FailureRow row, long seed, int machine) {
    if (row.add(seed, machine)) {
      change.putJson(keyOf(anyRun, row.number()), row);
    }
  }

  /** Whether every commit that is alike in these reads is alike in the row's too. */
  private boolean reachesAsFar(FailureRow row, Read read) {
    Reads had =
        readsByDigest.computeIfAbsent(row.reads(), any -> row.readsIn(change).orElseThrow());
    return had.hosts().equals(read.reads.hosts())
        && had.asked().without(read.reads.asked()).size() == 0;
  }

  void begin(Way way, Read read, List<Long> seeds, List<Integer> machines) {
    FailureRow row =
        new FailureRow(
            Turns.next(change, anyRun.pipeline()),
            anyRun.commit(),
            way.run.number(),
            way.kind,
            way.sign,
            way.withoutPrevious,
            read.digest,
            read.reads.asked().size(),
            new ArrayList<>(seeds),
            new ArrayList<>(machines));
    change.putJson(keyOf(anyRun, row.number()), row);
    change.putJson(Key.failedReads(anyRun.commitNumber(), read.digest), read.reads);
    own.add(row);
    storeNumbers();
    RetentionRule.requeue(change, anyRun.commit(), Book.of(change, anyRun.commit()));
  }

  /** Drops the rows of unconfirmed failures whose seeds have all been decided. */
  void dropDecided() {
    for (FailureRow row : List.copyOf(own)) {
      if (row.kind() == FailureRow.Kind.UNCONFIRMED && !hasOpenSeed(row)) {
        change.delete(keyOf(anyRun, row.number()));
        own.remove(row);
        storeNumbers();
        if (own.stream().noneMatch(other -> other.reads().equals(row.reads()))) {
          change.delete(Key.failedReads(anyRun.commitNumber(), row.reads()));
        }
      }
    }
  }

  /** A full list is kept, since no scan sees the seeds that this command has opened. */
  private boolean hasOpenSeed(FailureRow row) {
    return row.seeds().size() == FailureRow.MOST_LISTED
        || row.openSeeds(change).findAny().isPresent();
  }

  private void storeNumbers() {
    change.putJson(
        Key.failureRowsOf(anyRun.commitNumber()), own.stream().map(FailureRow::number).toList());
  }

  /** For a commit that expires. */
  static void forget(Change change, Plan run) {
    of(change, run).forEach(row -> change.delete(keyOf(run, row.number())));
  }
}
