package dev.tidemark.simulation;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The invariants. They see what workers executed and what callers were told, as it happens, and in
 * the end the replicas. The first breach is kept.
 */
final class Promises {
  /** What is known of one seed of one commit. */
  private static final class Trial {
    final List<Verdict> executed = new ArrayList<>();
    final Set<Integer> concludingRunners = new HashSet<>();

    /** Those that a receipt called saved, agreed or beside. */
    final List<Acknowledged> acknowledged = new ArrayList<>();

    @Nullable Verdict saved;
    boolean calledSaved;
    boolean ranClean;
  }

  private record Acknowledged(Verdict verdict, String machine, long atMillis) {}

  private record Key(Pipeline pipeline, long seed) {}

  private record Sight(long atMillis, RunStatus status) {}

  private final Cluster cluster;
  private final Map<Key, Trial> trials = new HashMap<>();
  private final Map<String, Pipeline> byLabel = new HashMap<>();
  private final Map<String, Submission> accepted = new TreeMap<>();
  private final Map<String, List<Sight>> sights = new HashMap<>();

  /** By commit, when a failure of it was first acknowledged. */
  private final Map<String, Long> failedAtMillis = new HashMap<>();

  private final Set<String> begun = new HashSet<>();

  /** Runs that were accepted while a seed was open, and the commit had no failure or no run. */
  private final Set<String> retaking = new HashSet<>();

  final Corroborations corroborations = new Corroborations();
  private History.@Nullable Breach breach;

  Promises(Cluster cluster) {
    this.cluster = cluster;
  }

  History.@Nullable Breach breach() {
    return breach;
  }

  void broken(Promise promise, String how) {
    if (breach == null) {
      breach = new History.Breach(promise, cluster.events.nowMillis(), how);
    }
  }

  private void require(boolean holds, Promise promise, String how, Object what) {
    if (!holds) {
      broken(promise, how + ": " + what);
    }
  }

  private Trial trial(Pipeline pipeline, long seed) {
    return trials.computeIfAbsent(new Key(pipeline, seed), key -> new Trial());
  }

  private Pipeline pipelineOf(String commit) {
    return cluster.pipeline(Cluster.nameOf(cluster.commit(commit)));
  }

  void executed(Execution execution) {
    corroborations.executed(execution);
    Pipeline pipeline = execution.pipeline();
    Verdict verdict = execution.verdict();
    Trial trial = trial(pipeline, verdict.seed());
    trial.executed.add(verdict);
    if (isConclusive(verdict)) {
      trial.concludingRunners.add(execution.runner());
      trial.ranClean |= !execution.warm();
    }
  }

  void acknowledged(Report report, Receipt receipt) {
    boolean isDistrusted = cluster.operator.hasDistrusted(report.worker().machine());
    for (int i = 0; i < report.results().size(); i++) {
      Verdict verdict = report.results().get(i).verdict();
      Pipeline pipeline = pipelineOf(report.results().get(i).commit());
      Trial trial = trial(pipeline, verdict.seed());
      Receipt.Fate fate = receipt.fates().get(i);
      cluster.count("results " + fate);
      require(
          fate != Receipt.Fate.UNWANTED,
          Promise.SAVED_IS_DURABLE,
          "A leased trial's result was dropped",
          verdict);
      if (fate == Receipt.Fate.UNCONFIRMED) {
        require(
            !isConclusive(verdict)
                || isDistrusted
                || trial.executed.stream().anyMatch(each -> each.outcome() == Outcome.FAIL),
            Promise.SAVED_IS_DURABLE,
            "A conclusion was dropped",
            verdict);
        if (isConclusive(verdict) && !isDistrusted) {
          corroborations.unconfirmed(report.results().get(i), cluster.events.nowMillis());
        }
        continue;
      }
      corroborations.decided(report.results().get(i).commit(), verdict.seed());
      require(
          fate != Receipt.Fate.SAVED || !trial.calledSaved,
          Promise.ONE_VERDICT_PER_SEED,
          "A seed was saved twice",
          verdict);
      require(
          verdict.outcome() != Outcome.FAIL || pipeline.mayFail(),
          Promise.NO_FALSE_PASS,
          "A machine's finding was saved against a right job",
          verdict);
      trial.calledSaved |= fate == Receipt.Fate.SAVED;
      if (fate != Receipt.Fate.BESIDE) {
        shownAsSaved(pipeline, verdict);
      }
      trial.acknowledged.add(
          new Acknowledged(verdict, report.worker().machine(), cluster.events.nowMillis()));
      if (verdict.outcome() == Outcome.FAIL) {
        failedAtMillis.putIfAbsent(report.results().get(i).commit(), cluster.events.nowMillis());
      }
    }
  }

  /** Whether two results had differed by then, of machines that the operator has not distrusted. */
  private boolean wasContradicted(Trial trial, long beforeMillis) {
    List<Verdict> trusted =
        trial.acknowledged.stream()
            .filter(each -> each.atMillis < beforeMillis)
            .filter(each -> !cluster.operator.hasDistrusted(each.machine))
            .map(Acknowledged::verdict)
            .toList();
    return trusted.stream()
        .anyMatch(one -> trusted.stream().anyMatch(other -> contradict(one, other)));
  }

  private void shownAsSaved(Pipeline pipeline, Verdict verdict) {
    Trial trial = trial(pipeline, verdict.seed());
    require(
        trial.saved == null || same(trial.saved, verdict),
        Promise.ONE_VERDICT_PER_SEED,
        "A seed has a second verdict",
        verdict);
    trial.saved = verdict;
    require(
        trial.executed.stream().anyMatch(other -> same(other, verdict)),
        Promise.REPLAY_IS_EXACT,
        "No execution of that commit and seed gave the saved digests",
        verdict);
    require(
        isConclusive(verdict) || cluster.cannotConclude(pipeline, verdict.seed()),
        Promise.NO_FALSE_PASS,
        "A machine's lack became a verdict",
        verdict);
    require(
        verdict.ending() != Ending.Kind.CRASH_LOOP
            || same(verdict, pipeline.thrown(verdict.seed(), Pipeline.THE_JOB)),
        Promise.NO_FALSE_PASS,
        "A machine's exception became a verdict",
        verdict);
  }

  /** Whether a jar gave this verdict whose trial read the same as this one's would. */
  boolean wasExecutedAlike(Pipeline pipeline, Verdict verdict) {
    long seed = verdict.seed();
    return cluster.pipelines.values().stream()
        .filter(other -> other.readBy(seed).equals(pipeline.readBy(seed)))
        .flatMap(other -> trial(other, seed).executed.stream())
        .anyMatch(executed -> same(executed, verdict));
  }

  /** A replica has just applied an entry that changed the run. The first such entry began it. */
  void changed(String run, Queries state) {
    if (!begun.add(run)) {
      return;
    }
    RunStatus first = state.status(run, any -> Optional.empty());
    List<RunStatus> ofCommit =
        begun.stream()
            .map(other -> state.status(other, any -> Optional.empty()))
            .filter(other -> other.commitId().equals(first.commitId()))
            .toList();
    boolean hasFailed =
        ofCommit.stream().anyMatch(other -> other.failed() + other.failedReruns() > 0);
    boolean isAlone =
        ofCommit.stream()
            .noneMatch(
                other -> !other.run().equals(run) && other.state() == RunStatus.State.RUNNING);
    if (hasFailed
        ? isAlone && !state.findings(state.run(run).plan()).isEmpty()
        : !first.unconfirmed().isEmpty()) {
      retaking.add(run);
    }
  }

  void accepted(Submission submission, Pipeline pipeline, RunStatus run) {
    require(
        byLabel.computeIfAbsent(run.commit(), label -> pipeline).equals(pipeline),
        Promise.ONE_VERDICT_PER_SEED,
        "A label took other content",
        run.commit());
    accepted.put(run.run(), submission);
    if (run.sharedWith() != null) {
      cluster.count("shared runs accepted as " + run.outcome());
    }
  }

  void refused(String label, Pipeline pipeline, ApiException refusal) {
    cluster.count("submissions refused");
    require(
        refusal.code() != ApiError.Code.NOT_FOUND,
        Promise.SAVED_IS_DURABLE,
        "An accepted run is gone",
        refusal);
    require(
        refusal.code() == ApiError.Code.CONFLICT && !pipeline.equals(byLabel.get(label)),
        Promise.ONE_VERDICT_PER_SEED,
        "A label's own content was refused",
        refusal);
  }

  void listed(RunStatus earlier, List<SavedVerdict> verdicts) {
    require(
        verdicts.size() >= earlier.saved(),
        Promise.PROGRESS_NEVER_FALLS,
        "Fewer verdicts are listed than were counted",
        earlier.run());
    verdicts.forEach(each -> shownAsSaved(pipelineOf(earlier.commitId()), each.verdict()));
  }

  /** An answer must hold all that anyone had been told before it was asked for. */
  void shown(RunStatus run, long askedAtMillis) {
    List<Sight> earlier = sights.computeIfAbsent(run.run(), id -> new ArrayList<>());
    for (Sight sight : earlier) {
      RunStatus was = sight.status;
      boolean risen =
          run.passed() >= was.passed()
              && run.failed() >= was.failed()
              && run.inconclusive() >= was.inconclusive()
              && (!was.ended() || was.state() == run.state());
      require(
          risen || sight.atMillis >= askedAtMillis,
          Promise.PROGRESS_NEVER_FALLS,
          "Progress went back",
          run.run());
    }
    if (earlier.isEmpty() || earlier.get(earlier.size() - 1).status.revision() != run.revision()) {
      earlier.add(new Sight(cluster.events.nowMillis(), run));
    }
    if (!run.ended()) {
      corroborations
          .droppedBy(run, earlier.get(0).atMillis, askedAtMillis)
          .ifPresent(
              verdict ->
                  broken(
                      Promise.SAVED_IS_DURABLE,
                      "Two machines' conclusion was dropped: " + verdict));
    }
    checkOutcome(run, askedAtMillis);
  }

  private void checkOutcome(RunStatus run, long askedAtMillis) {
    Pipeline pipeline = pipelineOf(run.commitId());
    if (run.outcome() == RunStatus.Result.PASS) {
      int rechecked = 0;
      boolean clean = false;
      for (long seed : seedsOf(run)) {
        Trial trial = trial(pipeline, seed);
        require(
            trial.executed.stream().anyMatch(each -> each.outcome() == Outcome.PASS),
            Promise.NO_FALSE_PASS,
            "A run passes with a seed that never did",
            seed);
        require(
            !wasContradicted(trial, askedAtMillis),
            Promise.NO_FALSE_PASS,
            "A run passes after a disagreement",
            seed);
        rechecked += trial.concludingRunners.size() > 1 ? 1 : 0;
        clean |= trial.ranClean && trial.concludingRunners.size() > 1;
      }
      require(clean, Promise.NO_FALSE_PASS, "A run passes with no clean recheck", run.run());
      require(
          failedAtMillis.getOrDefault(run.commitId(), Long.MAX_VALUE) >= askedAtMillis,
          Promise.NO_FALSE_PASS,
          "A run passes though its commit has a saved failure",
          run.run());
      corroborations
          .rightFailureOf(run.commitId(), askedAtMillis, cluster.operator::hasDistrusted)
          .ifPresent(lapsed -> broken(Promise.NO_FALSE_PASS, "A finding has lapsed: " + lapsed));
      double share = requireNonNull(accepted.get(run.run())).options().recheck();
      require(
          rechecked >= share * run.trials(),
          Promise.NO_FALSE_PASS,
          "A run passes without its rechecks",
          run.run());
    } else if (run.state() == RunStatus.State.COMPLETE) {
      boolean cause =
          pipeline.mayFail() || hasInconclusiveSeed(run) || !run.unconfirmed().isEmpty();

      require(
          cause,
          Promise.NO_FALSE_PASS,
          "Machines kept a correct commit from passing",
          run.reason() + " in " + run.run());
    }
  }

  /** Those that were asked for, and those whose findings it took up. */
  static List<Long> seedsOf(RunStatus run) {
    return LongStream.concat(
            LongStream.range(0, run.trials() - run.extraSeeds().size()),
            run.extraSeeds().stream().mapToLong(Long::parseLong))
        .boxed()
        .toList();
  }

  private boolean hasInconclusiveSeed(RunStatus run) {
    return seedsOf(run).stream()
        .anyMatch(seed -> cluster.cannotConclude(pipelineOf(run.commitId()), seed));
  }

  /** Whether the run waited for a failure that its machines cannot decide without an operator. */
  boolean isUndecidable(RunStatus run) {
    return waitingSeeds(run).anyMatch(seed -> isUndecidable(pipelineOf(run.commitId()), seed));
  }

  /** A run that has failed shows no unconfirmed failures, so any that was executed may be one. */
  private Stream<Long> waitingSeeds(RunStatus run) {
    if (run.outcome() != RunStatus.Result.FAIL) {
      return run.unconfirmed().stream().map(failure -> failure.example().seed());
    }
    return seedsOf(run).stream()
        .filter(seed -> run.state() == RunStatus.State.ABANDONED)
        .filter(
            seed ->
                trial(pipelineOf(run.commitId()), seed).executed.stream()
                    .anyMatch(each -> each.outcome() == Outcome.FAIL));
  }

  private boolean isUndecidable(Pipeline pipeline, long seed) {
    List<String> liars = corroborations.liars(pipeline, seed);
    long able =
        cluster
            .soundWorkers()
            .filter(worker -> !liars.contains(worker.host.name))
            .filter(worker -> !pipeline.isInconclusive(seed, worker.heapMebibytes()))
            .count();
    return able < 2 || corroborations.isAlarming(pipeline, seed);
  }

  void abandonedInCalm(RunStatus run) {
    Pipeline pipeline = pipelineOf(run.commitId());
    require(
        hasInconclusiveSeed(run)
            || waitingSeeds(run).anyMatch(seed -> pipeline.at(seed) == Pipeline.Nature.ERRATIC),
        Promise.RUNS_END,
        "A run that a sound worker could finish was abandoned",
        run.reason() + " in " + run.run());
  }

  void checkInTheEnd(List<MemoryStore> replicas) {
    require(
        replicas.stream().allMatch(replicas.get(0)::holdsTheSameAs),
        Promise.NO_BUG,
        "Replicas differ",
        replicas.size());
    Queries state = new Queries(replicas.get(0));
    List<String> toldComplete =
        accepted.keySet().stream()
            .filter(
                id ->
                    sights.getOrDefault(id, List.of()).stream()
                        .anyMatch(sight -> sight.status.state() == RunStatus.State.COMPLETE))
            .toList();
    Map<List<Object>, String> standing = new HashMap<>();
    accepted.forEach(
        (id, submission) -> {
          RunStatus run = state.status(id, any -> Optional.empty());
          shown(run, Long.MAX_VALUE);
          require(
              !toldComplete.contains(id) || state.toConclude(id).isEmpty(),
              Promise.SAVED_IS_DURABLE,
              "An outcome that was told is left to the next leader's release",
              id);
          Commit commit = state.commit(run.commitId());
          require(
              commit.spec().equals(submission.spec())
                  && commit.jars().equals(submission.jars())
                  && commit.harness().equals(submission.harness()),
              Promise.REPLAY_IS_EXACT,
              "A commit is not what was submitted",
              commit);
          require(
              run.state() != RunStatus.State.COMPLETE
                  || retaking.contains(id)
                  || standing.put(List.of(run.commit(), submission.options().trials()), id) == null,
              Promise.ONE_VERDICT_PER_SEED,
              "One submission completed as two runs",
              id);
          List<SavedVerdict> verdicts = state.verdicts(id, 0).verdicts();
          listed(run, verdicts);
          checkKept(run, verdicts);
        });
  }

  private void checkKept(RunStatus run, List<SavedVerdict> verdicts) {
    require(
        verdicts.size() == run.saved(),
        Promise.PROGRESS_NEVER_FALLS,
        "The counts are not those of the verdicts",
        run.run());
    Map<Long, List<Verdict>> kept = new HashMap<>();
    verdicts.forEach(
        each ->
            kept.put(
                each.verdict().seed(),
                Stream.concat(Stream.of(each.verdict()), each.beside().stream()).toList()));
    for (long seed : seedsOf(run)) {
      Trial trial = trial(pipelineOf(run.commitId()), seed);
      List<Verdict> here = kept.getOrDefault(seed, List.of());
      require(
          trial.saved == null || !here.isEmpty(),
          Promise.SAVED_IS_DURABLE,
          "A saved verdict is gone",
          seed);
      for (Verdict verdict : trial.acknowledged.stream().map(Acknowledged::verdict).toList()) {
        require(
            here.stream().anyMatch(other -> same(other, verdict)),
            Promise.SAVED_IS_DURABLE,
            "An acknowledged result is gone",
            verdict);
      }
      require(
          !wasContradicted(trial, Long.MAX_VALUE) || run.alarmCount() > 0,
          Promise.ONE_VERDICT_PER_SEED,
          "A disagreement raised no alarm",
          seed);
      boolean fails = here.stream().anyMatch(each -> each.outcome() == Outcome.FAIL);
      require(
          !fails || !run.ended() || run.outcome() == RunStatus.Result.FAIL,
          Promise.NO_FALSE_PASS,
          "A fail does not fail its run",
          seed);
    }
  }

  private static boolean isConclusive(Verdict verdict) {
    return verdict.outcome() != Outcome.INCONCLUSIVE;
  }

  private static boolean same(Verdict one, Verdict other) {
    return one.outcome() == other.outcome()
        && Objects.equals(one.traceSha256(), other.traceSha256())
        && Objects.equals(one.outputSha256(), other.outputSha256());
  }

  private static boolean contradict(Verdict one, Verdict other) {
    return isConclusive(one) && isConclusive(other) && !same(one, other);
  }
}
