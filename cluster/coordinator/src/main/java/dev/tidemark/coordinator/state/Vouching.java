package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Takes a distrusted machine's word off one commit's passes, from cluster version 0.10. A pass
 * needs a trusted machine that gave it, and two executions that agree if any has disagreed. One
 * that lacks this is marked {@link Saved#UNVOUCHED}, and no run with that seed passes until it has
 * run again.
 *
 * <p>A machine has had a hand in nearly every commit. So a distrust marks nothing itself: a commit
 * is looked through, a slice at a time, when it runs or is read. An instance serves one command.
 */
final class Vouching {
  private static final int ROWS_AT_ONCE = 20_000;

  /** So many passes are decoded and counted for every run. */
  private static final int MARKED_AT_ONCE = 2_000;

  /** The newest ones. To forget a witness can only cost a rerun. */
  private static final int WITNESSES_KEPT = 8;

  /** The passes before this seed have been held to the distrust of these machines. */
  private record Progress(List<Integer> machines, long nextSeed) {}

  private final Change change;
  private final String commit;
  private final long number;
  private final boolean applies;
  private final Set<Integer> distrusted;
  private final Set<Integer> noted = new HashSet<>();

  Vouching(Change change, String commit, long commitNumber) {
    this.change = change;
    this.commit = commit;
    number = commitNumber;
    applies = Versions.isAtLeast(change, ClusterVersion.V0_10);
    distrusted = new HashSet<>(ReuseRule.distrusted(change));
  }

  /** Whether the run's verdicts have yet to be looked through. */
  static boolean isDue(Rows rows, Plan run) {
    return !toRevisit(rows, run.commitNumber()).isEmpty();
  }

  /** Whether some of the run's passes lack a word, or will once they have been looked through. */
  static boolean mayFindALack(Change change, Run run) {
    Plan source = run.source();
    List<Integer> machines = toRevisit(change, source.commitNumber());
    if (machines.isEmpty()) {
      return run.unvouched > 0;
    }
    Vouching vouching = new Vouching(change, source.commit(), source.commitNumber());
    vouching.distrusted.addAll(machines);
    AtomicBoolean found = new AtomicBoolean(run.unvouched > 0);
    AtomicInteger read = new AtomicInteger();
    run.plan
        .seeds()
        .scanRows(
            change,
            source.commitNumber(),
            0,
            (seed, row) -> {
              if (read.incrementAndGet() > ROWS_AT_ONCE || vouching.isToBeMarked(seed, row)) {
                found.set(true);
              }
              return !found.get();
            });
    return found.get();
  }

  /** The machines whose word has yet to be taken off the commit's passes. */
  static List<Integer> toRevisit(Rows rows, long commitNumber) {
    Set<Integer> machines = TrustRule.everDistrusted(rows);
    if (machines.isEmpty()) {
      return List.of();
    }
    Set<Integer> distrusted = ReuseRule.distrusted(rows);
    Map<Integer, Long> restored = TrustRule.restored(rows);
    Integer[] done = rows.get(Key.earlierWordsOf(commitNumber), Integer[].class);
    return machines.stream()
        .filter(
            machine -> {
              Long since = rows.get(Key.wordOf(commitNumber, machine), Long.class);
              return (done != null && !List.of(done).contains(machine))
                  || (since != null
                      && (distrusted.contains(machine)
                          || since < restored.getOrDefault(machine, 0L)));
            })
        .toList();
  }

  /** For a commit from before cluster version 0.10, in which any machine may have had a hand. */
  static void enrolEarlier(Change change, List<Run> runs) {
    Plan any = runs.get(0).plan;
    change.putJson(Key.earlierWordsOf(any.commitNumber()), List.of());
    if (runs.stream().anyMatch(Run::running) && isDue(change, any)) {
      change.put(Key.toSettle(any.commit()), new byte[0]);
    }
  }

  /** For each execution or copy that is saved. */
  void noteWordOf(int machine) {
    if (!applies || !noted.add(machine)) {
      return;
    }
    if (change.get(Key.wordOf(number, machine)) == null) {
      change.putJson(Key.wordOf(number, machine), TrustRule.lifts(change));
      change.put(Key.machine(machine), new byte[0]);
    }
    if (distrusted.contains(machine)) {
      change.delete(Key.revisitOf(number));
      change.put(Key.toSettle(commit), new byte[0]);
    }
  }

  /** Takes in an execution that agreed with an earlier one. */
  void noteWitness(Saved row, int machine) {
    if (applies && row.verdict().outcome() == Outcome.PASS) {
      List<Integer> all = witnessesOf(row);
      if (!all.contains(machine)) {
        all.add(machine);
        change.putJson(
            Key.witnessOf(number, row.verdict().seed()),
            all.subList(Math.max(0, all.size() - WITNESSES_KEPT), all.size()));
      }
    }
  }

  private List<Integer> witnessesOf(Saved row) {
    Integer[] all = change.get(Key.witnessOf(number, row.verdict().seed()), Integer[].class);
    return new ArrayList<>(all == null ? List.of() : List.of(all));
  }

  /** The row after another execution of its seed. */
  Saved reviewed(Saved row) {
    return row.has(Saved.UNVOUCHED) && isVouched(row) ? row.without(Saved.UNVOUCHED) : row;
  }

  /** Only what lets a run pass needs anybody's word. */
  private boolean isVouched(Saved row) {
    long seed = row.verdict().seed();
    if (row.verdict().outcome() != Outcome.PASS || row.has(Saved.ALARM | Saved.RERUN_FAILED)) {
      return true;
    }

    boolean isDisputed =
        row.has(Saved.HAS_RERUNS)
            && Reruns.load(change, number, seed).all().stream()
                .anyMatch(rerun -> rerun.verdict().outcome() != Outcome.INCONCLUSIVE);
    return !distrusted.containsAll(witnessesOf(row))
        || (!distrusted.contains(row.worker()) && !isDisputed);
  }

  static void revisit(Change change, Effects effects, Command.Revisit command) {
    Book book = Book.find(change, command.commit());
    if (book != null) {
      new Vouching(change, command.commit(), book.number()).revisit(effects, command.nowMillis());
    }
  }

  private void revisit(Effects effects, long nowMillis) {
    List<Integer> machines = toRevisit(change, number);
    distrusted.addAll(machines);
    List<Saved> lacking = nextThatLackAWord(machines);
    List<Saved> marked = lacking.stream().map(row -> row.marked(Saved.UNVOUCHED)).toList();
    marked.forEach(
        row -> change.put(Key.then(Key.verdictsOf(number), row.verdict().seed()), row.encode()));
    Settings settings = Settings.load(change);
    for (Run run : Sharing.runsOf(change, commit).filter(Run::countsItsCommit).toList()) {
      lacking.stream()
          .filter(row -> run.plan.seeds().indexOf(row.verdict().seed()) >= 0)
          .forEach(row -> run.count(row, row.marked(Saved.UNVOUCHED), settings));
      run.store(change, nowMillis);
      effects.runs().add(run);
    }
    effects.rows().put(commit, marked);
  }

  private List<Saved> nextThatLackAWord(List<Integer> machines) {
    Progress was = change.get(Key.revisitOf(number), Progress.class);
    change.delete(Key.revisitOf(number));
    List<Saved> lacking = new ArrayList<>();
    AtomicInteger read = new AtomicInteger();
    byte[] table = Key.verdictsOf(number);
    change.scan(
        table,
        was != null && was.machines.equals(machines) ? Key.then(table, was.nextSeed) : table,
        (key, row) -> {
          if (read.incrementAndGet() > ROWS_AT_ONCE || lacking.size() == MARKED_AT_ONCE) {
            change.putJson(Key.revisitOf(number), new Progress(machines, Key.lastNumber(key)));
            return false;
          }
          if (isToBeMarked(Key.lastNumber(key), row)) {
            lacking.add(Saved.decode(Key.lastNumber(key), row));
          }
          return true;
        });
    if (change.get(Key.revisitOf(number)) == null) {
      machines.forEach(machine -> change.delete(Key.wordOf(number, machine)));
      Integer[] done = change.get(Key.earlierWordsOf(number), Integer[].class);
      if (done != null) {
        change.putJson(
            Key.earlierWordsOf(number),
            Stream.concat(Stream.of(done), machines.stream()).distinct().toList());
      }
    }
    return lacking;
  }

  private boolean isToBeMarked(long seed, byte[] row) {
    if (!distrusted.contains(Saved.workerOf(row)) && !Saved.hasReruns(row)) {
      return false;
    }
    Saved saved = Saved.decode(seed, row);
    return !saved.has(Saved.UNVOUCHED) && !isVouched(saved);
  }
}
