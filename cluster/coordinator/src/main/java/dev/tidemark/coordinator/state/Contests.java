package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For each seed whose finding waits for a witness, the first report of it. Without that, the next
 * leader or run would take one execution's pass for the seed's verdict.
 */
public final class Contests {
  public static final ClusterVersion SINCE = new ClusterVersion(0, 8);

  /**
   * A withheld failure.
   *
   * @param upMillis for how long the worker had run by then; 0 if the leader had had no heartbeat
   */
  public record Finding(WorkerInfo worker, long upMillis, Report.Result result) {}

  /**
   * Begins or ends a contest.
   *
   * @param finding null once the seed has a result that is believed
   */
  public record Note(TrialId trial, @Nullable Finding finding) {}

  private Contests() {}

  /** No run that has the seed completes while its contest is open. */
  static void note(Change change, Effects effects, Note note, long nowMillis) {
    Book book = change.get(Key.book(note.trial.commit()), Book.class);
    if (book == null) {
      return;
    }
    byte[] key = Key.then(Key.contestsOf(book.number()), note.trial.seed());
    Finding first = change.get(key, Finding.class);
    if (note.finding == null) {
      change.delete(key);
    } else if (first == null || first.upMillis == 0) {
      change.putJson(key, note.finding);
    }
    for (Run run : Sharing.runsOf(change, note.trial.commit()).filter(Run::running).toList()) {
      if (mark(run, note.trial.seed(), note.finding != null)) {
        run.store(change, nowMillis);
        effects.runs().add(run);
      }
    }
  }

  /** Tells the leader of a saved seed that is needed again, or no more. */
  static void announce(Rows rows, Effects effects, TrialId trial) {
    Book book = rows.get(Key.book(trial.commit()), Book.class);
    Saved saved = book == null ? null : Saved.load(rows, book.number(), trial.seed());
    if (saved != null) {
      effects.rows().computeIfAbsent(trial.commit(), any -> new ArrayList<>()).add(saved);
    }
  }

  /** For a run that begins. */
  static void inherit(Rows rows, Run run) {
    of(rows, run.plan).forEach(open -> mark(run, open.result.verdict().seed(), true));
  }

  /** Returns whether the run has changed. */
  private static boolean mark(Run run, long seed, boolean open) {
    return run.plan.seeds().indexOf(seed) >= 0
        && (open ? run.contested.add(seed) : run.contested.remove(seed));
  }

  /**
   * Those that a new run adds to its own, or it could pass beside the finding of one that was
   * cancelled. A commit that has failed needs none.
   */
  static Stream<Long> undecidedSeeds(Rows rows, String commit, Book book) {
    List<Finding> findings = of(rows, book.number());
    return findings.isEmpty() || Sharing.runsOf(rows, commit).anyMatch(Run::hasFailure)
        ? Stream.empty()
        : findings.stream().map(open -> open.result.verdict().seed());
  }

  static List<Finding> of(Rows rows, Plan run) {
    return of(rows, run.commitNumber());
  }

  private static List<Finding> of(Rows rows, long commitNumber) {
    List<Finding> open = new ArrayList<>();
    byte[] table = Key.contestsOf(commitNumber);
    rows.scan(table, table, (key, value) -> open.add(Documents.read(value, Finding.class)));
    return open;
  }
}
