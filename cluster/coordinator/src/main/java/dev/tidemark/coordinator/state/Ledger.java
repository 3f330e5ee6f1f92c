package dev.tidemark.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.consensus.ReplicatedState;
import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Checkpoints;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Overflow;
import dev.tidemark.coordinator.store.Store;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The state machine: applies each command as one atomic change, with its index. */
public final class Ledger implements ReplicatedState {
  private final Store database;
  private final List<Effects.Listener> listeners;
  private final BooleanSupplier whole;

  /**
   * @param whole whether this node holds every chunk that the state refers to
   */
  public Ledger(Store database, List<Effects.Listener> listeners, BooleanSupplier whole) {
    this.database = database;
    this.listeners = listeners;
    this.whole = whole;
  }

  @Override
  public long appliedIndex() throws IOException {
    database.awaitOpen();
    Versions.requireSupported(database);
    byte[] row = database.get(Key.appliedIndex());
    return row == null ? 0 : Key.lastNumber(row);
  }

  @Override
  public byte[] apply(long index, byte[] bytes) throws IOException {
    try {
      Overflow.takeBack(database);
      Change change = new Change(database);
      Effects effects = Effects.none();
      Command command = Documents.read(bytes, Command.class);
      Command.Reply reply;
      try {
        reply = execute(command, change, effects);
        WaitingRuns.follow(change, effects, new Overflow(database, Command.SLICE_BYTES));
        Turns.follow(change, effects);
      } catch (ApiException refusal) {
        change = new Change(database);
        effects = Effects.none();
        reply =
            new Command.Reply(
                null,
                List.of(),
                new ApiError(refusal.code(), String.valueOf(refusal.getMessage()), null));
      }
      change.put(Key.appliedIndex(), Key.then(new byte[0], index));
      database.write(change);
      if (command instanceof Command.SetCredentials) {
        // After a crash the node needs these to reach its peers, before it can apply the log again.
        database.flush();
      }
      for (Effects.Listener listener : listeners) {
        listener.applied(effects);
      }
      return Documents.write(reply);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (Documents.UnreadableException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Command.Reply execute(Command command, Change change, Effects effects)
      throws IOException {
    if (command instanceof Command.Save save) {
      return testify(new Command.Testify(save, List.of()), List.of(), change, effects);
    }
    if (command instanceof Command.Testify testify) {
      return testify(testify, List.of(), change, effects);
    }
    if (command instanceof Command.Attest attest) {
      return testify(attest.testify(), attest.failures(), change, effects);
    }
    if (command instanceof Command.Hold hold) {
      Holding.apply(change, hold);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Revisit revisit) {
      Vouching.revisit(change, effects, revisit);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.MoveFailures) {
      EarlierFailures.moveSome(change);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Contest contest) {
      List<Findings.Note> notes = contest.notes().stream().map(Contests.Note::renewed).toList();
      if (Versions.load(change).isAtLeast(ClusterVersion.V0_9)) {
        // The leader made this entry just before the version was raised.
        return execute(new Command.Testify(contest.save(), notes), change, effects);
      }
      contest
          .notes()
          .forEach(note -> Contests.note(change, effects, note, contest.save().nowMillis()));
      effects.notes().addAll(notes);
      return execute(contest.save(), change, effects);
    }
    if (command instanceof Command.Conclude conclude) {
      Conclusion.store(change, conclude);
      return Command.Reply.ofRun(conclude.run());
    }
    if (command instanceof Command.ChangeTrust trust) {
      new TrustRule(change, effects, trust).apply();
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Submit submit) {
      return Command.Reply.ofRun(new SubmitRule(change, effects, submit).apply(false));
    }
    if (command instanceof Command.Rebind rebind) {
      return Command.Reply.ofRun(new SubmitRule(change, effects, rebind.submit()).apply(true));
    }
    if (command instanceof Command.Accept accept) {
      return Command.Reply.ofRun(new SubmitRule(change, effects, accept).apply(true));
    }
    if (command instanceof Command.Share share) {
      return Command.Reply.ofRun(new SubmitRule(change, effects, share).apply(true));
    }
    if (command instanceof Command.Reuse reuse) {
      return Command.Reply.ofRun(new SubmitRule(change, effects, reuse).apply(true));
    }
    if (command instanceof Command.Spread spread) {
      LateFailures.spread(change, spread);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Review review) {
      WaitingRuns.review(change, effects, review);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Count count) {
      Run run = Run.load(change, count.run());
      if (run != null && run.isCounting()) {
        List<Saved> slice = new ArrayList<>();
        run.countSlice(change, count.sliceBytes(), slice::add);
        effects.rows().put(run.plan.commit(), slice);
        run.store(change, count.nowMillis());
        effects.runs().add(run);
      }
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Stop stop) {
      Run run = Run.find(change, stop.run());
      if (run.running()) {
        run.end(stop.state(), stop.reason(), stop.nowMillis());
        run.store(change, stop.nowMillis());
        effects.runs().add(run);
      }
      return Command.Reply.ofRun(stop.run());
    }
    if (command instanceof Command.RememberFleet remember) {
      change.putJson(Key.fleet(), remember.fleet());
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Configure configure) {
      change.putJson(Key.settings(), configure.settings());
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.PermitStop permit) {
      permit.permits().store(change);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Explain explain) {
      Accounts.save(change, explain);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Keep keep) {
      Harnesses.keep(change, effects, keep);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Complete complete) {
      Harnesses.complete(change, effects, complete);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Retain retain) {
      change.putJson(Key.retention(), retain.retention());
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Deploy deploy) {
      Deployments.mark(change, deploy);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.OfTeam ofTeam) {
      Teams.requireOwner(change, ofTeam);
      return execute(ofTeam.inner(), change, effects);
    }
    if (command instanceof Command.SetTeam set) {
      Teams.set(change, set.request());
      effects.teams().add(set.request().name());
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.SetCredentials set) {
      set.credentials().store(change, set.cluster());
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Raise raise) {
      Versions.raise(change, raise.version());
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Agree agree) {
      Versions.agree(change, agree);
      return Command.Reply.ofRun(null);
    }
    if (command instanceof Command.Seal seal) {
      Versions.agree(change, seal.agree());
      change.put(Key.format(), Database.SEALED_FORMAT.getBytes(UTF_8));
      return Command.Reply.ofRun(null);
    }
    RetentionRule.tick(change, (Command.Tick) command);
    return Command.Reply.ofRun(null);
  }

  private static Command.Reply testify(
      Command.Testify testify, List<FailureIntake.Note> failures, Change change, Effects effects) {
    Findings findings = new Findings(change);
    testify.notes().forEach(findings::take);
    findings.recount();
    Map<String, Optional<VerdictRule>> rules = new LinkedHashMap<>();
    List<Receipt.Fate> fates = save(testify.save(), rules, change);
    List<VerdictRule> used = rules.values().stream().flatMap(Optional::stream).toList();
    Readings.take(change, testify.save(), testify.reads(), fates);
    if (Versions.isAtLeast(change, ClusterVersion.V0_10)) {
      List<FailureIntake.Wrong> wrong =
          used.stream().flatMap(rule -> rule.wrong().stream()).toList();
      for (FailureIntake.Wrong each :
          new FailureIntake(change, testify, failures, findings).take(wrong)) {
        requireNonNull(rules.get(each.run().commit()))
            .ifPresent(rule -> rule.askForAWitness(each.verdict().seed()));
      }
    }
    used.forEach(rule -> rule.finish(effects));
    findings.finish(effects, testify.save().nowMillis());
    effects.notes().addAll(testify.notes());
    return new Command.Reply(null, fates, null);
  }

  private static List<Receipt.Fate> save(
      Command.Save save, Map<String, Optional<VerdictRule>> rules, Change change) {
    Map<List<String>, AskedSeeds> asked = new HashMap<>();
    Function<Plan, AskedSeeds> askedSeeds =
        run ->
            asked.computeIfAbsent(
                List.of(run.pipeline(), run.harness()),
                any -> new AskedSeeds(change, run.pipeline(), run.harness()));
    Function<String, Optional<VerdictRule>> open =
        commit ->
            Optional.ofNullable(change.get(Key.book(commit), Book.class))
                .map(book -> new VerdictRule(change, save, commit, book, askedSeeds));
    for (Report.Loaded loaded : save.loaded()) {
      rules.computeIfAbsent(loaded.commit(), open).ifPresent(rule -> rule.describe(loaded.notes()));
    }
    List<Receipt.Fate> fates = new ArrayList<>();
    for (Command.Execution execution : save.executions()) {
      fates.add(
          rules
              .computeIfAbsent(execution.commit(), open)
              .map(rule -> rule.save(execution))
              .orElse(Receipt.Fate.UNWANTED));
    }
    return fates;
  }

  @Override
  public void prepareCheckpoint() throws IOException {
    try {
      database.flush();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void checkpoint(Path folder) throws IOException {
    try {
      database.checkpoint(folder);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void check(Path folder, long appliedIndex, Set<String> files) throws IOException {
    Checkpoints.check(folder, appliedIndex, files);
  }

  @Override
  public void install(Path folder) throws IOException {
    database.install(folder);
    Versions.requireSupported(database);
    listeners.forEach(Effects.Listener::replaced);
  }

  @Override
  public void discard() throws IOException {
    database.discard();
    listeners.forEach(Effects.Listener::replaced);
  }

  @Override
  public boolean isWhole() {
    return whole.getAsBoolean();
  }

  @Override
  public void leadershipGained() {
    listeners.forEach(listener -> listener.leading(true));
  }

  @Override
  public void leadershipLost() {
    listeners.forEach(listener -> listener.leading(false));
  }
}
