package dev.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.verdict.PlannedSeeds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds a label to its content, as {@link Labels} and {@link Sharing} allow, and finds or makes the
 * run that is asked for.
 */
final class SubmitRule {
  private final Change change;
  private final Effects effects;
  private final Command.Submit command;
  private final Submission submission;
  private final Counters counters;
  private final Settings settings;
  private final CommitName name;
  private final String content;
  private final String label;

  /** Null for the commands of releases before 0.6.0, which are applied as they were then. */
  private final Command.@Nullable Accept accept;

  private final boolean shares;

  /** Null unless its jars were compared with others. */
  private @Nullable List<Likeness> offers;

  private long failuresSeen;
  private @Nullable ReuseRule reuse;

  SubmitRule(Change change, Effects effects, Command.Submit command) {
    this(change, effects, command, null, false);
  }

  SubmitRule(Change change, Effects effects, Command.Accept accept) {
    this(change, effects, accept.submit(), accept, false);
  }

  SubmitRule(Change change, Effects effects, Command.Share share) {
    this(change, effects, share.accept().submit(), share.accept(), true);
  }

  SubmitRule(Change change, Effects effects, Command.Reuse command) {
    this(change, effects, command.share());
    offers = command.offers();
    failuresSeen = command.failuresSeen();
  }

  private SubmitRule(
      Change change,
      Effects effects,
      Command.Submit command,
      Command.@Nullable Accept accept,
      boolean shares) {
    this.shares = shares;
    this.accept = accept;
    this.change = change;
    this.effects = effects;
    this.command = command;
    submission = command.submission();
    counters = Counters.load(change);
    settings = Settings.load(change);
    name = CommitName.of(submission);
    content = name.content();
    label = name.label();
  }

  /** Returns the run's id. A refusal is thrown, and the change is then not written. */
  String apply(boolean mayRebind) {
    String id = accept == null ? null : submission.id();
    String holder = shares ? Labels.holder(change, submission.pipeline(), label) : null;
    List<String> answerers = new ArrayList<>(List.of(name.id()));
    Optional.ofNullable(holder).ifPresent(answerers::add);
    answerers.addAll(Labels.formerHolders(change, submission.pipeline(), label));
    for (String commit : answerers) {
      Book book = change.get(Key.book(commit), Book.class);
      String answered =
          id == null || book == null || !book.content().equals(content)
              ? null
              : change.get(Key.submission(book.number(), id), String.class);
      if (answered != null && isOfThisLabel(answered)) {
        return answered;
      }
    }
    if (offers != null) {
      LateFailures.requireAllSeen(change, submission.pipeline(), failuresSeen);
    }
    Revisions.of(change, submission.pipeline()).note(change, submission);
    Plan plan = findOrBegin(mayRebind).plan;
    Provenances.note(change, plan, submission.options().provenance());
    if (reuse != null) {
      reuse.finish();
      Readings.noteHosts(change, plan.commitNumber(), requireNonNull(submission.hosts()));
    }
    if (Versions.isAtLeast(change, ClusterVersion.V0_10)) {
      holdToFailures(plan);
    }
    if (id != null) {
      change.putJson(Key.submission(plan.commitNumber(), id), plan.id());
    }
    if (RetentionRule.followsUse(change)) {
      RetentionRule.renew(change, plan.commit());
    }
    return plan.id();
  }

  /** The leader compares the jars while the trials run. */
  private void holdToFailures(Plan plan) {
    Holding.enrol(change, plan);
    if (Holding.nextFor(change, plan).isPresent() || Vouching.isDue(change, plan)) {
      change.put(Key.toSettle(plan.commit()), new byte[0]);
    }
  }

  private boolean isOfThisLabel(String run) {
    return requireNonNull(Run.load(change, Plan.numberOf(run))).plan.label().equals(label);
  }

  private Run findOrBegin(boolean mayRebind) {
    String holder = Labels.holder(change, submission.pipeline(), label);
    if (holder == null || (mayRebind && Labels.wasOnlyRefused(change, holder, label))) {
      holder =
          shares
              ? Sharing.find(change, submission.pipeline(), submission.harness(), content)
              : null;
      Labels.bind(
          change, submission.pipeline(), label, Objects.requireNonNullElse(holder, name.id()));
    }
    String commit = holder == null ? name.id() : holder;
    Book book = holder == null ? create(commit) : bookOf(commit);
    // A commit stays on its harness, so its failures say nothing of the build under a newer one.
    Builds.join(change, commit, isExact() ? book.harness() : submission.harness(), submission);
    Rebuilds.requireUnread(change, submission, label, commit);
    reuse = offers == null ? null : new ReuseRule(change, effects, book, offers);
    Long chosen = submission.options().firstSeed();
    long firstSeed = chosen != null ? chosen : defaultFirstSeed(commit, book);
    List<Run> own = Sharing.runsOf(change, book, label);
    for (int i = own.size() - 1; i >= 0; i--) {
      Run run = own.get(i);
      if (answers(run, firstSeed) && Rebuilds.readAndChanged(run, book.cells()).isEmpty()) {
        if (run.running() && Rebuilds.note(submission, run)) {
          run.store(change, command.nowMillis());
          effects.runs().add(run);
        }
        if (accept != null) {
          cancelSuperseded(run.plan);
        }
        return run;
      }
    }
    return begin(commit, book, firstSeed);
  }

  /** Empty unless the run may take the verdicts of other jars. */
  private Optional<ReuseRule> lending() {
    return Optional.ofNullable(reuse).filter(any -> !submission.noReuse());
  }

  /** Older entries of the log are applied as they were before cluster version 0.9. */
  private boolean isExact() {
    return Versions.load(change).isAtLeast(ClusterVersion.V0_9);
  }

  /**
   * A hash of the content, so that it does not matter which label came first. It is lowered to a
   * seed that takes no shortcuts and plays the contract's scenes, so that the shortest run has one.
   * A commit keeps what it had, or takes that of a lender. In older logs the hash covers the first
   * label, and before the members' first agreement is not lowered.
   */
  private long defaultFirstSeed(String commit, Book book) {
    List<Plan> plans = new ArrayList<>();
    book.runs().forEach(number -> plans.add(requireNonNull(Run.load(change, number)).plan));
    if (Labels.haveRevisions(change)) {
      // Or a new label would be a way around the seeds that its content could not end.
      for (String other :
          Sharing.commitsOf(change, submission.pipeline(), book.harness(), content)) {
        Sharing.runsOf(change, other).forEach(run -> plans.add(run.plan));
      }
    }
    for (Plan earlier : plans) {
      if (earlier.options().firstSeed() == null) {
        return earlier.seeds().first();
      }
    }
    Long lent = lending().flatMap(rule -> rule.firstSeed(submission.options())).orElse(null);
    if (lent != null) {
      return lent;
    }
    boolean agreed = Versions.hasAgreed(change, "agree-1");
    long hash =
        CommitName.hashOf(
            isExact()
                ? CommitName.unlabelledId(submission.pipeline(), content, book.harness())
                : commit);
    if (isExact()) {
      return hash - hash % PlannedSeeds.ROUND;
    }
    return agreed ? hash - hash % settings.seedPeriod() : hash;
  }

  private Book bookOf(String commit) {
    Book book = change.get(Key.book(commit), Book.class);
    if (book == null) {
      throw refusal(ApiError.Code.EXPIRED, "has expired, and a commit never gets second verdicts");
    }
    if (!book.content().equals(content)) {
      Commit first = requireNonNull(change.get(Key.commit(commit), Commit.class));
      String what = first.spec().equals(submission.spec()) ? "other jars" : "another spec";
      if (!book.harness().equals(submission.harness())) {
        what =
            "harness %s, which may write the same spec and jars otherwise; only that release's command can add to it"
                .formatted(book.harness());
      }
      throw refusal(ApiError.Code.CONFLICT, "was first submitted with " + what);
    }
    return book;
  }

  private ApiException refusal(ApiError.Code code, String why) {
    return new ApiException(
        code,
        "Commit '%s' of pipeline '%s' %s. Give this one a new label with --commit."
            .formatted(label, submission.pipeline(), why));
  }

  private Book create(String id) {
    Settings.requireVouched(change, command.epoch(), "The jars must be checked again");
    Book refused = change.get(Key.book(id), Book.class);
    if (refused != null) {
      return refused;
    }
    Commit commit =
        new Commit(
            id,
            submission.pipeline(),
            label,
            submission.harness(),
            submission.spec(),
            submission.jars());
    change.putJson(Key.commit(id), commit);
    if (shares) {
      Sharing.offer(change, commit.pipeline(), commit.harness(), content, id);
    }
    effects.chunks().addAll(Jar.digests(submission.jars()));
    effects.chunks().forEach(sha256 -> RetentionRule.addUsers(change, sha256, 1));
    return new Book(
        counters.commits() + 1,
        content,
        submission.harness(),
        counters.ageMillis(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** Whether an earlier run does all that this submission asks. */
  private boolean answers(Run run, long firstSeed) {
    RunOptions asked = submission.options();
    RunOptions had = run.plan.options();
    boolean stands =
        switch (run.state) {
          case COMPLETE ->
              !Findings.areUndecided(change, run.plan.commit())
                  && !Findings.areUndecided(change, run.source().commit());
          case RUNNING, FAILED_FAST -> asked.failFast() || !had.failFast();
          case CANCELLED, ABANDONED, REFUSED -> false;
        };
    // Otherwise the next commit of one branch would cancel the gate of another.
    boolean sharable =
        accept == null || !run.running() || Objects.equals(had.supersedes(), asked.supersedes());
    boolean soonEnough = !run.running() || !had.background() || asked.background();
    return stands
        && (lending().isPresent() || !run.borrows())
        && sharable
        && soonEnough
        && run.plan.seeds().first() == firstSeed
        && had.trials() == asked.trials()
        && Objects.equals(had.extraSeed(), asked.extraSeed())
        && had.failedSeedsFirst() == asked.failedSeedsFirst()
        && had.recheck() >= asked.recheck()
        && !(run.state == RunStatus.State.COMPLETE && lacksAWord(run));
  }

  /** It may scan the run's verdicts. */
  private boolean lacksAWord(Run run) {
    return (run.awaitsAWord(change) && Vouching.mayFindALack(change, run))
        || FailureRows.seedsToWitness(change, run.source())
            .anyMatch(seed -> run.plan.seeds().indexOf(seed) >= 0);
  }

  private Run begin(String commit, Book book, long firstSeed) {
    RunOptions options = submission.options();
    History history = History.load(change, submission.pipeline());
    Seeds range = new Seeds(firstSeed, options.trials(), List.of());
    List<Long> extras =
        Stream.of(
                Stream.ofNullable(options.extraSeed()),
                seedsThatLackAWord(book),
                Sharing.runsOf(change, commit)
                    .limit(1)
                    .flatMap(any -> FailureRows.seedsToWitness(change, any.plan)),
                askedSeeds(commit, book),
                history.failedSeeds().stream().filter(seed -> options.failedSeedsFirst()),
                Stream.concat(
                        Findings.undecidedSeeds(change, book),
                        reuse == null ? Stream.<Long>empty() : reuse.undecidedSeeds())
                    .limit(settings.failedSeeds()))
            .flatMap(seeds -> seeds)
            .filter(seed -> range.indexOf(seed) < 0)
            .distinct()
            .toList();
    long number = counters.runs() + 1;
    Run run =
        new Run(
            new Plan(
                number,
                submission.pipeline(),
                label,
                commit,
                book.number(),
                book.harness(),
                new Seeds(firstSeed, options.trials(), extras),
                options,
                command.nowMillis(),
                submission.uploadMillis(),
                Plan.suffixOf(change, command, label)));
    Run origin = endedWithTheAnswer(book, run.plan.seeds());
    if (origin == null) {
      start(run, book);
    } else {
      run.sharedWith = origin.source().label();
      run.echoOf = origin.source().number();
      Sharing.storeEcho(change, run);
    }
    change.put(Key.then(Key.runsOf(submission.pipeline()), number), new byte[0]);
    RetentionRule.renew(change, commit, book);
    change.putJson(Key.pipeline(submission.pipeline()), history);
    change.putJson(
        Key.counters(),
        new Counters(
            Math.max(counters.commits(), book.number()),
            number,
            counters.epoch(),
            counters.ageMillis()));
    cancelSuperseded(run.plan);
    return run;
  }

  /**
   * The extra seeds of the commit's runs that wait for a word, which may no longer be asked for.
   */
  private Stream<Long> seedsThatLackAWord(Book book) {
    return book.runs().stream()
        .map(number -> requireNonNull(Run.load(change, number)))
        .filter(run -> run.awaitsAWord(change))
        .flatMap(run -> run.plan.seeds().extras().stream())
        .distinct()
        .limit(settings.failedSeeds());
  }

  /** None for a submit that is compared with no other commit. */
  private Stream<Long> askedSeeds(String commit, Book book) {
    if (reuse == null || submission.options().wantsNoExtraSeed()) {
      return Stream.empty();
    }
    Set<String> failing = new HashSet<>(Builds.othersOf(change, commit));
    failing.addAll(Sharing.commitsOf(change, submission.pipeline(), book.harness(), content));
    failing.add(commit);
    reuse.lenders().forEach(failing::add);
    return new AskedSeeds(change, submission.pipeline(), book.harness()).except(failing::contains);
  }

  /** Another label's run that needs no more work to do all that this submission asks. */
  private @Nullable Run endedWithTheAnswer(Book book, Seeds seeds) {
    return book.runs().stream()
        .map(number -> requireNonNull(Run.load(change, number)))
        .filter(run -> !run.isActive() && run.unverified.isEmpty() && answers(run, seeds.first()))
        .filter(run -> run.plan.seeds().equals(seeds))
        .findFirst()
        .orElse(null);
  }

  private void start(Run run, Book book) {
    if (book.runs().size() >= settings.runsPerCommit()) {
      throw refusal(
          ApiError.Code.CONFLICT, "has " + settings.runsPerCommit() + " runs, which is the limit");
    }
    book.runs().stream()
        .map(number -> requireNonNull(Run.load(change, number)))
        .filter(Run::countsItsCommit)
        .limit(1)
        .map(first -> first.plan.label())
        .filter(first -> !first.equals(label))
        .forEach(first -> run.sharedWith = first);
    Findings.inherit(change, run);
    book.runs().add(run.plan.number());
    if (lending().filter(rule -> rule.answers(run, command.nowMillis())).isPresent()) {
      return;
    }
    if (!run.isCounting()) {
      run.countSlice(change, accept == null ? Long.MAX_VALUE : accept.sliceBytes(), saved -> {});
    }
    if (run.remaining() > 0 && !book.harness().equals(submission.harness())) {
      run.reason =
          "The commit began on harness version %s and stays on it. To use %s, give it a new label with --commit."
              .formatted(book.harness(), submission.harness());
    }
    if (Labels.haveRevisions(change)) {
      // One from before 0.7 that had only passed is not listed yet, and may now fail.
      Sharing.offer(change, submission.pipeline(), book.harness(), content, run.plan.commit());
    }
    Rebuilds.note(submission, run);
    change.put(Key.activeRun(run.plan.number()), new byte[0]);
    run.store(change, command.nowMillis());
    effects.runs().add(run);
  }

  private void cancelSuperseded(Plan newer) {
    String branch = submission.options().supersedes();
    if (branch != null) {
      effects
          .runs()
          .addAll(new Superseding(change, newer, branch).cancelOlder(command.nowMillis()));
    }
  }
}
