package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.confirmation.Word;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Label;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Pipelines;
import dev.tidemark.protocol.message.RecentCommits;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.protocol.message.Standing;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.message.Usage;
import dev.tidemark.protocol.message.VerdictPage;
import dev.tidemark.protocol.reuse.Reads;
import dev.tidemark.verdict.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads of the local state. It holds only what is committed, but may lag: an answer to a client
 * follows a read barrier.
 */
public final class Queries {
  /** A runner keeps three commits open. */
  private static final int RECENT_PIPELINES = 3;

  private static final int RECENT_RUNS = 100;
  private static final int PAGE_VERDICTS = 2_000;
  private static final int PAGE_FAILURES = 200;
  private static final int PAGE_BYTES = 1 << 20;

  private final Rows rows;
  private final CommitReader commits;

  private final Consumer<String> behind;

  /**
   * What was read at one moment.
   *
   * @param behind the commits that it shows as not passing until the leader has settled them
   */
  public record Answer<T>(T value, Set<String> behind) {}

  public Queries(Rows rows) {
    this(rows, new CommitReader(rows), commit -> {});
  }

  private Queries(Rows rows, CommitReader commits, Consumer<String> behind) {
    this.rows = rows;
    this.commits = commits;
    this.behind = behind;
  }

  /** An outcome rests on many rows, and one command may change several of them. */
  public <T> Answer<T> atOnce(Function<Queries, T> query) {
    Set<String> found = new LinkedHashSet<>();
    return rows.atOnce(
        still ->
            new Answer<>(
                query.apply(new Queries(still, new CommitReader(still), found::add)), found));
  }

  private KnownFailures knownFailures() {
    return new KnownFailures(rows, behind);
  }

  /** The commit that holds the label for good, unless it has expired. */
  public Optional<Commit> commitBoundTo(String pipeline, String label) {
    return Optional.ofNullable(Labels.holder(rows, pipeline, label))
        .filter(holder -> !Labels.wasOnlyRefused(rows, holder, label))
        .map(commits::read)
        .map(CommitReader.Stored::commit);
  }

  /** An expired label never runs again, so content with no label of its own takes the next one. */
  public Submission pastExpiredLabels(Submission given) {
    if (given.label() != null) {
      return given;
    }
    String first = CommitName.of(given).label();
    String label = first;
    for (int life = 2;
        Labels.holder(rows, given.pipeline(), label) != null
            && Labels.book(rows, given.pipeline(), label).isEmpty();
        life++) {
      label = first + "." + life;
    }
    return label.equals(first) ? given : given.withLabel(new Label(label, null));
  }

  public PipelinePast pastOf(String pipeline) {
    return new PipelinePast(rows, commits, pipeline);
  }

  /** The submit with the offers of a {@link LenderSearch}. */
  public Command.Reuse withLenders(Command.Share share, String hosts, Likeness.Comparison changes) {
    Submission submission = share.accept().submit().submission();
    long failures = LateFailures.countOf(rows, submission.pipeline());
    return new Command.Reuse(
        share, new LenderSearch(rows, commits, submission, hosts, changes).offers(), failures);
  }

  /** The next step for the {@link LateFailures}, if any is due. */
  public Optional<Command.Spread> toSpread(Likeness.Comparison changes) {
    return LateFailures.oldest(rows).map(new BorrowerSearch(rows, commits, changes)::pay);
  }

  /** The next step for the {@link WaitingRuns} or the {@link EarlierFailures}, if any is due. */
  public Optional<Command> nextChore() {
    return WaitingRuns.toReview(rows)
        .map(Command.class::cast)
        .or(
            () ->
                Optional.<Command>of(new Command.MoveFailures())
                    .filter(any -> EarlierFailures.areMoving(rows)));
  }

  /** The first so many commits that are to be settled, though no reader may ask for them. */
  public List<String> toSettle(int most) {
    List<String> listed = new ArrayList<>();
    rows.scan(
        Key.toSettle(),
        Key.toSettle(),
        (key, value) -> listed.add(Key.textOf(key)) && listed.size() < most);
    return listed;
  }

  /** The next step for a commit that is behind or listed, if it is. It may compare jars. */
  public Optional<Command> toSettle(String commit, Likeness.Comparison changes, long nowMillis) {
    Plan run = Sharing.runsOf(rows, commit).map(Run::plan).findFirst().orElse(null);
    if (run == null) {
      return Optional.empty();
    }
    if (Vouching.isDue(rows, run)) {
      return Optional.of(new Command.Revisit(commit, nowMillis));
    }
    boolean isDue =
        rows.get(Key.toSettle(commit)) != null || Holding.nextFor(rows, run).isPresent();
    return isDue
        ? Optional.of(new FailureSearch(rows, commits, changes).next(run))
        : Optional.empty();
  }

  /** The same reads in fewer bytes, if the commit has this very set. */
  public Reads shortened(String commit, Reads reads) {
    return Readings.shortened(rows, commit, reads);
  }

  /** Of each of the commit's trials, or 0 if its spec does not say. */
  public long eventsOf(String commit) {
    return commits.events(commit);
  }

  public ClusterVersion version() {
    return Versions.load(rows);
  }

  public StopPermits stopPermits() {
    return StopPermits.load(rows);
  }

  public Teams teams() {
    return new Teams(rows);
  }

  public Credentials credentials(String cluster) {
    return Credentials.load(rows, cluster);
  }

  public Counters counters() {
    return Counters.load(rows);
  }

  public Retention retention() {
    return Retention.load(rows);
  }

  public Settings settings() {
    return Settings.load(rows);
  }

  public FleetSize fleet() {
    return FleetSize.load(rows);
  }

  public Run run(String id) {
    return Run.find(rows, id);
  }

  public RunStatus status(String id, Function<Run, Optional<Standing>> standings) {
    Run run = run(id);
    return new RunView(rows, run, book(run), knownFailures())
        .status(standings.apply(run).orElse(null));
  }

  /** The command that fixes a run's outcome, if it is complete and that is still to do. */
  public Optional<Command.Conclude> toConclude(String id) {
    Run run = run(id);
    if (!run.lacksConclusion() || !version().isAtLeast(ClusterVersion.V0_9)) {
      return Optional.empty();
    }
    RunView view = new RunView(rows, run, book(run), knownFailures());
    return Optional.of(new Command.Conclude(id, view.conclusion()));
  }

  /** The same, for a run of a list, which may be expiring. */
  public Optional<Command.Conclude> toConcludeIfKept(String id) {
    return atOnce(
            still ->
                still
                    .runNumbered(Plan.numberOf(id))
                    .filter(Run::lacksConclusion)
                    .filter(run -> still.harnessOf(run.source().commit()).isPresent())
                    .flatMap(run -> still.toConclude(id)))
        .value();
  }

  /** Read after the rows that refer to its cells, so that it has them all. */
  private Book book(Run run) {
    return present(
        rows.get(Key.book(run.source().commit()), Book.class),
        "Run " + run.plan.id() + " has expired");
  }

  public Commit commit(String id) {
    return stored(id).commit();
  }

  /** Callers share the array. */
  public byte[] commitJson(String id) {
    return stored(id).json();
  }

  private CommitReader.Stored stored(String id) {
    return present(commits.read(id), "There is no commit '" + id + "', or it has expired");
  }

  public Optional<String> harnessOf(String commit) {
    return Optional.ofNullable(rows.get(Key.book(commit), Book.class)).map(Book::harness);
  }

  public SavedVerdict verdict(String id, long seed) {
    Run run = run(id);
    if (run.plan.seeds().indexOf(seed) < 0) {
      throw new ApiException(
          ApiError.Code.NOT_FOUND,
          "Seed %d is not in run %s, which has %d seeds from %d"
              .formatted(seed, id, run.plan.seeds().count(), run.plan.seeds().first()));
    }
    Saved saved =
        present(
            Saved.load(rows, run.source().commitNumber(), seed),
            "Seed " + seed + " has no saved verdict yet");
    return view(saved, book(run));
  }

  public VerdictPage verdicts(String id, int fromIndex) {
    Run run = run(id);
    List<Saved> page = new ArrayList<>();
    AtomicInteger failures = new AtomicInteger();
    AtomicLong bytes = new AtomicLong();
    BooleanSupplier full =
        () ->
            page.size() >= PAGE_VERDICTS
                || failures.get() >= PAGE_FAILURES
                || bytes.get() >= PAGE_BYTES;
    run.plan
        .seeds()
        .scanRows(
            rows,
            run.source().commitNumber(),
            fromIndex,
            (seed, row) -> {
              Saved saved = Saved.decode(seed, row);
              byte[] reruns =
                  saved.has(Saved.HAS_RERUNS)
                      ? rows.get(Key.then(Key.rerunsOf(run.source().commitNumber()), seed))
                      : null;
              page.add(saved);
              failures.addAndGet(saved.verdict().outcome() == Outcome.PASS ? 0 : 1);
              bytes.addAndGet(row.length + (reruns == null ? 0L : reruns.length));
              return !full.getAsBoolean();
            });
    Book book = book(run);
    return new VerdictPage(
        page.stream().map(saved -> view(saved, book)).toList(),
        full.getAsBoolean()
            ? run.plan.seeds().indexOf(page.get(page.size() - 1).verdict().seed()) + 1
            : null);
  }

  public VerdictPage failures(String id, int fromIndex) {
    return atOnce(
            still -> {
              Run run = still.run(id);
              return new FailurePage(still.rows, run, still.book(run)).from(fromIndex);
            })
        .value();
  }

  private SavedVerdict view(Saved saved, Book book) {
    List<Reruns.Rerun> reruns =
        saved.has(Saved.HAS_RERUNS)
            ? Reruns.load(rows, book.number(), saved.verdict().seed()).all()
            : List.of();
    return new SavedVerdict(
        saved.verdict().withCoverage(book.namesOf(saved.coverage())),
        saved.has(Saved.RECHECKED),
        reruns.stream().map(Reruns.Rerun::verdict).toList(),
        saved.jdk());
  }

  public RunPage runs(@Nullable String pipeline, @Nullable String before, int limit) {
    return search(pipeline, "", before, limit);
  }

  /** The runs that have all of these words. */
  public RunPage search(
      @Nullable String pipeline, String words, @Nullable String before, int limit) {
    SubmissionRules.limit("A search", words.length(), Limits.NAME_CHARACTERS, "characters");
    long below = before == null ? Long.MAX_VALUE : Plan.numberOf(before);
    SubmissionRules.require(below > 0, "'" + before + "' is not a run's id");
    return new RunList(rows, knownFailures(), words, limit).below(pipeline, below);
  }

  /** That run, and the ones before it. */
  public RunPage runsFrom(String pipeline, String run, int limit) {
    return new RunList(rows, knownFailures(), "", limit).below(pipeline, Plan.numberOf(run) + 1);
  }

  public Pipelines pipelines() {
    List<RunPage.Summary> latest = new ArrayList<>();
    List<RunPage.Summary> turnedRed = new ArrayList<>();
    rows.scan(
        Key.pipelines(),
        Key.pipelines(),
        (key, value) -> {
          List<RunPage.Summary> commits = new MainBranch(rows, this, Key.textOf(key)).sinceGreen();
          commits.stream().findFirst().ifPresent(latest::add);
          MainBranch.turnedRed(commits).ifPresent(turnedRed::add);
          return true;
        });
    List<Deployment> deployed =
        Deployments.all(rows).stream().map(mark -> Deployments.withSizes(rows, mark)).toList();
    return new Pipelines(
        latest,
        deployed,
        turnedRed,
        deployed.stream()
            .flatMap(
                mark ->
                    new MainBranch(rows, this, mark.pipeline()).worstRunOf(mark.commit()).stream())
            .toList());
  }

  public Usage usageSince(long epochMillis) {
    return UsageCount.since(rows, epochMillis);
  }

  public Deployment deployment(String pipeline) {
    return Deployments.withSizes(
        rows,
        present(Deployments.of(rows, pipeline), "No commit of '" + pipeline + "' is deployed"));
  }

  public RecentCommits recentCommits() {
    Map<String, String> byPipeline = new LinkedHashMap<>();
    int[] seen = {0};
    rows.scanBack(
        Key.runs(),
        Key.then(Key.runs(), Long.MAX_VALUE - 1),
        (key, value) -> {
          Run run = Run.load(rows, Key.lastNumber(key));
          if (run != null && run.everySeedPassed() && run.tally.alarms.trials == 0) {
            byPipeline.putIfAbsent(run.plan.pipeline(), run.plan.commit());
          }
          return byPipeline.size() < RECENT_PIPELINES && ++seen[0] < RECENT_RUNS;
        });
    return new RecentCommits(List.copyOf(byPipeline.values()));
  }

  /** Empty once it has expired. */
  public Optional<Run> runNumbered(long number) {
    return Optional.ofNullable(Run.load(rows, number));
  }

  /** Without those that wait for another run, which are no work yet. */
  public List<Run> activeRuns() {
    List<Run> active = new ArrayList<>();
    rows.scan(
        Key.activeRuns(),
        Key.activeRuns(),
        (key, value) -> {
          Optional.ofNullable(Run.load(rows, Key.lastNumber(key)))
              .filter(run -> run.isActive() && !run.isWaiting())
              .ifPresent(active::add);
          return true;
        });
    return active;
  }

  /** Gives each seed that the run has counted, with its row only if it may want a recheck. */
  public void forEachCounted(Run run, BiConsumer<Long, @Nullable Saved> each) {
    run.plan
        .seeds()
        .scanRows(
            rows,
            run.plan.commitNumber(),
            0,
            (seed, row) -> {
              if (!run.hasCounted(seed)) {
                return false;
              }
              each.accept(seed, run.mayWantRecheck(seed) ? Saved.decode(seed, row) : null);
              return true;
            });
  }

  /** The words on the run's seeds whose failures wait for a witness. */
  public List<Word> findings(Plan run) {
    LongPredicate own = seed -> run.seeds().indexOf(seed) >= 0;
    List<Word> words = new ArrayList<>();
    // The older table is read first, since the upgrade may move its rows at any moment.
    Contests.of(rows, run.commitNumber()).forEach(finding -> words.add(finding.word()));
    words.removeIf(word -> !own.test(word.verdict().seed()));
    Findings.of(rows, run.commitNumber(), own, Integer.MAX_VALUE).values().forEach(words::addAll);
    return words;
  }

  /** Whether a distrust leaves some of the run's passes in doubt, or may. */
  public boolean awaitsAWord(String id) {
    return run(id).awaitsAWord(rows);
  }

  /** It may take seconds. */
  public boolean mayHaveAResultFrom(String machine) {
    return new EarlierMachines(rows, EarlierMachines.MOST_ROWS).mayInclude(machine);
  }

  public Trust trust() {
    return TrustRule.load(rows);
  }

  public boolean usesChunk(String sha256) {
    return rows.get(Key.chunk(sha256)) != null;
  }

  public void forEachChunk(Consumer<String> each) {
    rows.scan(
        Key.chunks(),
        Key.chunks(),
        (key, value) -> {
          each.accept(Key.textOf(key));
          return true;
        });
  }

  private static <T> T present(@Nullable T value, String otherwise) {
    if (value == null) {
      throw new ApiException(ApiError.Code.NOT_FOUND, otherwise);
    }
    return value;
  }
}
