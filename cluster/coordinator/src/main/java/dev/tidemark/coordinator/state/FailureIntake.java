package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.protocol.message.Obstacles;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the failures and alarms of one command their {@link FailureRows}. */
public final class FailureIntake {
  /**
   * What some failures of the command had read, which no {@link Readings.Note} tells.
   *
   * @param executions their places among those that it saves
   * @param words their places among its {@link Findings.Note}s
   */
  public record Note(Reads reads, List<Integer> executions, List<Integer> words) {}

  /**
   * An execution that failed or raised an alarm, and is saved.
   *
   * @param row its seed's, after it
   */
  record Wrong(Command.Execution execution, Verdict verdict, Saved row, Plan run) {}

  private final Change change;
  private final Command.Testify command;
  private final IdentityHashMap<Command.Execution, Reads> readsOfExecutions =
      new IdentityHashMap<>();
  private final Map<String, FailureRows> tables = new LinkedHashMap<>();
  private final Map<List<Object>, Optional<FailureRows.Read>> resolved = new HashMap<>();
  private final Map<String, List<Plan>> plans = new HashMap<>();
  private final List<Note> notes;
  private final Findings findings;
  private final Map<TrialId, Set<Integer>> failedOn = new HashMap<>();
  private final List<Wrong> further = new ArrayList<>();

  FailureIntake(Change change, Command.Testify command, List<Note> notes, Findings findings) {
    this.findings = findings;
    this.change = change;
    this.command = command;
    this.notes = notes;
    command.reads().forEach(note -> noteReads(note.executions(), note.reads()));
    notes.forEach(note -> noteReads(note.executions, note.reads));
  }

  private void noteReads(List<Integer> executions, Reads reads) {
    executions.forEach(
        place -> readsOfExecutions.put(command.save().executions().get(place), reads));
  }

  /**
   * The command's words, verdicts and reads must be stored by now.
   *
   * @return those that reach further than any before them, and lack a witness
   */
  List<Wrong> take(List<Wrong> saved) {
    for (Note note : notes) {
      note.words.forEach(place -> takeWord(command.notes().get(place), note.reads));
    }
    for (Wrong wrong : saved) {
      if (wrong.verdict.outcome() == Outcome.FAIL) {
        failedOn
            .computeIfAbsent(trialOf(wrong), any -> new HashSet<>())
            .add(wrong.execution.worker());
      }
    }
    for (Wrong wrong : saved) {
      if (wrong.verdict.outcome() == Outcome.FAIL) {
        takeFailure(wrong);
      }
      if (wrong.row.has(Saved.ALARM)) {
        takeAlarm(wrong);
      }
    }
    return further.stream()
        .filter(
            wrong ->
                FailureRows.seedsToWitness(change, wrong.run)
                    .anyMatch(seed -> seed == wrong.verdict.seed()))
        .toList();
  }

  private void takeWord(Findings.Note note, Reads reads) {
    long seed = note.trial().seed();
    Findings.Entry entry = requireNonNull(note.entry());
    Plan run =
        plans
            .computeIfAbsent(
                note.trial().commit(), id -> Sharing.runsOf(change, id).map(Run::plan).toList())
            .stream()
            .filter(plan -> plan.seeds().indexOf(seed) >= 0)
            .findFirst()
            .orElse(null);
    if (run == null
        || !Findings.isOpen(change, run.commitNumber(), seed)
        || TrustRule.load(change).distrusted().contains(entry.machine())) {
      return;
    }
    for (Obstacles.Sign sign : Obstacles.Sign.of(entry.word(seed).verdict())) {
      var way = new FailureRows.Way(run, FailureRow.Kind.UNCONFIRMED, sign, false);
      whole(run, reads)
          .ifPresent(read -> tableOf(run).add(way, read, seed, entry.machine().hashCode(), true));
    }
  }

  /** A word that is saved beside a result comes with no reads, but has told them before. */
  private void takeFailure(Wrong wrong) {
    FailureRows table = tableOf(wrong.run);
    for (Obstacles.Sign sign : Obstacles.Sign.of(wrong.verdict)) {
      readBy(wrong)
          .or(() -> table.readBy(wrong.verdict.seed(), sign))
          .ifPresent(read -> add(wrong, FailureRow.Kind.FAILURE, sign, read));
    }
  }

  /** It takes two executions, and only all of the commit's reads are sure to cover the first. */
  private void takeAlarm(Wrong wrong) {
    Optional<FailureRows.Read> own = readBy(wrong);
    Optional<Reads> saved = Readings.ofThoseThatEnded(change, wrong.run.commitNumber());
    Optional<FailureRows.Read> both =
        saved
            .map(all -> own.map(read -> all.and(read.reads().asked())).orElse(all))
            .map(FailureRows.Read::of)
            .or(() -> own);
    both.ifPresent(read -> add(wrong, FailureRow.Kind.ALARM, null, read));
  }

  private void add(
      Wrong wrong, FailureRow.Kind kind, Obstacles.@Nullable Sign sign, FailureRows.Read read) {
    var way = new FailureRows.Way(wrong.run, kind, sign, wrong.row.has(Saved.WITHOUT_PREVIOUS));
    boolean witnessed = kind == FailureRow.Kind.ALARM || isWitnessed(wrong);
    if (tableOf(wrong.run)
        .add(way, read, wrong.verdict.seed(), wrong.execution.worker(), witnessed)) {
      further.add(wrong);
    }
  }

  /** Its witness may have come before it, or follow it in the same command. */
  private boolean isWitnessed(Wrong wrong) {
    Set<Integer> machines = new HashSet<>(requireNonNull(failedOn.get(trialOf(wrong))));
    findings
        .closedWordsOn(trialOf(wrong))
        .filter(word -> word.fails() && !VerdictRule.contradict(word.verdict(), wrong.verdict))
        .forEach(word -> machines.add(word.machine().hashCode()));
    if (wrong.row.verdict().agreesWith(wrong.verdict)) {
      machines.add(wrong.row.worker());
    }
    return machines.size() >= TrustRule.load(change).witnesses();
  }

  private static TrialId trialOf(Wrong wrong) {
    return new TrialId(wrong.run.commit(), wrong.verdict.seed());
  }

  private Optional<FailureRows.Read> readBy(Wrong wrong) {
    return Optional.ofNullable(readsOfExecutions.get(wrong.execution))
        .flatMap(reads -> whole(wrong.run, reads));
  }

  private Optional<FailureRows.Read> whole(Plan run, Reads reads) {
    return resolved.computeIfAbsent(
        List.of(run.commit(), reads),
        any ->
            Readings.withTheirBasis(change, run.commitNumber(), reads).map(FailureRows.Read::of));
  }

  private FailureRows tableOf(Plan run) {
    return tables.computeIfAbsent(run.commit(), any -> new FailureRows(change, run));
  }
}
