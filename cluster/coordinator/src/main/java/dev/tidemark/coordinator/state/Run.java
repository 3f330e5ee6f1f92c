package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run's row. It goes from running to one of the other states, once. It keeps counting after that,
 * so a disagreement that arrives late still takes its pass away.
 *
 * <p>Only the command that loaded an instance changes it; once that is applied, it can be shared.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Run {

  private static final int SAMPLES = 3;

  final Plan plan;
  Tally tally = new Tally();
  RunStatus.State state = RunStatus.State.RUNNING;
  @Nullable String reason;
  long revision;
  int reused;

  /** The other label whose verdicts it shares. */
  @Nullable String sharedWith;

  /**
   * For an echo, the number of the run that holds its counts and its state. See {@link Sharing}.
   */
  @Nullable Long echoOf;

  /** For an echo that has been loaded, that run's plan. It may be of one of the {@link Lenders}. */
  private transient @Nullable Plan echoed;

  /** While it is among the {@link WaitingRuns}, the number of the run that it waits for. */
  @Nullable Long awaits;

  /** The index of the first seed that may have a verdict which it has not counted, if any may. */
  @Nullable Integer uncountedFrom;

  /** The entries in whose stamps the rebuilds differ that were given this run. */
  @Nullable List<String> restamped;

  /** Whether it has a previous release, and has counted a failure in which that took no part. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean failedWithoutPrevious;

  /** Its seeds with open {@link Contests}, before cluster version 0.9. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  SortedSet<Long> contested = new TreeSet<>();

  /** While it goes on, how many of its seeds are among the {@link Findings}. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  int openSeeds;

  /** How many of its passes are marked {@link Saved#UNVOUCHED}. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  int unvouched;

  /** Its seeds that are yet to run again for a {@link FailureRow.Kind#FURTHER} row. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  SortedSet<Long> toWitness = new TreeSet<>();

  /** Null until a leader has written it, which is just after the run completes. */
  @Nullable Conclusion conclusion;

  int rechecksDue;
  int rechecksDone;

  /** Seeds whose recheck was inconclusive wherever it was tried. */
  List<Long> unverified = new ArrayList<>();

  /** Epoch millis, or 0 until it happens. */
  long leasedAtMillis;

  long begunAtMillis;
  long drainedAtMillis;
  long firstFailureAtMillis;
  long endedAtMillis;
  long trialMillis;

  @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
  Run(@JsonProperty("plan") Plan plan) {
    this.plan = plan;
  }

  /**
   * Counts the next verdicts that were saved before. All at once could keep the log from being
   * applied for a minute.
   */
  void countSlice(Rows rows, long sliceBytes, Consumer<Saved> each) {
    Settings settings = Settings.load(rows);
    int from = Objects.requireNonNullElse(uncountedFrom, 0);
    FailureRows.seedsToWitness(rows, plan)
        .filter(seed -> plan.seeds().indexOf(seed) >= from)
        .forEach(this::askForAWitness);
    uncountedFrom = null;
    AtomicLong bytes = new AtomicLong();
    plan.seeds()
        .scanRows(
            rows,
            plan.commitNumber(),
            from,
            (seed, row) -> {
              if (bytes.getAndAdd(row.length) >= sliceBytes) {
                uncountedFrom = plan.seeds().indexOf(seed);
                return false;
              }
              Saved saved = Saved.decode(seed, row);
              count(null, saved, settings);
              reused++;
              each.accept(saved);
              return true;
            });
  }

  @JsonIgnore
  public boolean isCounting() {
    return uncountedFrom != null;
  }

  /** One that was stopped early still has its counting to finish. */
  @JsonIgnore
  boolean isActive() {
    return running() || isCounting();
  }

  @JsonIgnore
  boolean isWaiting() {
    return awaits != null;
  }

  /** Whether the verdicts that are saved for its commit are this run's. */
  boolean countsItsCommit() {
    return echoOf == null && awaits == null;
  }

  /** Whether its answer is, or may come to be, that of another commit's run. */
  boolean borrows() {
    return isWaiting() || !source().commit().equals(plan.commit());
  }

  /** The plan of the run whose commit holds this one's verdicts. */
  public Plan source() {
    return Objects.requireNonNullElse(echoed, plan);
  }

  void becomeEchoOf(Change change, Run origin, long nowMillis) {
    sharedWith = origin.plan.label();
    echoOf = origin.plan.number();
    uncountedFrom = null;
    endedAtMillis = nowMillis;
    change.putJson(Key.run(plan.number()), this);
    change.delete(Key.activeRun(plan.number()));
  }

  boolean hasCountedNothing() {
    return uncountedFrom != null && uncountedFrom == 0;
  }

  boolean hasCounted(long seed) {
    return uncountedFrom == null || plan.seeds().indexOf(seed) < uncountedFrom;
  }

  /** Takes in a new row ({@code before} is null), or new marks on one that it has counted. */
  void count(@Nullable Saved before, Saved after, Settings settings) {
    long seed = after.verdict().seed();
    if (!hasCounted(seed)) {
      return;
    }
    if (before == null) {
      tally.add(after, examples(settings), settings);
      rechecksDue += wantsRecheck(after) ? 1 : 0;
    }
    Saved added =
        new Saved(
            after.verdict(),
            after.coverage(),
            0,
            0,
            after.marks() & ~(before == null ? 0 : before.marks()));
    if (added.has(Saved.RECHECKED) && wantsRecheck(after) && !unverified.contains(seed)) {
      rechecksDone++;
    }
    unvouched +=
        (after.has(Saved.UNVOUCHED) ? 1 : 0)
            - (before != null && before.has(Saved.UNVOUCHED) ? 1 : 0);
    failedWithoutPrevious |=
        after.has(Saved.WITHOUT_PREVIOUS)
            && (after.verdict().outcome() == Outcome.FAIL || after.has(Saved.RERUN_FAILED));
    if (added.has(Saved.ALARM)) {
      tally.alarms.add(seed, examples(settings));
    }
    if (added.has(Saved.RERUN_FAILED)) {
      tally.failedReruns.add(seed, examples(settings));
    }
  }

  private Tally.Examples examples(Settings settings) {
    return new Tally.Examples(
        settings.examples(), ClusterVersion.of(plan.harness()).isAtLeast(ClusterVersion.V0_10));
  }

  /** The tally keeps only a few seeds, so it cannot simply strike these off. */
  void recountAlarms(Rows rows, Set<Long> lifted) {
    Settings settings = Settings.load(rows);
    tally.alarms = new Tally.Group();
    plan.seeds()
        .scanRows(
            rows,
            plan.commitNumber(),
            0,
            (seed, row) -> {
              if (Saved.hasAlarm(row) && hasCounted(seed) && !lifted.contains(seed)) {
                tally.alarms.add(seed, examples(settings));
              }
              return true;
            });
  }

  void askForAWitness(long seed) {
    if (running() && plan.seeds().indexOf(seed) >= 0) {
      toWitness.add(seed);
    }
  }

  private boolean wantsRecheck(Saved saved) {
    return switch (saved.verdict().outcome()) {
      case PASS -> plan.samples(saved.verdict().seed());
      case FAIL -> tally.firstOfItsKind(saved.verdict().seed());
      case INCONCLUSIVE -> false;
    };
  }

  boolean mayWantRecheck(long seed) {
    return unvouched > 0
        || plan.samples(seed)
        || tally.firstOfItsKind(seed)
        || toWitness.contains(seed);
  }

  public boolean awaitsRecheck(Saved saved) {
    long seed = saved.verdict().seed();
    return (isARecheckDue(saved) || saved.has(Saved.UNVOUCHED) || toWitness.contains(seed))
        && !unverified.contains(seed);
  }

  private boolean isARecheckDue(Saved saved) {
    return !saved.has(Saved.RECHECKED) && wantsRecheck(saved);
  }

  void giveUpRecheck(Saved saved, Settings settings, long nowMillis) {
    if (running() && awaitsRecheck(saved)) {
      unverified.add(saved.verdict().seed());
      rechecksDone += isARecheckDue(saved) ? 1 : 0;
      if (unverified.size() >= settings.unverifiedSeeds()) {
        end(
            RunStatus.State.ABANDONED,
            settings.unverifiedSeeds() + " rechecks were inconclusive",
            nowMillis);
      }
    }
  }

  void note(Command.Milestones milestones) {
    if (running()) {
      leasedAtMillis = leasedAtMillis == 0 ? milestones.leasedAtMillis() : leasedAtMillis;
      begunAtMillis = begunAtMillis == 0 ? milestones.begunAtMillis() : begunAtMillis;
      drainedAtMillis = drainedAtMillis == 0 ? milestones.drainedAtMillis() : drainedAtMillis;
    }
  }

  void end(RunStatus.State how, @Nullable String why, long nowMillis) {
    if (running()) {
      state = how;
      awaits = null;
      reason = why;
      endedAtMillis = nowMillis;
    }
  }

  /** Ends the run if it is due to end, and writes it. An echo has nothing of its own to write. */
  void store(Change change, long nowMillis) {
    if (echoOf != null) {
      return;
    }
    if (hasFailure() && firstFailureAtMillis == 0) {
      firstFailureAtMillis = nowMillis;
    }
    boolean hasRunAll =
        remaining() == 0 && rechecksDone == rechecksDue && unverified.containsAll(toWitness);
    if (hasRunAll && openSeeds == 0 && contested.isEmpty() && !awaitsAWord(change)) {
      end(RunStatus.State.COMPLETE, null, nowMillis);
    } else if (plan.options().failFast()
        && !isCounting()
        && hasFailure()
        && firstFailureRechecked(change)) {
      end(RunStatus.State.FAILED_FAST, "Stopped at the first failure, as asked", nowMillis);
    }
    revision++;
    openSeeds = running() ? openSeeds : 0;
    change.putJson(Key.run(plan.number()), this);
    if (!isActive()) {
      change.delete(Key.activeRun(plan.number()));
    }
  }

  /** With a recheck that was given up, no word would make it pass. */
  boolean awaitsAWord(Rows rows) {
    return unverified.isEmpty() && (unvouched > 0 || Vouching.isDue(rows, source()));
  }

  private boolean firstFailureRechecked(Rows rows) {
    return tally.failures.values().stream()
        .limit(1)
        .map(group -> requireNonNull(Saved.load(rows, plan.commitNumber(), group.firstSaved())))
        .noneMatch(this::awaitsRecheck);
  }

  /** The first that it counted. */
  public Optional<Long> failedSeed() {
    return Stream.concat(tally.failures.values().stream(), Stream.of(tally.failedReruns))
        .filter(group -> group.trials > 0)
        .map(Tally.Group::firstSaved)
        .findFirst();
  }

  public boolean lacksConclusion() {
    return state == RunStatus.State.COMPLETE && conclusion == null;
  }

  /** Once true, it stays so. */
  boolean everySeedPassed() {
    return state == RunStatus.State.COMPLETE && tally.passed == plan.seeds().size();
  }

  boolean hasFailure() {
    return tally.failed > 0 || tally.failedReruns.trials > 0;
  }

  @JsonIgnore
  boolean isSpoilt() {
    return hasFailure() || tally.alarms.trials > 0;
  }

  /** A few of each kind. */
  Stream<Long> failedSeeds() {
    return tally.failures.values().stream().flatMap(group -> group.seeds.stream());
  }

  /** For each group of failures, the seeds whose causes are looked for. */
  public List<List<Long>> samples() {
    return tally.failures.values().stream()
        .map(group -> group.seeds.stream().limit(SAMPLES).toList())
        .toList();
  }

  /** In epoch millis, if its trials gave it a verdict, and nobody cancelled it. */
  @JsonIgnore
  public OptionalLong decidedAtMillis() {
    return state == RunStatus.State.COMPLETE || state == RunStatus.State.FAILED_FAST
        ? OptionalLong.of(endedAtMillis)
        : OptionalLong.empty();
  }

  /** From the start of its upload, if it has a verdict. */
  @JsonIgnore
  public OptionalLong millisToVerdict() {
    return decidedAtMillis().isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(
            plan.uploadMillis() + Math.max(0, endedAtMillis - plan.acceptedAtMillis()));
  }

  public Plan plan() {
    return plan;
  }

  public long revision() {
    return revision;
  }

  public boolean running() {
    return state == RunStatus.State.RUNNING;
  }

  public int remaining() {
    return plan.seeds().size() - tally.saved();
  }

  public int saved() {
    return tally.saved();
  }

  public int inconclusive() {
    return tally.inconclusive;
  }

  public int unfinished() {
    return tally.unfinished;
  }

  static @Nullable Run load(Rows rows, long number) {
    Run run = rows.get(Key.run(number), Run.class);
    if (run == null || run.echoOf == null) {
      return run;
    }
    Run origin = rows.get(Key.run(run.echoOf), Run.class);
    return origin == null ? null : run.echo(origin);
  }

  /** The origin has ended, but may have counted a disagreement since. */
  private Run echo(Run origin) {
    tally = origin.tally;
    conclusion = origin.conclusion;
    echoed = origin.plan;
    failedWithoutPrevious = origin.failedWithoutPrevious;
    // One that has waited has shown revisions of its own.
    revision += origin.revision;
    rechecksDue = origin.rechecksDue;
    rechecksDone = origin.rechecksDone;
    unverified = origin.unverified;
    unvouched = origin.unvouched;
    reused = origin.saved();
    end(origin.state, origin.reason, Math.max(endedAtMillis, plan.acceptedAtMillis()));
    return this;
  }

  static Run find(Rows rows, String id) {
    Run run = load(rows, Plan.numberOf(id));
    if (run == null || !run.plan.id().equals(id)) {
      throw new ApiException(
          ApiError.Code.NOT_FOUND, "There is no run '" + id + "', or it has expired");
    }
    return run;
  }
}
