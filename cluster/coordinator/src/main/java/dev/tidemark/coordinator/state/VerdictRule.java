package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.verdict.Agreement;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The life of a verdict, for the executions of one commit in one command.
 *
 * <p>The first write wins and never changes. An inconclusive result is written only if the leader
 * has confirmed it. A later execution that agrees can serve as the recheck; one that disagrees is
 * saved beside the first. Every run of the commit that has the seed counts each change. A verdict
 * that the commit has {@link Echoed} was there first.
 */
final class VerdictRule {

  private final Change change;
  private final Command.Save command;
  private final String commit;
  private final Book book;
  private final Settings settings;
  private final List<Run> runs = new ArrayList<>();
  private final Echoed echoed;
  private final Vouching vouching;
  private final boolean since010;
  private final AskedSeeds asked;
  private final Set<Run> changedRuns = new LinkedHashSet<>();
  private final List<Saved> changedRows = new ArrayList<>();
  private final List<FailureIntake.Wrong> wrong = new ArrayList<>();

  /** For each cell of the command, 1 + its index in the book, or 0 if that is not yet known. */
  private final int[] cellInBook;

  private boolean bookChanged;

  VerdictRule(
      Change change,
      Command.Save command,
      String commit,
      Book book,
      Function<Plan, AskedSeeds> askedSeeds) {
    this.change = change;
    this.command = command;
    this.commit = commit;
    this.book = book;
    settings = Settings.load(change);
    cellInBook = new int[command.cells().size()];
    book.runs().forEach(number -> runs.add(requireNonNull(Run.load(change, number))));
    echoed = new Echoed(change, runs);
    asked = askedSeeds.apply(runs.get(0).plan);
    vouching = new Vouching(change, commit, book.number());
    since010 = Versions.isAtLeast(change, ClusterVersion.V0_10);
    runs.removeIf(run -> !run.countsItsCommit());
  }

  Receipt.Fate save(Command.Execution execution) {
    long seed = execution.seed();
    List<Run> concerned =
        runs.stream()
            .filter(run -> run.plan.seeds().indexOf(seed) >= 0 && !Labels.wasGivenUp(change, run))
            .toList();
    if (concerned.isEmpty()) {
      return Receipt.Fate.UNWANTED;
    }
    Verdict verdict = VerdictCodec.decode(seed, execution.verdict());
    Saved own = Saved.load(change, book.number(), seed);
    if (own == null && ((!conclusive(verdict) && !execution.confirmed()) || isDisputed(verdict))) {
      return Receipt.Fate.UNCONFIRMED;
    }
    vouching.noteWordOf(execution.worker());
    Saved before =
        own != null
            ? own
            : echoed.otherThan(verdict).map(row -> adopt(row, concerned)).orElse(null);
    int alarm = verdict.ending() == Ending.Kind.DIVERGED ? Saved.ALARM : 0;
    if (before == null) {
      BitSet cells = coverage(execution);
      int marks = alarm | (ranWithoutPrevious(execution) ? Saved.WITHOUT_PREVIOUS : 0);
      Saved first =
          new Saved(
              verdict, cells, execution.worker(), execution.process(), marks, execution.jdk());
      write(null, first, concerned);
      noteIfWrong(execution, verdict, first, concerned);
      if (verdict.outcome() == Outcome.PASS) {
        asked.passed(concerned.get(0).plan, seed, execution.worker());
      }
      concerned.stream()
          .filter(Run::running)
          .forEach(run -> run.trialMillis += execution.wallMillis());
      if (verdict.outcome() == Outcome.FAIL) {
        remember(concerned.get(concerned.size() - 1), seed);
      }
      return Receipt.Fate.SAVED;
    }
    boolean agrees = before.verdict().agreesWith(verdict);
    boolean repeats = !agrees && repeatsARerun(verdict, execution);
    Saved after = (agrees ? before : saveBeside(before, verdict, execution)).marked(alarm);
    if (agrees && before.has(Saved.HAS_RERUNS)) {
      noteAgreement(seed, execution);
      after = after.marked(contradictsARerun(verdict) ? Saved.ALARM : 0);
    }
    if (agrees) {
      after = after.without(Saved.COPIED);
    }
    boolean elsewhere =
        execution.process() != before.process()
            && (execution.worker() != before.worker() || execution.alone());
    boolean wasAskedFor = false;
    if (conclusive(verdict) && (elsewhere || !agrees) && !execution.locating()) {
      after = after.marked(Saved.RECHECKED);
      for (Run run : concerned) {
        wasAskedFor |= run.toWitness.remove(seed);
      }
    }
    if (conclusive(verdict) && (agrees ? elsewhere : repeats && !execution.locating())) {
      vouching.noteWitness(before, execution.worker());
    }
    after = conclusive(verdict) ? vouching.reviewed(after) : after;
    if (!conclusive(verdict) && execution.confirmed()) {
      concerned.forEach(run -> run.giveUpRecheck(before, settings, command.nowMillis()));
    }
    if (after.marks() != before.marks() || execution.confirmed() || wasAskedFor) {
      write(before, after, concerned);
    }
    noteIfWrong(execution, verdict, after, concerned);
    return agrees ? Receipt.Fate.AGREED : Receipt.Fate.BESIDE;
  }

  /** The leader knows only the open seeds of runs that go on, and this may come after a cancel. */
  private boolean isDisputed(Verdict verdict) {
    return since010
        && verdict.outcome() == Outcome.PASS
        && Findings.isOpen(change, book.number(), verdict.seed());
  }

  private boolean repeatsARerun(Verdict verdict, Command.Execution execution) {
    return Reruns.load(change, book.number(), verdict.seed()).all().stream()
        .anyMatch(
            rerun ->
                rerun.verdict().agreesWith(verdict)
                    && (execution.alone() || !Objects.equals(rerun.onlyOn(), execution.worker())));
  }

  /** That rerun raised no alarm if only a distrusted machine had given the verdict. */
  private boolean contradictsARerun(Verdict verdict) {
    Set<Integer> doubted = TrustRule.everDistrusted(change);
    return since010
        && Reruns.load(change, book.number(), verdict.seed()).all().stream()
            .filter(rerun -> rerun.onlyOn() == null || !doubted.contains(rerun.onlyOn()))
            .anyMatch(rerun -> contradict(rerun.verdict(), verdict));
  }

  private Saved adopt(Echoed.Row row, List<Run> concerned) {
    BitSet cells = new BitSet();
    row.lender().namesOf(row.saved().coverage()).stream()
        .mapToInt(cell -> book.indexOf(cell, settings))
        .filter(index -> index >= 0)
        .forEach(cells::set);
    bookChanged = true;
    Readings.addThoseOf(change, row.lender().number(), book.number());
    Saved saved = row.saved().withCoverage(cells).marked(Saved.COPIED);
    vouching.noteWordOf(saved.worker());
    write(null, saved, concerned);
    return saved;
  }

  private boolean ranWithoutPrevious(Command.Execution execution) {
    int cell = command.cells().indexOf(RestoreCells.WITHOUT_PREVIOUS);
    return cell >= 0 && BitSet.valueOf(execution.coverage()).get(cell);
  }

  private Saved saveBeside(Saved saved, Verdict verdict, Command.Execution execution) {
    Reruns reruns = Reruns.load(change, book.number(), verdict.seed());
    if (reruns.all().isEmpty() && Versions.load(change).isAtLeast(ClusterVersion.V0_9)) {
      // Before its first disagreement, a verdict is rechecked only by one that agrees.
      reruns = new Reruns(reruns.all(), commit, saved.has(Saved.RECHECKED) ? null : saved.worker());
    }
    List<Verdict> earlier = reruns.trusted(saved.verdict(), TrustRule.load(change));
    Verdict whole = verdict.withCoverage(book.namesOf(coverage(execution)));
    Integer machine = reruns.commit() == null ? null : execution.worker();
    if (reruns.keep(new Reruns.Rerun(whole, execution.difference(), machine))) {
      change.putJson(Key.then(Key.rerunsOf(book.number()), verdict.seed()), reruns);
    }
    boolean alarm =
        earlier.stream()
            .anyMatch(other -> contradict(other, verdict) && !unseenBySomeMember(other, verdict));
    boolean rerunFailed =
        verdict.outcome() == Outcome.FAIL && saved.verdict().outcome() != Outcome.FAIL;
    return saved.marked(
        Saved.HAS_RERUNS | (alarm ? Saved.ALARM : 0) | (rerunFailed ? Saved.RERUN_FAILED : 0));
  }

  /** The verdict then stands, and so does its alarm, if its own machine is distrusted. */
  private void noteAgreement(long seed, Command.Execution execution) {
    Reruns reruns = Reruns.load(change, book.number(), seed);
    if (reruns.savedOnlyOn() != null && reruns.savedOnlyOn() != execution.worker()) {
      change.putJson(
          Key.then(Key.rerunsOf(book.number()), seed), new Reruns(reruns.all(), commit, null));
    }
  }

  private void noteIfWrong(
      Command.Execution execution, Verdict verdict, Saved row, List<Run> concerned) {
    if (verdict.outcome() == Outcome.FAIL || row.has(Saved.ALARM)) {
      wrong.add(
          new FailureIntake.Wrong(
              execution, verdict, row, concerned.get(concerned.size() - 1).plan));
    }
    if (verdict.outcome() == Outcome.FAIL && since010) {
      asked.failed(concerned.get(0).plan, verdict);
    }
  }

  /** The executions so far that failed, or are part of an alarm. */
  List<FailureIntake.Wrong> wrong() {
    return wrong;
  }

  /** For one of {@link #wrong}, before {@link #finish}. */
  void askForAWitness(long seed) {
    runs.forEach(run -> run.askForAWitness(seed));
    runs.stream().filter(Run::running).forEach(changedRuns::add);
    changedRows.add(requireNonNull(Saved.load(change, book.number(), seed)));
  }

  static boolean contradict(Verdict one, Verdict other) {
    return Agreement.of(one, other) == Agreement.CONTRADICTION;
  }

  /** An older log is applied as it was by a member that knew no endings, and raised no alarm. */
  private boolean unseenBySomeMember(Verdict one, Verdict other) {
    return one.outcome() == other.outcome()
        && (one.reason() != null || other.reason() != null)
        && !Versions.hasAgreed(change, "typed-results-1");
  }

  private static boolean conclusive(Verdict verdict) {
    return verdict.outcome() != Outcome.INCONCLUSIVE;
  }

  private void write(@Nullable Saved before, Saved after, List<Run> concerned) {
    change.put(Key.then(Key.verdictsOf(book.number()), after.verdict().seed()), after.encode());
    concerned.forEach(run -> run.count(before, after, settings));
    changedRuns.addAll(concerned);
    changedRows.add(after);
  }

  /**
   * Only a run's examples are remembered, so one very broken commit does not crowd out the rest.
   */
  private void remember(Run run, long seed) {
    if (run.tally.failures.values().stream().anyMatch(group -> group.seeds.contains(seed))) {
      String pipeline = run.plan.pipeline();
      change.putJson(
          Key.pipeline(pipeline),
          History.load(change, pipeline).with(seed, settings.failedSeeds()));
    }
  }

  private BitSet coverage(Command.Execution execution) {
    BitSet given = BitSet.valueOf(execution.coverage());
    BitSet inBook = new BitSet();
    for (int cell = given.nextSetBit(0); cell >= 0; cell = given.nextSetBit(cell + 1)) {
      if (cellInBook[cell] == 0) {
        int had = book.cells().size();
        cellInBook[cell] = book.indexOf(command.cells().get(cell), settings) + 1;
        bookChanged |= book.cells().size() > had;
      }
      if (cellInBook[cell] > 0) {
        inBook.set(cellInBook[cell] - 1);
      }
    }
    return inBook;
  }

  void describe(List<String> notes) {
    if (book.notes().isEmpty() && !notes.isEmpty()) {
      book.notes().addAll(notes);
      bookChanged = true;
      runs.stream().filter(Run::running).forEach(changedRuns::add);
    }
  }

  void finish(Effects effects) {
    if (bookChanged) {
      change.putJson(Key.book(commit), book);
    }
    for (Run run : changedRuns) {
      command.milestones().stream().filter(m -> m.run() == run.plan.number()).forEach(run::note);
      run.store(change, command.nowMillis());
    }
    effects.runs().addAll(changedRuns);
    effects.rows().put(commit, changedRows);
  }
}
