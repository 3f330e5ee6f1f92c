package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.confirmation.Word;
import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.TrialId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The seeds that have failed on some machine and have no result to believe yet, each with every
 * execution since. No run that has such a seed completes, and no run of its build passes.
 *
 * <p>The state only keeps the words. The leader draws the conclusion, and closes the seed in the
 * entry that saves it. So a release can change that rule, and still apply every older log.
 *
 * <p>An instance serves one command, and writes each run once however many seeds change.
 */
public final class Findings {
  /** Far more than any decision takes. It bounds what a worker that repeats itself can add. */
  public static final int MOST_WORDS = 32;

  /**
   * A {@link Word} as it is stored.
   *
   * @param verdict as {@link VerdictCodec} writes it
   */
  public record Entry(
      String machine,
      int process,
      boolean warm,
      boolean fails,
      byte[] verdict,
      @Nullable String difference) {

    public static Entry of(Word word) {
      return new Entry(
          word.machine(),
          word.process(),
          word.warm(),
          word.fails(),
          VerdictCodec.encode(word.verdict()),
          word.difference());
    }

    public Word word(long seed) {
      return Word.of(machine, process, warm, VerdictCodec.decode(seed, verdict), difference);
    }

    private boolean repeats(Entry other) {
      return machine.equals(other.machine)
          && process == other.process
          && Arrays.equals(verdict, other.verdict);
    }
  }

  /**
   * Adds a word to a seed, or closes the seed.
   *
   * @param entry null once the seed has a result that is believed
   */
  public record Note(TrialId trial, @Nullable Entry entry) {}

  private record Row(String commit, List<Entry> entries) {}

  /** A commit's runs, and by how much each one's count of open seeds changes. */
  private record Changed(List<Plan> plans, Map<Long, Integer> byRun) {}

  private final Change change;
  private final Map<String, Optional<Book>> books = new HashMap<>();
  private final Map<String, Changed> changed = new LinkedHashMap<>();
  private final Map<String, List<Run>> runs = new HashMap<>();

  private final Map<TrialId, List<Entry>> closed = new HashMap<>();

  Findings(Change change) {
    this.change = change;
  }

  void take(Note note) {
    String commit = note.trial.commit();
    long seed = note.trial.seed();
    Book book = bookOf(commit);
    if (book == null) {
      return;
    }
    Entry entry = note.entry;
    // The leader may have taken the word in just before the entry that distrusts its machine.
    if (entry != null && TrustRule.load(change).distrusted().contains(entry.machine)) {
      return;
    }
    byte[] key = Key.then(Key.findingsOf(book.number()), seed);
    Row row = change.get(key, Row.class);
    if (entry == null) {
      if (row != null) {
        change.delete(key);
        closed.put(note.trial, row.entries);
        count(commit, seed, -1);
      }
    } else if (row != null) {
      if (add(row.entries, entry)) {
        change.putJson(key, row);
        count(commit, seed, 0);
      }
    } else if (entry.fails && mayOpen(commit, book, entry.word(seed))) {
      change.putJson(key, new Row(commit, List.of(entry)));
      count(commit, seed, 1);
    }
  }

  /** The words on a seed that this command has closed. */
  Stream<Word> closedWordsOn(TrialId trial) {
    return closed.getOrDefault(trial, List.of()).stream().map(entry -> entry.word(trial.seed()));
  }

  /** Returns whether that was news: another execution, or the difference that one lacked. */
  private static boolean add(List<Entry> entries, Entry entry) {
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i).repeats(entry)) {
        boolean explains = entries.get(i).difference == null && entry.difference != null;
        if (explains) {
          entries.set(i, entry);
        }
        return explains;
      }
    }
    return entries.size() < MOST_WORDS && entries.add(entry);
  }

  private boolean mayOpen(String commit, Book book, Word word) {
    List<Run> all = runsOf(commit);
    long seed = word.verdict().seed();
    return all.stream().anyMatch(run -> run.plan.seeds().indexOf(seed) >= 0)
        && (all.stream().anyMatch(Run::running) || !repeatsSavedFailure(book, word));
  }

  /** The last seeds of a run go to several workers, so their copies may come after its end. */
  private boolean repeatsSavedFailure(Book book, Word word) {
    Saved saved = Saved.load(change, book.number(), word.verdict().seed());
    return saved != null && saved.verdict().agreesWith(word.verdict());
  }

  private void count(String commit, long seed, int opened) {
    Changed counts =
        changed.computeIfAbsent(
            commit,
            any -> new Changed(runsOf(commit).stream().map(Run::plan).toList(), new HashMap<>()));
    for (Plan plan : counts.plans) {
      counts.byRun.merge(plan.number(), plan.seeds().indexOf(seed) >= 0 ? opened : 0, Integer::sum);
    }
  }

  private @Nullable Book bookOf(String commit) {
    return books
        .computeIfAbsent(commit, id -> Optional.ofNullable(change.get(Key.book(id), Book.class)))
        .orElse(null);
  }

  private List<Run> runsOf(String commit) {
    return runs.computeIfAbsent(commit, id -> Sharing.runsOf(change, id).toList());
  }

  /** Drops the machine's words, and closes the seeds that are left without a failure. */
  boolean drop(String machine) {
    change.scan(
        Key.findings(),
        Key.findings(),
        (key, value) -> {
          Row row = Documents.read(value, Row.class);
          if (row.entries.removeIf(entry -> entry.machine.equals(machine))) {
            boolean staysOpen = row.entries.stream().anyMatch(Entry::fails);
            if (staysOpen) {
              change.putJson(key, row);
            } else {
              change.delete(key);
            }
            count(row.commit, Key.lastNumber(key), staysOpen ? 0 : -1);
          }
          return true;
        });
    return !changed.isEmpty();
  }

  /**
   * Gives the runs their new counts, but ends none. So the verdicts of the same command complete no
   * run in which it opens a seed, and all that it closes are counted before a run ends.
   */
  void recount() {
    changed.forEach(
        (commit, counts) -> {
          for (Run run : Sharing.runsOf(change, commit).toList()) {
            if (run.running()) {
              run.contested.clear();
              run.openSeeds += counts.byRun.getOrDefault(run.plan.number(), 0);
              change.putJson(Key.run(run.plan.number()), run);
            }
          }
        });
  }

  /** Every run that the open seeds bear on gets a new revision, as its outcome may have changed. */
  void finish(Effects effects, long nowMillis) {
    Set<String> commits = new LinkedHashSet<>(changed.keySet());
    changed.keySet().forEach(commit -> commits.addAll(Builds.othersOf(change, commit)));
    for (String commit : commits) {
      for (Run run : Sharing.runsOf(change, commit).toList()) {
        run.store(change, nowMillis);
        effects.runs().add(run);
      }
    }
    for (Changed each : changed.values()) {
      new FailureRows(change, each.plans.get(0)).dropDecided();
      Turns.note(change, each.plans.get(0).pipeline());
    }
  }

  static boolean isOpen(Rows rows, long commitNumber, long seed) {
    return rows.get(Key.then(Key.findingsOf(commitNumber), seed)) != null;
  }

  /** A run of the commit that has its first open seed, if it has any. */
  static Optional<Plan> runWithOpenSeed(Rows rows, String commit) {
    Book book = rows.get(Key.book(commit), Book.class);
    Set<Long> seeds = book == null ? Set.of() : of(rows, book.number(), seed -> true, 1).keySet();
    return seeds.stream()
        .flatMap(
            seed ->
                Sharing.runsOf(rows, commit)
                    .map(Run::plan)
                    .filter(plan -> plan.seeds().indexOf(seed) >= 0))
        .findFirst();
  }

  /** For a run that begins. */
  static void inherit(Rows rows, Run run) {
    Contests.inherit(rows, run);
    run.openSeeds =
        (int)
            seedsOf(rows, run.plan.commitNumber()).stream()
                .filter(seed -> run.plan.seeds().indexOf(seed) >= 0)
                .count();
  }

  /** The seeds that a new run adds to its own, so that it can decide them. */
  static Stream<Long> undecidedSeeds(Rows rows, Book book) {
    List<Long> seeds = seedsOf(rows, book.number());
    Contests.of(rows, book.number()).forEach(open -> seeds.add(open.result().verdict().seed()));
    return seeds.stream();
  }

  /**
   * Whether the commit has an open seed that calls for a new run. A run that has completed then no
   * longer answers a submit. Once the commit has failed, that can wait while any run goes on.
   */
  static boolean areUndecided(Rows rows, String commit) {
    return runWithOpenSeed(rows, commit).isPresent()
        && (Sharing.runsOf(rows, commit).noneMatch(Run::hasFailure)
            || Sharing.runsOf(rows, commit).noneMatch(Run::running));
  }

  /** For a commit that expires. */
  static void forget(Change change, long commitNumber) {
    change.deleteRange(Key.findingsOf(commitNumber), Key.findingsOf(commitNumber + 1));
  }

  static List<Long> seedsOf(Rows rows, long commitNumber) {
    List<Long> seeds = new ArrayList<>();
    byte[] table = Key.findingsOf(commitNumber);
    rows.scan(table, table, (key, value) -> seeds.add(Key.lastNumber(key)));
    return seeds;
  }

  /** The words of the first so many of the wanted seeds. */
  static Map<Long, List<Word>> of(Rows rows, long commitNumber, LongPredicate wanted, int most) {
    Map<Long, List<Word>> open = new LinkedHashMap<>();
    byte[] table = Key.findingsOf(commitNumber);
    rows.scan(
        table,
        table,
        (key, value) -> {
          long seed = Key.lastNumber(key);
          if (wanted.test(seed)) {
            List<Entry> entries = Documents.read(value, Row.class).entries;
            open.put(seed, entries.stream().map(entry -> entry.word(seed)).toList());
          }
          return open.size() < most;
        });
    return open;
  }
}
